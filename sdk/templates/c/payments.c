#include "payments.h"

#include "tercet_timers.h"

#define JSON "Content-Type: application/json\r\n"

enum { kLongestOrder = 64 };

// The text lasts until the next call.
static tercet_text key_of(const char* kind, tercet_text order) {
  static char key[16 + kLongestOrder];
  snprintf(key, sizeof key, "%s/%.*s", kind, (int)order.size, order.data);
  return tercet_string(key);
}

// Nothing was charged, so these headers let the client use its Idempotency-Key again.
static void turn_away(const tercet_event* request, const char* reason) {
  tercet_reply(request->id, 503, TERCET_TEXT("Retry-After: 1\r\nTercet-Nothing-Done: true\r\n"),
               tercet_string(reason));
}

void pay(const tercet_event* request) {
  const char* const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-";
  const tercet_text order = tercet_string(request->target.data + strlen("/payments/"));
  const tercet_text body = request->body;
  if (order.size == 0 || order.size > kLongestOrder || strspn(order.data, letters) != order.size) {
    tercet_reply(request->id, 400, TERCET_TEXT(""),
                 TERCET_TEXT("An order has 1 to 64 letters, digits, _ or -"));
    return;
  }
  const char* const bank = getenv("BANK_URL");
  if (!bank) return turn_away(request, "Set BANK_URL and allow-call in tercet.toml");

  tercet_text known;
  if (!tercet_get(key_of("payment", order), &known)) {
    // The payment and its call are committed together, or not at all.
    tercet_put(key_of("payment", order), body);
    tercet_store_call(order,
                      &(tercet_stored_call){
                          .url = tercet_string(bank), .headers = TERCET_TEXT(JSON), .body = body});
    const int error = tercet_commit();
    if (error) return turn_away(request, tercet_store_describe(error));
  } else if (known.size != body.size || memcmp(known.data, body.data, body.size) != 0) {
    tercet_reply(request->id, 409, TERCET_TEXT(""), TERCET_TEXT("The order has another payment"));
    return;
  }

  // Tercet keeps the client waiting, and replies with what book() puts under these keys.
  char headers[128 + 2 * kLongestOrder];
  snprintf(headers, sizeof headers,
           JSON "Tercet-Await: outcome/%s\r\nTercet-Await-Status: status/%s\r\n", order.data,
           order.data);
  tercet_reply(request->id, 202, tercet_string(headers), TERCET_TEXT("{\"state\":\"pending\"}"));
}

// Its commit happens exactly once for each call, in whichever program runs by then.
void book(void) {
  tercet_timer timer;
  if (!tercet_take_timer(&timer)) return;
  const tercet_call_result* const result = &timer.result;
  // After any other answer the card may have been charged. Ask the bank before you try again.
  const char *state = "unknown", *status = "502";
  const bool is_pending = result->status == 202;
  if (result->status / 100 == 2 && !is_pending) state = "approved", status = "200";
  if (result->status == 402) state = "declined", status = "402";
  if (result->outcome == TERCET_NOT_SENT) state = "not sent";

  if (result->outcome != TERCET_NO_CALL) {
    char outcome[32];
    snprintf(outcome, sizeof outcome, "{\"state\":\"%s\"}", state);
    tercet_put(key_of("outcome", timer.name), tercet_string(outcome));
    tercet_put(key_of("status", timer.name), tercet_string(status));
  }
  const int error = tercet_commit();
  if (error) fprintf(stderr, "A booking will come again: %s\n", tercet_store_describe(error));
}
