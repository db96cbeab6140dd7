// Takes an order in two calls, /authorize and then /capture, and answers it when both are done.
//
//   OWN_KEYS    It draws a key for each call, and repeats a call of unknown outcome with that key.
//   ONE_BY_ONE  It takes requests at any time, but begins an order only when the last is done.
//   SWEEP_NS    After so long without an event, it calls /sweep.
#include <stdio.h>
#include <unistd.h>

#include "common/setting.h"
#include "tercet.h"

typedef struct {
  uint64_t request;
  int64_t call;
  const char* url;
  char name[32];
  char headers[64];
} Order;

static Order orders[256];
static size_t taken, begun, done;

static void send_call(Order* order) {
  order->call = tercet_call(TERCET_TEXT("POST"), tercet_string(order->url),
                            tercet_string(order->headers), tercet_string(order->name), 1000000000);
}

static void begin_step(Order* order, const char* url) {
  unsigned long long key;
  getentropy(&key, sizeof key);
  if (getenv("OWN_KEYS")) sprintf(order->headers, "Idempotency-Key: %llx\r\n", key);
  order->url = url;
  send_call(order);
}

static void hear(Order* order, int status) {
  if (status == 0 && getenv("OWN_KEYS")) return send_call(order);
  if (status == 200 && strstr(order->url, "authorize")) {
    return begin_step(order, "http://issuer.test/capture");
  }
  tercet_reply(order->request, 200, TERCET_TEXT(""), TERCET_TEXT(""));
  ++done;
}

int main(void) {
  const int64_t timeout = setting("SWEEP_NS", TERCET_FOREVER, 0, UINT64_MAX);
  for (tercet_event event;;) {
    if (!tercet_next(&event, timeout)) {
      begin_step(&(Order){0}, "http://issuer.test/sweep");
    } else if (event.kind == TERCET_CALL_RESULT) {
      for (Order* order = orders; order < orders + begun; ++order) {
        if (order->call == (int64_t)event.id) hear(order, event.status);
      }
    } else {
      orders[taken].request = event.id;
      strcpy(orders[taken++].name, event.body.data);
    }
    while (begun < taken && (begun == done || !getenv("ONE_BY_ONE"))) {
      begin_step(&orders[begun++], "http://issuer.test/authorize");
    }
  }
}
