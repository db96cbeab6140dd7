// A shop that uses calls, timers, webhooks, secrets and cryptography together. Its store counts
// every step of every order, so an audit shows a step that was lost or done twice. checks.py has
// the rules.
#include <wasi/api.h>

#include "common/setting.h"
#include "tercet_crypto.h"
#include "tercet_timers.h"

enum { kMostOpenCalls = 1 << 16, kAuditPage = 500, kFillerWords = 120 };

typedef struct {
  uint32_t taken, results, status, fired, early, booked;
  uint32_t filler[kFillerWords];  // Spreads the orders over many pages, and shows a wrong one.
} Order;

typedef struct {
  uint64_t request, card;
} OpenCall;

static OpenCall open_calls[kMostOpenCalls];

static tercet_text key_of(const uint64_t* card) {
  return tercet_text_of((const char*)card, sizeof *card);
}

static Order load(uint64_t card) {
  Order fresh = {0}, stored;
  for (uint32_t at = 0; at < kFillerWords; ++at)
    fresh.filler[at] = (uint32_t)(card * (at + 1) * 0x9e3779b97f4a7c15 >> 32);
  tercet_text value;
  if (!tercet_get(key_of(&card), &value)) return fresh;
  if (value.size != sizeof stored) abort();
  memcpy(&stored, value.data, sizeof stored);
  if (memcmp(stored.filler, fresh.filler, sizeof fresh.filler) != 0) abort();
  return stored;
}

static void commit(uint64_t card, const Order* order) {
  tercet_put(key_of(&card), tercet_text_of((const char*)order, sizeof *order));
  if (tercet_commit() != 0) abort();
}

static int64_t calendar(void) {
  __wasi_timestamp_t now;
  if (__wasi_clock_time_get(__WASI_CLOCKID_REALTIME, 1, &now)) abort();
  return (int64_t)now;
}

static tercet_text secret(void) {
  static char value[64];
  const int size = tercet_secret("signing", value, sizeof value);
  if (size < 0) abort();
  return tercet_text_of(value, size);
}

static void notify(const char* kind, uint64_t card, uint32_t status) {
  char body[64];
  snprintf(body, sizeof body, "%llu %s %u", card, kind, status);
  tercet_send_webhook(&(tercet_webhook){.url = tercet_string(getenv("MERCHANT")),
                                        .headers = TERCET_TEXT(""),
                                        .body = tercet_string(body),
                                        .signing_key = secret()});
}

static void reply(uint64_t request, const char* body) {
  tercet_reply(request, 200, TERCET_TEXT(""), tercet_string(body));
}

static void take_order(const tercet_event* event, uint64_t card) {
  Order order = load(card);
  ++order.taken;
  const int64_t due = calendar() + (int64_t)(card % 2000) * 1000000;
  tercet_set_timer(key_of(&card), due, tercet_text_of((const char*)&due, sizeof due));
  const bool crashes = tercet_equals(event->target, "/crash");
  if (crashes) notify("crashed", card, 0);
  commit(card, &order);
  if (crashes) abort();

  const char* const partners[] = {getenv("PLAIN_BANK"), getenv("KEYED_BANK"),
                                  "http://books.tercet/book"};
  char body[24];
  snprintf(body, sizeof body, "%llu", card);
  const int64_t call = tercet_call(TERCET_TEXT("POST"), tercet_string(partners[card % 3]),
                                   TERCET_TEXT(""), tercet_string(body), 60000000000);
  if (call < 0) abort();
  open_calls[call % kMostOpenCalls] = (OpenCall){event->id, card};
}

static void take_result(const tercet_event* event) {
  const OpenCall call = open_calls[event->id % kMostOpenCalls];
  Order order = load(call.card);  // Card 0 counts the results of calls that it did not make.
  ++order.results;
  order.status = event->status;
  notify("paid", call.card, event->status);
  commit(call.card, &order);

  const tercet_digest digest = tercet_hmac(TERCET_SHA256, secret(), key_of(&call.card));
  uint64_t tag;
  memcpy(&tag, digest.data, sizeof tag);
  char body[400];
  snprintf(body, sizeof body, "{\"status\":%u,\"edition\":%u,\"tag\":%llu,\"receipt\":\"%.*s\"}",
           event->status, (uint32_t)setting("EDITION", 0, 0, UINT32_MAX), tag,
           (int)(strcspn(event->body.data, "\"\\\n") % 256), event->body.data);
  reply(call.request, body);
}

static void take_timer(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  uint64_t card;
  int64_t due;
  memcpy(&card, timer.name.data, sizeof card);
  memcpy(&due, timer.payload.data, sizeof due);
  Order order = load(card);
  ++order.fired;
  order.early += calendar() < due;
  notify("fired", card, 0);
  commit(card, &order);
}

static void book(const tercet_event* event, uint64_t card) {
  Order order = load(card);
  ++order.booked;
  commit(card, &order);
  reply(event->id, event->body.data);
}

// Lists the orders whose keys follow this card's, a line for each.
static void audit(uint64_t request, uint64_t after) {
  static char page[kAuditPage * 100];
  char* end = page;
  *end = '\0';
  tercet_cursor cursor = tercet_keys(TERCET_TEXT(""), key_of(&after));
  tercet_text key;
  for (int count = 0; count < kAuditPage && tercet_next_key(&cursor, &key); ++count) {
    uint64_t card;
    memcpy(&card, key.data, sizeof card);
    if (after && card == after) continue;
    const Order order = load(card);
    end += sprintf(end, "%llu %u %u %u %u %u %u\n", card, order.taken, order.results, order.status,
                   order.fired, order.early, order.booked);
  }
  reply(request, page);
}

int main(void) {
  tercet_watch_timers();
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_TIMER) {
      take_timer();
    } else if (event.kind == TERCET_CALL_RESULT) {
      take_result(&event);
    } else {
      const uint64_t card = strtoull(event.body.data, NULL, 10);
      if (tercet_equals(event.target, "/book")) {
        book(&event, card);
      } else if (tercet_equals(event.target, "/audit")) {
        audit(event.id, card);
      } else {
        take_order(&event, card);
      }
    }
  }
}
