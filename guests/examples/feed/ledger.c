// A ledger to try a feed with. It knows nothing of that: see docs/feed.md.
//
//   POST /pay "ID MERCHANT CENTS NOTE"   books a payment, once for each id
//   POST /void "ID"                      takes one out
//   POST /list "KEY"                     some lines of "KEY VALUE", from that key on
#include "tercet_store.h"

#define T TERCET_TEXT

static char text[256 << 10];

static tercet_text key_of(const char* kind, const char* name) {
  static char key[100];
  return tercet_text_of(key, snprintf(key, sizeof key, "%s/%s", kind, name));
}

static void add_to_balance(const char* merchant, long long cents) {
  tercet_text balance;
  if (tercet_get(key_of("balance", merchant), &balance)) cents += atoll(balance.data);
  tercet_put(key_of("balance", merchant), tercet_text_of(text, sprintf(text, "%lld", cents)));
}

#define NAME "%63[-a-zA-Z0-9]"

static int pay(const char* words) {
  char id[64], merchant[64], note[1000] = "";
  int cents;
  if (sscanf(words, NAME " " NAME " %9d %999[-a-zA-Z0-9 ]", id, merchant, &cents, note) < 3)
    return 400;
  tercet_text earlier;
  if (tercet_get(key_of("payment", id), &earlier)) return 200;
  const int size =
      sprintf(text, "{\"merchant\":\"%s\",\"cents\":%d,\"note\":\"%s\"}", merchant, cents, note);
  tercet_put(key_of("payment", id), tercet_text_of(text, size));
  add_to_balance(merchant, cents);
  return tercet_commit() == 0 ? 200 : 507;
}

static int take_out(const char* id) {
  char merchant[64];
  int cents;
  tercet_text payment;
  if (strlen(id) > 63 || !tercet_get(key_of("payment", id), &payment)) return 404;
  sscanf(payment.data, "{\"merchant\":\"" NAME "\",\"cents\":%d", merchant, &cents);
  tercet_delete(key_of("payment", id));
  add_to_balance(merchant, -cents);
  return tercet_commit() == 0 ? 200 : 507;
}

static tercet_text list(tercet_text from) {
  size_t size = 0;
  tercet_cursor cursor = tercet_keys(T(""), from);
  for (tercet_text key, value; size < sizeof text / 2 && tercet_next_key(&cursor, &key);) {
    if (tercet_get(key, &value)) size += sprintf(text + size, "%s %s\n", key.data, value.data);
  }
  return tercet_text_of(text, size);
}

int main(void) {
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    int status = 404;
    tercet_text body = T("");
    if (tercet_equals(event.target, "/pay")) status = pay(event.body.data);
    if (tercet_equals(event.target, "/void")) status = take_out(event.body.data);
    if (tercet_equals(event.target, "/list")) status = 200, body = list(event.body);
    tercet_reply(event.id, status, T(""), body);
  }
}
