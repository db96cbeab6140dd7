// POST /pay charges a card by a call, and then books it with the bank's answer. GET /pay makes a
// call that only reads. /batch charges until a call is refused. /note stores a record with no call,
// and /purge deletes up to 1,000. From /hoard on, a timer stores all that it can, and from /spool
// on it writes all that it can to a file. A bank's answer "taken..." deletes the last record, and
// "bulky" is booked with 60 kB. With $SLEEP it books only once no event has come for 10 ms.
// With $LOOKS_UP it first awaits a GET, and books its body too. With $BESIDE it makes another GET
// just before that one. An answer "check" is not booked, but followed by the charge, and "declined"
// is not booked at all. From /report on, a stored timer stores all that it can.
#include <fcntl.h>
#include <unistd.h>

#include "tercet_timers.h"

enum { kMostCalls = 16384, kRecordSize = 600 };

static uint64_t asker[kMostCalls];
static uint32_t records;
static char zeros[kRecordSize + (192 << 10)];

static int book(size_t extra) {
  const uint32_t key = ++records * 2654435761u;
  tercet_put(tercet_text_of((const char*)&key, sizeof key),
             tercet_text_of(zeros, kRecordSize + extra));
  return tercet_commit() == 0 ? 200 : 507;
}

static int purge(int most) {
  for (int count = 0; count < most && records > 0; ++count) {
    const uint32_t key = records-- * 2654435761u;
    tercet_delete(tercet_text_of((const char*)&key, sizeof key));
  }
  return tercet_commit() == 0 ? 200 : 500;
}

static void hoard(void) {
  while (book(0) == 200) continue;
}

// As /hoard, in rows of 20 kB.
static void pile(void) {
  while (book(20000) == 200) continue;
}

static void spool(void) {
  const int file = open("/data/spool", O_WRONLY | O_CREAT | O_APPEND, 0600);
  while (write(file, zeros, 4096) > 0) continue;
  close(file);
}

static int64_t call_bank(tercet_text method) {
  return tercet_call(method, TERCET_TEXT("http://bank/"), TERCET_TEXT(""), TERCET_TEXT(""),
                     1000000000);
}

static void answer(uint64_t request, int status) {
  tercet_reply(request, status, TERCET_TEXT(""), TERCET_TEXT(""));
}

static void report(void) {
  tercet_set_timer(TERCET_TEXT("report"), 0, TERCET_TEXT(""));
  book(20000);
}

static size_t looked_up_for[kMostCalls];  // The size of a receipt, plus one.

// False if the result is to be booked as it is.
static bool takes_detour(const tercet_event* result) {
  const uint64_t request = asker[result->id % kMostCalls];
  const size_t receipt = looked_up_for[result->id % kMostCalls];
  if (request == 0 && getenv("BESIDE")) return true;
  if (receipt > 0) {
    answer(request, book(receipt - 1 + result->body.size));
  } else if (tercet_equals(result->body, "declined")) {
    answer(request, 402);
  } else if (tercet_equals(result->body, "check")) {
    asker[call_bank(TERCET_TEXT("POST")) % kMostCalls] = request;
  } else if (getenv("LOOKS_UP") && result->body.size > 0) {
    if (getenv("BESIDE")) call_bank(TERCET_TEXT("GET"));
    const int64_t call = call_bank(TERCET_TEXT("GET")) % kMostCalls;
    asker[call] = request;
    looked_up_for[call] = result->body.size + 1;
  } else {
    return false;
  }
  return true;
}

static struct {
  uint64_t request;
  size_t size;
} asleep[100];
static size_t sleepers;

int main(void) {
  void (*timer)(void) = getenv("HOARD") ? hoard : NULL;
  const int64_t idle_wait = getenv("TICKS") ? 1000000000 : TERCET_FOREVER;
  for (tercet_event event;;) {
    if (!tercet_next(&event, timer ? 1000000 : sleepers ? 10000000 : idle_wait)) {
      for (; sleepers > 0; --sleepers)
        answer(asleep[sleepers - 1].request, book(asleep[sleepers - 1].size));
      if (timer) timer();
    } else if (event.kind == TERCET_CALL_RESULT && takes_detour(&event)) {
      continue;
    } else if (event.kind == TERCET_TIMER) {
      if (tercet_take_timer(&(tercet_timer){0})) report();
    } else if (tercet_equals(event.target, "/pile")) {
      timer = pile;
    } else if (tercet_equals(event.target, "/report")) {
      tercet_watch_timers();
      report();
    } else if (event.kind == TERCET_CALL_RESULT && getenv("SLEEP")) {
      asleep[sleepers].request = asker[event.id % kMostCalls];
      asleep[sleepers++].size = event.body.size;
    } else if (event.kind == TERCET_CALL_RESULT) {
      const int status = strncmp(event.body.data, "taken", 5) == 0
                             ? purge(1)
                             : book(tercet_equals(event.body, "bulky") ? 60000 : event.body.size);
      if (status != 200) write(STDOUT_FILENO, "unbooked\n", 9);
      answer(asker[event.id % kMostCalls], status);
    } else if (tercet_equals(event.target, "/pay")) {
      const int64_t call = call_bank(event.method);
      if (call >= 0) asker[call % kMostCalls] = event.id;
      if (call < 0) answer(event.id, call == TERCET_NO_ROOM ? 503 : 500);
    } else if (tercet_equals(event.target, "/batch")) {
      while (call_bank(event.method) >= 0) continue;
      answer(event.id, 200);
    } else if (tercet_equals(event.target, "/hoard") || tercet_equals(event.target, "/spool")) {
      timer = tercet_equals(event.target, "/hoard") ? hoard : spool;
      answer(event.id, 200);
    } else {
      answer(event.id, tercet_equals(event.target, "/purge") ? purge(1000) : book(0));
    }
  }
}
