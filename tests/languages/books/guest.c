// The program of test_books.py, which is here in each language. A request's body is its argument.
//
//   /add KEY, /drop KEY   append "+" to that key, and commit or drop that
//   /crash KEY            crashes with that transaction open
//   /scan PREFIX          appends "s" to each such key
//   /set "NAME MS ..."    sets timers. Each appends its name to "fired", and posts it to
//                         $PARTNER/hook. "purge" also deletes what /fill has stored.
//   /cancel NAME
//   /secret NAME          appends that secret to "secrets"
//   /charge PATH          posts to $PARTNER/PATH, and appends the status to "charges"
//   /later PATH           does so after its reply
//   /fill                 stores until the store is full
//   /localtime, /mktime   crash unless that function works in UTC (only in C)
//   /books                lists all keys but those
#include <time.h>

#include "tercet_timers.h"

#define T TERCET_TEXT

static uint64_t askers[256];
static char text[4096];
static int ballast;

static void append(tercet_text key, tercet_text more) {
  char value[1024];
  tercet_text old;
  if (!tercet_get(key, &old)) old = T("");
  const int size = sprintf(value, "%.*s%.*s", (int)old.size, old.data, (int)more.size, more.data);
  tercet_put(key, tercet_text_of(value, size));
}

static tercet_text partner(const char* path) {
  return tercet_text_of(text, sprintf(text, "%s/%s", getenv("PARTNER"), path));
}

static void run_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  tercet_cursor cursor = tercet_keys(T("~"), T(""));
  for (tercet_text key; tercet_equals(timer.name, "purge") && tercet_next_key(&cursor, &key);)
    tercet_delete(key);
  append(T("fired"), timer.name);
  tercet_send_webhook(&(tercet_webhook){.url = partner("hook"), .body = timer.name});
  if (tercet_commit() != 0) puts("a timer failed");
}

static void set_timers(char* words) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  for (const char* name = strtok(words, " "); name; name = strtok(NULL, " ")) {
    const int64_t delay = strtoll(strtok(NULL, " "), NULL, 10) * 1000000;
    tercet_set_timer(tercet_string(name), now.tv_sec * 1000000000 + now.tv_nsec + delay, T(""));
  }
}

static void fill(void) {
  do {
    sprintf(text, "~%d", ++ballast);
    tercet_put(tercet_string(text), tercet_text_of(text, 4000));
  } while (tercet_commit() == 0);
}

static int list(void) {
  int size = 0;
  tercet_cursor cursor = tercet_keys(T(""), T(""));
  for (tercet_text key, value;
       tercet_next_key(&cursor, &key) && key.data[0] != '~' && tercet_get(key, &value);)
    size += sprintf(text + size, "%.*s=%s\n", (int)key.size, key.data, value.data);
  return size;
}

static void charge(const tercet_event* request, bool replies_first) {
  const int64_t call =
      tercet_call(T("POST"), partner(request->body.data), T(""), T("charge"), 60000000000);
  if (call > 0) askers[call % 256] = replies_first ? 0 : request->id;
  if (call < 0 || replies_first) tercet_reply(request->id, call < 0 ? 507 : 200, T(""), T(""));
}

static void book(const tercet_event* result) {
  append(T("charges"), tercet_text_of(text, sprintf(text, "%d,", result->status)));
  const int status = tercet_commit() == 0 ? 200 : 507;
  tercet_reply(askers[result->id % 256], status, T(""), T(""));
}

static void serve(const tercet_event* request) {
  const tercet_text target = request->target, body = request->body;
  const bool is_later = tercet_equals(target, "/later"), crashes = tercet_equals(target, "/crash"),
             drops = tercet_equals(target, "/drop");
  if (is_later || tercet_equals(target, "/charge")) return charge(request, is_later);
  if (crashes || drops || tercet_equals(target, "/add")) append(body, T("+"));
  if (crashes) abort();
  if (drops) tercet_rollback();
  tercet_cursor cursor = tercet_keys(body, T(""));
  for (tercet_text key; tercet_equals(target, "/scan") && tercet_next_key(&cursor, &key);)
    append(key, T("s"));
  if (tercet_equals(target, "/set")) set_timers((char*)body.data);
  if (tercet_equals(target, "/cancel")) tercet_cancel_timer(body);
  if (tercet_equals(target, "/secret"))
    append(T("secrets"), tercet_text_of(text, tercet_secret(body.data, text, sizeof text)));
  if (tercet_equals(target, "/fill")) fill();
  if (tercet_equals(target, "/localtime") && localtime(&(time_t){3600})->tm_hour != 1) exit(1);
  if (tercet_equals(target, "/mktime") &&
      mktime(&(struct tm){.tm_year = 70, .tm_mday = 2}) != 86400)
    exit(1);
  const int status = tercet_commit() == 0 ? 200 : 507;
  tercet_reply(request->id, status, T(""),
               tercet_text_of(text, tercet_equals(target, "/books") ? list() : 0));
}

int main(void) {
  tercet_watch_timers();
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_TIMER) run_timer();
    if (event.kind == TERCET_CALL_RESULT) book(&event);
    if (event.kind == TERCET_REQUEST) serve(&event);
  }
}
