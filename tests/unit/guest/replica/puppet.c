// A guest that does what each request's path says. A path is /COMMAND or /COMMAND/NUMBER.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

#include "common/burn.h"
#include "common/setting.h"
#include "tercet.h"

static uint64_t held[20000];
static size_t held_count;
static int64_t count;
static char large[(1 << 20) + 1];

static int reply_number(uint64_t request, long long number) {
  char text[32];
  snprintf(text, sizeof text, "%lld", number);
  return tercet_reply(request, 200, TERCET_TEXT(""), tercet_string(text));
}

// Answers with what `verdict` refused, if it did.
static void report_refusal(uint64_t request, int verdict) {
  if (verdict != 0) reply_number(request, verdict);
}

static int64_t read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void call_issuer(void) {
  const tercet_text none = TERCET_TEXT("");
  tercet_call(TERCET_TEXT("POST"), TERCET_TEXT("http://issuer.test/"), none, none, 1000000000);
}

static void make_a_mess(void) {
  count = -1000;
  memset(large, '!', 50000);
  write(open("/data/journal", O_WRONLY | O_CREAT | O_TRUNC), large, 50000);
  char* volatile grown = malloc(300000);
  if (grown) memset(grown, 1, 300000);
  printf("a mess\n");
}

// As it starts or saves, it does what the variable of that name says.
static void play_part(const char* name) {
  const char* part = getenv(name);
  if (!part) return;
  if (strstr(part, "call")) call_issuer();
  if (strstr(part, "mess")) make_a_mess();
  if (strstr(part, "reply")) printf("reply: %d\n", reply_number(1, 0));
  if (strstr(part, "sleep")) usleep(20000);
  if (strstr(part, "hang")) sleep(1000);
  if (strstr(part, "trap")) __builtin_trap();
}

static void move_count(int flags) {
  const int file = open("/data/count", flags);
  flags == O_RDONLY ? read(file, &count, sizeof count) : write(file, &count, sizeof count);
  close(file);
}

// Returns the number to answer with, unless it has answered or held the request itself.
static int64_t obey(const tercet_event* event, const char* command, int64_t number) {
#define ON(name) if (strcmp(command, name) == 0)
  const tercet_text none = TERCET_TEXT("");
  const int64_t start = tercet_now();
  int64_t result = 0;
  ON("count") return ++count;
  ON("id") return event->id;
  ON("now") return start;
  ON("calendar") return read_clock(CLOCK_REALTIME);
  ON("random") return getentropy(&result, sizeof result), result;
  ON("ponder") return burn(number), getentropy(&result, sizeof result), result;
  ON("burn") return burn(number), tercet_now() - start;
  ON("watch") {
    while (tercet_now() - start < number) continue;
    return tercet_now() - start;
  }
  ON("stamp") return burn(number), count = tercet_now();
  ON("wary") {
    burn(number);
    result = tercet_now() - start;
    if (result < atoi(event->body.data)) burn(number);
  }
  ON("sleep") return nanosleep(&(struct timespec){0, number}, NULL), tercet_now() - start;
  ON("open") return fopen("/etc/passwd", "r") != NULL;
  ON("append") {
    static int file;
    if (!file) file = open("/data/journal", O_WRONLY | O_CREAT | O_APPEND);
    memset(large, 'a' + ++count % 26, number);
    return write(file, large, number) < 0 ? -errno : lseek(file, 0, SEEK_CUR);
  }
  ON("truncate") return truncate("/data/journal", number);
  ON("byte") {
    const int file = open("/data/journal", O_RDONLY);
    return pread(file, &result, 1, number), close(file), result;
  }
  ON("allocate") {
    char* volatile memory = malloc(number);
    return memory && memset(memory, 1, number);
  }
  ON("print") {
    while (number--) printf("%s\n", event->body.data);
  }
  ON("call") {
    do {
      result = tercet_call(TERCET_TEXT("POST"), event->body, event->headers, none, 1000000000);
    } while (--number > 0);
  }
  ON("release") {
    while (held_count) result += reply_number(held[--held_count], ++count) == 0;
  }
  ON("reply-to") return reply_number(number, 0);
  ON("headers") report_refusal(event->id, tercet_reply(event->id, number, event->body, none));
  ON("large") {
    memset(large, 'a' + ++count % 26, number);
    report_refusal(event->id, tercet_reply(event->id, 200, none, tercet_text_of(large, number)));
  }
  if (tercet_equals(event->body, "after a call")) call_issuer();
  if (tercet_equals(event->body, "after a mess")) make_a_mess();
  if (tercet_equals(event->body, "after a nap")) usleep(100000);
  if (tercet_equals(event->body, "after a mess and a nap")) make_a_mess(), usleep(200000);
  ON("env") return setting(event->body.data, 0, 0, UINT32_MAX);
  ON("spin") for (;;) burn(1000);
  ON("stray") tercet_reply(event->id, 200, none, tercet_text_of((const char*)-16, 32));
  ON("trap") __builtin_trap();
  ON("exit") exit(number);
  return result;
}

int main(void) {
  const int64_t timeout = setting("TIMEOUT_NS", TERCET_FOREVER, 0, UINT64_MAX);
  if (getenv("SAVE")) {
    tercet_ask_to_save();
    move_count(O_RDONLY);
  }
  play_part("START");
  for (tercet_event event;;) {
    if (!tercet_next(&event, timeout)) {
      printf("timed out\n");
    } else if (event.kind == TERCET_SAVE) {
      move_count(O_WRONLY | O_CREAT);
      play_part("SAVE");
    } else if (event.kind == TERCET_CALL_RESULT) {
      if (tercet_equals(event.body, "trap")) __builtin_trap();
      if (tercet_equals(event.body, "release")) obey(&event, "release", 0);
      printf("call %llu: %u %s\n", event.id, event.status, event.body.data);
    } else if (tercet_equals(event.target, "/hold")) {
      held[held_count++] = event.id;
    } else {
      char command[16] = "";
      long long number = 0;
      sscanf(event.target.data, "/%15[^/]/%lld", command, &number);
      reply_number(event.id, obey(&event, command, number));
    }
  }
}
