// "/plan" with the body "MS NAME" plans an order for so many milliseconds on, "/swap" puts NAME in
// the place of the last one, and "/slow" makes a call and stays open. When an order is due, the
// guest calls /authorize for it, and then /capture.
//
//   ISSUER  Where it calls.
//   KEYS    1: It draws a key for each call, for the header. 2: For the body, after a '#'.
//   DATED   The body of /authorize has the time, after a '#', as it was read before the draw.
//           2: That of /capture has it instead. 3: It has the time that was read for /authorize.
//           4: It has the day.
//   TOKEN   It first draws the key for /authorize, and then calls /token, alike for every order.
//           2: That call has a drawn key of its own. 3: It has, and the other is drawn after it.
//           4: It has the key of /authorize, with a suffix.
//   STAMP   The /authorize that follows /token has the time.
//   SERIAL  It has one order's calls open at a time.
//   AT_ONCE It draws the keys of all its orders when the first is due.
//   TICK    It wakes every so many milliseconds. With JITTER it then draws a byte, and counts
//           that far. With ALIKE it draws eight, as it draws a key.
//   LEDGER  Between a draw and its call it grows its memory, and writes to that and to a file.
//   DICE    It draws each millisecond, for nothing.
//   RETRY   It repeats an /authorize whose outcome is unknown.
//   WORK    Before /capture it computes for so many milliseconds, and then polls without waiting.
//   PAUSE   Before /capture it waits for so many milliseconds. Both drop an event that comes.
//   NAMED   The result of /token is the name of the order.
//   PERIOD  /capture names the current period of so many seconds, and not the order.
//   EARLY   With PERIOD, so does /authorize.
//   BRIEF   /capture has only the first letter of the order's name.
//   AGAIN   So many milliseconds after /capture has ended, the order is due again.
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

#include "common/setting.h"
#include "tercet.h"

typedef struct {
  int64_t due;
  int64_t call;
  int64_t began;
  const char* step;
  unsigned long long key;
  char name[32];
} Order;

static Order orders[256];
static size_t planned;
static int ledger, entries, throws, under_way;

static void send_call(Order* order, const char* step, int64_t time) {
  char url[64], headers[64] = "", body[128];
  const uint64_t keys = strcmp(step, "token") == 0 ? 0 : setting("KEYS", 0, 0, 2);
  if (getenv("LEDGER")) {
    memset(malloc(1 << 17), ++entries, 1 << 17);
    write(ledger, "x", 1);
  }
  sprintf(url, "%s/%s", getenv("ISSUER") ? getenv("ISSUER") : "http://issuer.test", step);
  if (keys == 1) sprintf(headers, "Idempotency-Key: %llx\r\n", order->key);
  if (*step == 't' && setting("TOKEN", 0, 0, 4) > 1) {
    unsigned long long key = order->key;
    if (setting("TOKEN", 0, 0, 4) != 4) getentropy(&key, sizeof key);
    sprintf(headers, "Idempotency-Key: %llx-token\r\n", key);
  }
  sprintf(body, "%s#%llx", strcmp(step, "token") == 0 ? "" : order->name,
          keys == 2 ? order->key : time);
  order->step = step;
  ++under_way;
  order->call = tercet_call(TERCET_TEXT("POST"), tercet_string(url), tercet_string(headers),
                            tercet_string(body), 1000000000);
}

__attribute__((noinline)) static void draw_key(unsigned long long* key) {
  getentropy(key, sizeof *key);
}

static int64_t stamp(Order* order, const char* step) {
  const uint64_t dated = setting("DATED", 0, 0, 4);
  if (dated == 3 && *step == 'a') order->began = tercet_now();
  if (*step != "-accc"[dated]) return 0;
  return dated == 4 ? time(NULL) / 86400 : dated == 3 ? order->began : tercet_now();
}

__attribute__((always_inline)) static void begin_step(Order* order, const char* step) {
  const int64_t time = stamp(order, step);
  if (getenv("AT_ONCE") && *step == 'a') {
    for (Order* each = orders; order == orders && each < orders + planned; ++each)
      getentropy(&each->key, sizeof each->key);
  } else if (getenv("KEYS")) {
    draw_key(&order->key);
  }
  send_call(order, step, time);
}

static void name_period(Order* order) {
  sprintf(order->name, "period%lld", time(NULL) / setting("PERIOD", 1, 1, 86400));
}

static void pass_time(void) {
  tercet_event dropped;
  if (getenv("PAUSE")) tercet_next(&dropped, setting("PAUSE", 0, 0, 1000) * 1000000);
  if (!getenv("WORK")) return;
  const int64_t end = tercet_now() + setting("WORK", 0, 0, 1000) * 1000000;
  while (tercet_now() < end) continue;
  tercet_next(&dropped, 0);
}

static void take(const tercet_event* event) {
  char text[64];
  int delay = 0;
  if (strcmp(event->target.data, "/slow") == 0) {
    tercet_call(TERCET_TEXT("GET"), TERCET_TEXT("http://issuer.test/slow"), TERCET_TEXT(""),
                TERCET_TEXT(""), 1000000000);
    return;
  }
  if (strcmp(event->target.data, "/plan") == 0) {
    sscanf(event->body.data, "%d %s", &delay, orders[planned].name);
    orders[planned++].due = tercet_now() + delay * 1000000LL;
  } else if (strcmp(event->target.data, "/swap") == 0) {
    strcpy(orders[planned - 1].name, event->body.data);
  } else if (strcmp(event->target.data, "/crash") == 0) {
    ++entries;
    __builtin_trap();
  }
  sprintf(text, "%d %lld %d", entries, lseek(ledger, 0, SEEK_END), throws);
  tercet_reply(event->id, 200, TERCET_TEXT(""), tercet_string(text));
}

int main(void) {
  ledger = open("/data/ledger", O_CREAT | O_WRONLY);
  for (tercet_event event;;) {
    int64_t timeout = getenv("DICE") ? 1000000 : TERCET_FOREVER;
    if (getenv("TICK")) timeout = setting("TICK", 0, 0, 1000) * 1000000;
    for (Order* order = orders; order < orders + planned; ++order) {
      if (order->step || (under_way && getenv("SERIAL"))) continue;
      const int64_t left = order->due - tercet_now();
      if (left <= 0 && getenv("EARLY")) name_period(order);
      if (left <= 0) begin_step(order, getenv("TOKEN") ? "token" : "authorize");
      if (left > 0 && (timeout == TERCET_FOREVER || left < timeout)) timeout = left;
    }
    if (!tercet_next(&event, timeout)) {
      unsigned long long trace;
      if (getenv("ALIKE"))
        draw_key(&trace);
      else if (getenv("DICE") || getenv("JITTER"))
        throws += getentropy(&event, 1) == 0;
      for (volatile uint64_t left = setting("JITTER", 0, 0, 1000000); left > 0;) left = left - 1;
    } else if (event.kind == TERCET_REQUEST) {
      take(&event);
    } else {
      for (Order* order = orders; order < orders + planned; ++order) {
        if (order->call != (int64_t)event.id) continue;
        --under_way;
        if (*order->step == 'a' && event.status == 0 && getenv("RETRY")) {
          send_call(order, "authorize", 0);
          continue;
        }
        if (*order->step == 'c' && getenv("AGAIN")) {
          order->due = tercet_now() + setting("AGAIN", 0, 0, 1000) * 1000000;
          order->step = NULL;
          continue;
        }
        if (*order->step == 't' && getenv("NAMED")) strcpy(order->name, event.body.data);
        if (*order->step == 'a' && getenv("PERIOD")) name_period(order);
        if (*order->step == 'a' && getenv("BRIEF")) order->name[1] = 0;
        if (*order->step == 'a') pass_time();
        if (*order->step == 'a') begin_step(order, "capture");
        if (*order->step == 't' && setting("TOKEN", 0, 0, 4) == 3) begin_step(order, "authorize");
        if (*order->step == 't') send_call(order, "authorize", getenv("STAMP") ? tercet_now() : 0);
      }
    }
  }
}
