// A timer with a payload stores a record, and so fails in a full store. Any other logs its name.
// "purge" also frees 600 kB, and "again" sets itself in the past.
//
//   /set "NAME MS ..."  sets those timers, in one transaction
//   /holds              fills the store with timers for 3 s ahead, and sets "purge" for 20 s
//   /hooks SPARE_PAGES  fills it with webhooks for http://dead/, and one in 50 for http://back/
//   /cram [BLOCKS]      lets a file take so many, or the rest of the quota
//   /handled, /failed   count the timers' commits
#include <fcntl.h>
#include <time.h>
#include <unistd.h>

#include "tercet_timers.h"

static int handled, failed;
static char text[64];
static const char kZeros[600000];

static int64_t in_ms(int64_t ms) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec + ms * 1000000;
}

static tercet_text text_of(int number) { return tercet_text_of(text, sprintf(text, "%d", number)); }

static void set_timers(char* words) {
  for (const char* name = strtok(words, " "); name; name = strtok(NULL, " "))
    tercet_set_timer(tercet_string(name), in_ms(strtol(strtok(NULL, " "), NULL, 10)),
                     TERCET_TEXT(""));
}

static int fill(bool with_webhooks, long spare_pages) {
  tercet_put(TERCET_TEXT("receipts"), tercet_text_of(kZeros, sizeof kZeros - 4096 * spare_pages));
  if (!with_webhooks) tercet_set_timer(TERCET_TEXT("purge"), in_ms(20000), TERCET_TEXT(""));
  for (int count = 0;; ++count) {
    const tercet_webhook webhook = {
        .url = tercet_string(count % 50 == 49 ? "http://back/" : "http://dead/"),
        .body = text_of(count)};
    with_webhooks ? tercet_send_webhook(&webhook)
                  : tercet_set_timer(text_of(count), in_ms(3000), TERCET_TEXT("x"));
    if (tercet_commit() != 0) return count;
  }
}

static int cram(long most) {
  const int file = open("/data/rest", O_WRONLY | O_CREAT | O_APPEND, 0600);
  int blocks = 0;
  while (write(file, kZeros, 4096) > 0 && ++blocks != most) continue;
  close(file);
  return blocks;
}

static void run_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  if (timer.payload.size == 0) dprintf(1, "%.*s ", (int)timer.name.size, timer.name.data);
  if (timer.payload.size > 0) tercet_put(timer.name, tercet_text_of(kZeros, 50));
  if (tercet_equals(timer.name, "purge")) tercet_delete(TERCET_TEXT("receipts"));
  if (tercet_equals(timer.name, "again")) tercet_set_timer(timer.name, 0, TERCET_TEXT(""));
  tercet_commit() == 0 ? ++handled : ++failed;
}

static int serve(const tercet_event* request) {
  const tercet_text target = request->target;
  if (tercet_equals(target, "/handled")) return handled;
  if (tercet_equals(target, "/failed")) return failed;
  if (tercet_equals(target, "/cram")) return cram(strtol(request->body.data, NULL, 10));
  if (!tercet_equals(target, "/set"))
    return fill(tercet_equals(target, "/hooks"), strtol(request->body.data, NULL, 10));
  set_timers((char*)request->body.data);
  return tercet_commit();
}

int main(void) {
  tercet_watch_timers();
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_TIMER) run_timer();
    if (event.kind == TERCET_REQUEST)
      tercet_reply(event.id, 200, TERCET_TEXT(""), text_of(serve(&event)));
  }
}
