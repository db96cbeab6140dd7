// What templates.py adds to the project in C. The other languages' files do the same.
#include <stdio.h>

#include "tercet_store.h"

#define NO_HEADERS TERCET_TEXT("")

static _Noreturn void crash_in_a_transaction(void) {
  tercet_put(TERCET_TEXT("issued"), TERCET_TEXT("0"));
  abort();
}

static void run_line(FILE* out, const char* verb, tercet_text key, const char* argument) {
  tercet_text found;
  if (strcmp(verb, "put") == 0) tercet_put(key, tercet_string(argument));
  if (strcmp(verb, "delete") == 0) tercet_delete(key);
  if (strcmp(verb, "get") == 0) fprintf(out, "%s\n", tercet_get(key, &found) ? found.data : "none");
  if (strcmp(verb, "call") == 0) {
    tercet_call(TERCET_TEXT("POST"), key, NO_HEADERS, TERCET_TEXT(""), 1000000000);
  }
  if (strcmp(verb, "keys") == 0) {
    tercet_cursor cursor = tercet_keys(key, tercet_string(argument));
    while (tercet_next_key(&cursor, &found)) fprintf(out, "%s\n", found.data);
  }
}

static void run_script(const tercet_event* request) {
  char* said;
  size_t size;
  FILE* out = open_memstream(&said, &size);
  const char* failure = NULL;
  for (char* rest = (char*)request->body.data; rest && !failure;) {
    char* line = strsep(&rest, "\n");
    const char* verb = strsep(&line, " ");
    const tercet_text key = tercet_string(strsep(&line, " "));
    if (strcmp(verb, "fail") == 0) failure = "failed";
    run_line(out, verb, key, line);
  }
  if (failure) tercet_rollback();
  const int error = tercet_commit();
  if (error) failure = tercet_store_describe(error);
  fclose(out);
  tercet_reply(request->id, failure ? 409 : 200, NO_HEADERS,
               tercet_string(failure ? failure : said));
  free(said);
}

// Puts that much on the stack, and says whether a static variable is as it was.
static bool leaves_statics_alone(size_t size) {
  static volatile char balances[1 << 16];
  volatile char* note = __builtin_alloca(size);
  for (size_t at = size; at-- > 0;) note[at] = 1;
  for (size_t at = 0; at < sizeof balances; ++at) {
    if (balances[at]) return false;
  }
  return true;
}

// Takes the place of tercet_next, and returns only the requests that are the template's.
static bool next_ordinary(tercet_event* event) {
  static int64_t crash_at = INT64_MAX;
  static int tickets_until_crash = -1;
  for (;;) {
    const int64_t timeout = crash_at - tercet_now();
    if (timeout <= 0 || tickets_until_crash == 0) crash_in_a_transaction();
    if (!tercet_next(event, crash_at == INT64_MAX ? TERCET_FOREVER : timeout)) continue;
    if (tercet_equals(event->target, "/crash/now")) {
      tercet_put(TERCET_TEXT("issued"), TERCET_TEXT("0"));
      if (tercet_commit() == 0) abort();
    } else if (tercet_equals(event->target, "/crash/timer")) {
      crash_at = tercet_now() + 30000000;
      tercet_reply(event->id, 200, NO_HEADERS, TERCET_TEXT(""));
    } else if (tercet_equals(event->target, "/armed")) {
      tercet_reply(event->id, 200, NO_HEADERS,
                   tercet_string(crash_at == INT64_MAX ? "false" : "true"));
    } else if (tercet_equals(event->target, "/crash/between")) {
      tickets_until_crash = 1;
    } else if (tercet_equals(event->target, "/stack")) {
      const bool is_sound = leaves_statics_alone(event->body.size);
      tercet_reply(event->id, is_sound ? 200 : 409, NO_HEADERS, TERCET_TEXT(""));
    } else if (tercet_equals(event->target, "/script")) {
      run_script(event);
    } else {
      if (tickets_until_crash > 0) --tickets_until_crash;
      return true;
    }
  }
}
