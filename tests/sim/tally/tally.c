// The simulator's guest. It writes down all that it observes and when, so that a lost, doubled,
// reordered or retimed event shows in every later reply.
#include "tally.h"

#include <wasi/api.h>

#include "transport.h"

enum { kMaxEntries = 4096, kMaxWaiting = 64, kTicks = 4, kScratchPages = 8, kPage = 4096 };
enum { kMaxCalls = 8192, kMaxOpenInBulk = 160, kDataFolder = 3 };

typedef struct {
  uint64_t request;  // Still to be answered, unless 0.
  TallyEntry entry;
  int64_t call;  // It waits for this call, or else for `due`.
  int64_t due;
  int64_t period;
  int wakings;
} Waiting;

static TallyEntry history[kMaxEntries];
static uint32_t entries;
static uint64_t hash;
static Waiting waiting[kMaxWaiting];
static int waiters;
static volatile uint64_t scratch[kScratchPages][kPage / 8];

static TallyCallOutcome outcomes[kMaxCalls];
static uint32_t calls_made, calls_open, fast_calls_owed;
static bool report_owed;

static bool keeps, was_told_to_save;
static uint64_t saved_upgrade;

static void keep(void);

static void mix(uint64_t word) {
  hash = (hash ^ word) * 0x9e3779b97f4a7c15;
  hash ^= hash >> 29;
}

static void mix_text(tercet_text text) {
  for (size_t at = 0; at < text.size; at += 8) {
    uint64_t word;
    memcpy(&word, text.data + at, 8);
    mix(word);
  }
}

static TallyEntry observe(enum TallyCause cause, uint64_t token) {
  if (entries == kMaxEntries) abort();
  const int64_t now = tercet_now();
  mix(token);
  mix((uint64_t)now);
  history[entries] = (TallyEntry){token, now, hash, entries, cause};
  return history[entries++];
}

static void reply(uint64_t request, const TallyEntry* first, size_t count) {
  keep();
  send_reply(request, first, count * sizeof *first);
}

static int64_t call(tercet_text url, const void* body, size_t size) {
  keep();
  const int64_t id = tercet_call(TERCET_TEXT("POST"), url, TERCET_TEXT(""),
                                 tercet_text_of(body, size), 20000000000);
  if (id <= calls_made || id > kMaxCalls) abort();
  // Each upgrade that fails uses up a number.
  while (++calls_made < id)
    outcomes[calls_made - 1] = (TallyCallOutcome){.skipped = 1, .lost = keeps};
  ++calls_open;
  return id;
}

static void make_owed_calls(void) {
  for (; fast_calls_owed > 0 && calls_open < kMaxOpenInBulk; --fast_calls_owed) {
    call(TERCET_TEXT(TALLY_FAST_URL), "", 0);
  }
  if (!report_owed || calls_open > 0) return;
  report_owed = false;
  call(TERCET_TEXT(TALLY_REPORT_URL), outcomes, calls_made * sizeof *outcomes);
}

static void finish(Waiting* waiter) {
  if (waiter->request) reply(waiter->request, &waiter->entry, 1);
  *waiter = waiting[--waiters];
}

// With the raw calls, for the C library's would be most of the module.
static bool open_file(const char* name, __wasi_oflags_t flags, __wasi_fd_t* file) {
  const __wasi_rights_t rights = __WASI_RIGHTS_FD_READ | __WASI_RIGHTS_FD_WRITE;
  return __wasi_path_open(kDataFolder, 0, name, flags, rights, 0, 0, file) == 0;
}

static void move_part(__wasi_fd_t file, bool saves, volatile void* data, size_t size) {
  const __wasi_iovec_t part = {(uint8_t*)data, size};
  size_t moved = 0;
  const int error = saves ? __wasi_fd_write(file, (const __wasi_ciovec_t*)&part, 1, &moved)
                          : __wasi_fd_read(file, &part, 1, &moved);
  if (error != 0 || moved != size) abort();
}

// To its file, or back. The file is there from one upgrade to the next. It is replaced whole, since
// a forced upgrade may come between any two writes.
static bool move_state(bool saves) {
#define MOVE(part) move_part(file, saves, &part, sizeof part)
  __wasi_fd_t file;
  if (!open_file(saves ? "next" : "state", saves ? __WASI_OFLAGS_CREAT : 0, &file)) return false;
  MOVE(entries), MOVE(hash), MOVE(waiters), MOVE(calls_made), MOVE(calls_open);
  MOVE(fast_calls_owed), MOVE(report_owed), MOVE(keeps), MOVE(was_told_to_save);
  MOVE(saved_upgrade);
  move_part(file, saves, history, entries * sizeof *history);
  move_part(file, saves, waiting, waiters * sizeof *waiting);
  move_part(file, saves, outcomes, calls_made * sizeof *outcomes);
  for (int page = 0; page < kScratchPages; ++page) move_part(file, saves, scratch[page], 32);
  if (__wasi_fd_close(file) != 0) abort();
  return !saves || __wasi_path_rename(kDataFolder, "next", kDataFolder, "state") == 0;
}

static void keep(void) {
  if (keeps && !move_state(true)) abort();
}

// The last program was cut short, so its requests and calls have gone with it.
static void forget_what_was_open(void) {
  waiters = calls_open = 0;
  for (uint32_t at = 0; at < calls_made; ++at) outcomes[at].lost |= outcomes[at].results == 0;
  // It may have been on its way to a crash.
  (void)!__wasi_path_unlink_file(kDataFolder, "spoilt");
}

// Whatever fails must leave no trace, so this file must never be found.
static void spoil_everything(void) {
  __wasi_fd_t file;
  if (!open_file("spoilt", __WASI_OFLAGS_CREAT, &file)) abort();
  history[0].token = hash = 0;
  scratch[entries % kScratchPages][0] = 1;
}

static void check_files(void) {
  __wasi_fd_t file;
  if (open_file("spoilt", 0, &file)) observe(kTallyCallResult, 0);
}

// Zero if it has had none.
static uint64_t last_upgrade(void) {
  uint8_t *variables[3], text[64] = {0};
  if (__wasi_environ_get(variables, text) != 0) abort();
  uint64_t token;
  memcpy(&token, text + kOwnVariablesSize + strlen(TALLY_UPGRADE), sizeof token);
  return token;
}

static void start_up(void) {
  if (!move_state(false)) return;
  const uint64_t token = last_upgrade();
  if (!was_told_to_save) forget_what_was_open();
  check_files();
  const enum TallyCause sudden = token == saved_upgrade ? kTallyRestart : kTallyForcedUpgrade;
  observe(was_told_to_save ? kTallyUpgrade : sudden, token);
  was_told_to_save = false;
  saved_upgrade = token;
  keep();
  if ((char)token != TALLY_BAD_UPGRADE) return;
  spoil_everything();
  tercet_call(TERCET_TEXT("POST"), TERCET_TEXT(TALLY_FORBIDDEN_URL), TERCET_TEXT(""),
              TERCET_TEXT(""), 1000000);
  __builtin_trap();
}

static void trap_after(int64_t period) {
  const __wasi_subscription_t nap = {.u.u.clock = {.id = 1, .timeout = period}};
  __wasi_event_t woken;
  size_t count;
  if (period > 0 && __wasi_poll_oneoff(&nap, &woken, 1, &count) != 0) abort();
  __builtin_trap();
}

static void take_request(const tercet_event* event) {
  TallyOrder order;
  memcpy(&order, event->body.data, sizeof order);
  mix_text(event->body);
  if (order.action == kTallyHistory) check_files();
  // A replica that was restored must find the same environment.
  if (order.action != kTallyCount) mix(last_upgrade());
  const TallyEntry entry = observe(kTallyRequest, order.token);
  const int64_t period = order.amount * (int64_t)1000;
  const bool has_room = waiters < kMaxWaiting;

  if (order.action == kTallyCompute) {
    for (uint32_t round = 0; round < order.amount; ++round) mix(round);
  } else if (order.action == kTallyScribble) {
    for (uint32_t page = 0; page < order.amount; ++page) {
      volatile uint64_t* word = &scratch[hash % kScratchPages][(hash >> 32) % 4];
      mix(*word);
      *word = hash;
    }
  } else if (order.action == kTallyPrint) {
    write(STDOUT_FILENO, "tally\n", 6);
  } else if (order.action == kTallyHistory) {
    return reply(event->id, history, entries);
  } else if (order.action == kTallyCrash) {
    spoil_everything();
    write(STDOUT_FILENO, "crash\n", 6);
    if (order.amount < TALLY_DROPS_RESULTS) trap_after(period);
    const int64_t patience = (order.amount - TALLY_DROPS_RESULTS) * (int64_t)1000;
    for (tercet_event dropped; next_of_tercets_events(&dropped, patience);) continue;
    __builtin_trap();
  } else if (order.action == kTallyKeep) {
    keeps = true;
  } else if (order.action == kTallyDie) {
    reply(event->id, &entry, 1);
    trap_after(period);
  } else if (order.action == kTallyTick && has_room) {
    waiting[waiters++] = (Waiting){0, entry, 0, entry.now + period, period, kTicks};
  } else if (order.action == kTallyDefer && has_room) {
    waiting[waiters++] = (Waiting){event->id, entry, 0, entry.now + period, period, 1};
    return;
  } else if (order.action == kTallyCall && has_room) {
    const int64_t id = call(TERCET_TEXT(TALLY_URL), &entry, sizeof entry);
    outcomes[id - 1].awaited = true;
    waiting[waiters++] = (Waiting){.request = event->id, .entry = entry, .call = id};
    return;
  } else if (order.action == kTallyCallFast) {
    fast_calls_owed += order.amount;
  } else if (order.action == kTallyCallSlow) {
    call(TERCET_TEXT(TALLY_SLOW_URL), "", 0);
  } else if (order.action == kTallyReport) {
    report_owed = true;
  }
  reply(event->id, &entry, 1);
}

// A result that nobody waits for is written down under token 0, which the clients refuse.
static void take_call_result(const tercet_event* event) {
  mix_text(event->body);
  TallyCallOutcome* const outcome = &outcomes[event->id - 1];
  outcome->status = event->status;
  if (outcome->results++ == 0) --calls_open;
  if (!outcome->awaited) return;
  for (Waiting* waiter = waiting; waiter < waiting + waiters; ++waiter) {
    if (waiter->call != (int64_t)event->id) continue;
    observe(kTallyCallResult, waiter->entry.token);
    return finish(waiter);
  }
  observe(kTallyCallResult, 0);
}

static Waiting* first_due(void) {
  Waiting* first = NULL;
  for (Waiting* waiter = waiting; waiter < waiting + waiters; ++waiter) {
    if (!waiter->call && (!first || waiter->due < first->due)) first = waiter;
  }
  return first;
}

int main(void) {
  start_up();
  tercet_ask_to_save();
  for (;;) {
    make_owed_calls();
    Waiting* const sleeper = first_due();
    const int64_t timeout = sleeper ? sleeper->due - tercet_now() : TERCET_FOREVER;
    tercet_event event;
    if (sleeper && timeout <= 0) {
      observe(kTallyTimer, sleeper->entry.token);
      sleeper->due += sleeper->period;
      if (--sleeper->wakings == 0) finish(sleeper);
    } else if (next_event(&event, timeout)) {
      was_told_to_save = event.kind == TERCET_SAVE;
      if (was_told_to_save) return !move_state(true);
      (event.kind == TERCET_REQUEST ? take_request : take_call_result)(&event);
    }
  }
}
