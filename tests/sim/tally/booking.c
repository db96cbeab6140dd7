// As direct.c, for a guest that books each call's result in its store, and traps if it cannot.
// While calls are open, a timer takes all the room that it is given, up to more than the first
// quota.
#include <tercet_store.h>

#include "tally.h"
#include "transport.h"

enum {
  kTimerPeriod = 100000000,
  kBookingSize = 9000,
  kLargestFiller = 100000,
  kMostFilled = 3 << 20
};

const size_t kOwnVariablesSize = 0;

static char zeros[kLargestFiller];
static uint32_t records, calls_open, filled;

static bool add_record(size_t size) {
  tercet_put(tercet_text_of((const char*)&records, sizeof records), tercet_text_of(zeros, size));
  return tercet_commit() == 0 && ++records;
}

static void fill_store(void) {
  for (size_t size = kLargestFiller; size > 1000; size /= 7) {
    while (filled < kMostFilled && add_record(size)) filled += size;
  }
}

// So that the next call is not refused.
static void empty_store(void) {
  filled = 0;
  while (records > 0) {
    --records;
    tercet_delete(tercet_text_of((const char*)&records, sizeof records));
    if (records % 500 == 0 && tercet_commit() != 0) abort();
  }
}

// The store carries both counts through an upgrade.
static void save_counts(void) {
  const uint32_t counts[] = {records, calls_open};
  tercet_put(TERCET_TEXT("counts"), tercet_text_of((const char*)counts, sizeof counts));
  if (tercet_commit() != 0) abort();
}

static void load_counts(void) {
  tercet_text counts;
  if (!tercet_get(TERCET_TEXT("counts"), &counts)) return;
  memcpy(&records, counts.data, sizeof records);
  memcpy(&calls_open, counts.data + sizeof records, sizeof calls_open);
}

bool next_event(tercet_event* event, int64_t timeout) {
  static bool has_started;
  if (!has_started) load_counts();
  has_started = true;
  const bool timer_is_next =
      calls_open > 0 && (timeout == TERCET_FOREVER || timeout > kTimerPeriod);
  if (!next_of_tercets_events(event, timer_is_next ? kTimerPeriod : timeout)) {
    if (timer_is_next) fill_store();
    return false;
  }
  if (event->kind == TERCET_SAVE) save_counts();
  if (event->kind == TERCET_REQUEST) {
    TallyOrder order;
    memcpy(&order, event->body.data, sizeof order);
    calls_open += order.action == kTallyCall || order.action == kTallyCallSlow;
  } else if (event->kind == TERCET_CALL_RESULT && calls_open > 0) {  // Or it is the final report's.
    if (!add_record(kBookingSize)) abort();
    if (--calls_open == 0) empty_store();
  }
  return true;
}

void send_reply(uint64_t request, const void* body, size_t size) {
  tercet_reply(request, 200, TERCET_TEXT(""), tercet_text_of(body, size));
}
