// Uses as many features as one guest can. A path is /COMMAND/NUMBER.
//
//   charge  calls a bank. The result adds one to the store's count, and the reply is that count.
//           The result "again" makes it call once more, "nap" sleep for 6 s, "doze" for 1 s,
//           "trap" crash, and "bulky" store 2 MB more.
//   count   replies with that count       timer   sends a webhook in NUMBER ms
//   burn    computes                      trap    counts, computes, and crashes
//   poll    computes until input is due   large   replies with NUMBER bytes
//   files   makes the body's number of files NUMBER bytes long, and replies how many it could
//   thin    deletes all but each NUMBERth of those    wipe  does so, computes, and crashes
//   store   charges by a stored call, whose booking adds one to the count. The reply awaits that.
//   filled  replies how many of them end in the byte that `files` wrote
#include <fcntl.h>
#include <time.h>
#include <unistd.h>

#include "common/burn.h"
#include "tercet_timers.h"

enum { kMostCalls = 1 << 12 };

static uint64_t askers[kMostCalls];
static char text[64];

static tercet_text text_of(long long number) {
  return tercet_text_of(text, sprintf(text, "%lld", number));
}

static long stored_count(void) {
  tercet_text value;
  return tercet_get(TERCET_TEXT("count"), &value) ? strtol(value.data, NULL, 10) : 0;
}

static long count_one(void) {
  const long count = stored_count() + 1;
  tercet_put(TERCET_TEXT("count"), text_of(count));
  return tercet_commit() == 0 ? count : -1;
}

static void charge(uint64_t request) {
  const tercet_text none = TERCET_TEXT("");
  const int64_t call =
      tercet_call(TERCET_TEXT("POST"), TERCET_TEXT("http://bank/"), none, none, 60000000000);
  if (call < 0) tercet_reply(request, 507, none, none);
  if (call >= 0) askers[call % kMostCalls] = request;
}

static void book(const tercet_event* result) {
  const uint64_t request = askers[result->id % kMostCalls];
  if (request == 0) return;
  if (tercet_equals(result->body, "again")) return charge(request);
  if (tercet_equals(result->body, "nap")) sleep(6);
  if (tercet_equals(result->body, "doze")) sleep(1);
  if (tercet_equals(result->body, "trap")) abort();
  static char receipt[1000000];
  for (int half = 0; half < 2 && tercet_equals(result->body, "bulky"); ++half)
    tercet_put(text_of(2 * (long long)result->id + half), tercet_text_of(receipt, sizeof receipt));
  tercet_reply(request, 200, TERCET_TEXT(""), text_of(count_one()));
}

static void run_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  if (timer.result.outcome != TERCET_NO_CALL) {
    tercet_put(timer.name, timer.result.body);
    count_one();
    return;
  }
  tercet_send_webhook(&(tercet_webhook){.url = TERCET_TEXT("http://merchant/")});
  if (tercet_commit() != 0) abort();
}

static void store_charge(const tercet_event* request) {
  tercet_store_call(request->target, &(tercet_stored_call){.url = TERCET_TEXT("http://vault/")});
  const int status = tercet_commit() == 0 ? 202 : 507;
  sprintf(text, "Tercet-Await: %s\r\nAwaited: yes\r\n", request->target.data);
  tercet_reply(request->id, status, tercet_string(text), TERCET_TEXT(""));
}

static int set_timer(long long ms) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  tercet_set_timer(text_of(ms), now.tv_sec * 1000000000 + now.tv_nsec + ms * 1000000,
                   TERCET_TEXT(""));
  return tercet_commit();
}

#define IS(name) (strcmp(command, name) == 0)

static long visit_files(const char* command, long long number, long count) {
  long done = 0;
  for (long index = 0; index < count; ++index) {
    sprintf(text, "/data/%ld", index);
    if (IS("thin") || IS("wipe")) {
      done += index % number != 0 && unlink(text) == 0;
      continue;
    }
    const int file = open(text, IS("files") ? O_WRONLY | O_CREAT : O_RDONLY, 0600);
    char last = 0;
    done += IS("files") ? pwrite(file, "x", 1, number - 1) == 1
                        : pread(file, &last, 1, lseek(file, -1, SEEK_END)) == 1 && last == 'x';
    close(file);
  }
  return done;
}

static void serve(const tercet_event* request) {
  static char large[1200 << 10];
  char command[16] = "";
  const size_t length = strcspn(request->target.data + 1, "/");
  memcpy(command, request->target.data + 1, length);
  const long long number = strtoll(request->target.data + length + 2, NULL, 10);
  const long files = visit_files(command, number, strtol(request->body.data, NULL, 10));
  if (IS("charge")) return charge(request->id);
  if (IS("store")) return store_charge(request);
  if (IS("timer")) set_timer(number);
  if (IS("trap")) count_one();
  if (IS("burn") || IS("trap")) burn(number);
  if (IS("wipe")) burn(10000000);
  if (IS("trap") || IS("wipe")) abort();
  for (long long left = number; IS("poll") && left > 0 && tercet_check_input() != TERCET_INPUT_DUE;
       left -= 5000)
    burn(5000);
  const long long answer = IS("count") ? stored_count() : request->body.size ? files : tercet_now();
  tercet_reply(request->id, 200, TERCET_TEXT(""),
               IS("large") ? tercet_text_of(large, number) : text_of(answer));
}

int main(void) {
  if (getenv("BROKEN")) return 1;
  tercet_watch_timers();
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_TIMER) run_timer();
    if (event.kind == TERCET_CALL_RESULT) book(&event);
    if (event.kind == TERCET_REQUEST) serve(&event);
  }
}
