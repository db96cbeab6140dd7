// POST /pay charges a card by a call, and then books it. GET /pay makes a call that only reads.
// /note stores a record with no call, and /purge deletes up to 1,000.
#include "tercet_store.h"

static uint64_t asker[1024];
static uint32_t records;

static int book(void) {
  static const char record[600];
  const uint32_t key = ++records * 2654435761u;
  tercet_put(tercet_text_of((const char*)&key, sizeof key), tercet_text_of(record, sizeof record));
  return tercet_commit() == 0 ? 200 : 507;
}

static int purge(void) {
  for (int count = 0; count < 1000 && records > 0; ++count) {
    const uint32_t key = records-- * 2654435761u;
    tercet_delete(tercet_text_of((const char*)&key, sizeof key));
  }
  return tercet_commit() == 0 ? 200 : 500;
}

int main(void) {
  const tercet_text none = TERCET_TEXT("");
  for (tercet_event event; tercet_next(&event, TERCET_FOREVER);) {
    if (event.kind == TERCET_CALL_RESULT) {
      const int status = book();
      tercet_reply(asker[event.id % 1024], status, none, none);
    } else if (tercet_equals(event.target, "/pay")) {
      const int64_t call =
          tercet_call(event.method, TERCET_TEXT("http://bank/"), none, none, 1000000000);
      if (call >= 0) asker[call % 1024] = event.id;
      if (call < 0) tercet_reply(event.id, call == TERCET_NO_ROOM ? 503 : 500, none, none);
    } else {
      const int status = tercet_equals(event.target, "/purge") ? purge() : book();
      tercet_reply(event.id, status, none, none);
    }
  }
}
