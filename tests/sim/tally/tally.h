// What the simulator's clients and its guest say to each other, as plain little-endian structs.
#ifndef TALLY_H
#define TALLY_H

#include <stdint.h>

enum TallyAction {
  kTallyCount,     // Replies at once.
  kTallyCompute,   // Runs `amount` rounds of hashing, and then replies.
  kTallyDefer,     // Replies after `amount` microseconds.
  kTallyTick,      // Replies, and then wakes a few times, `amount` microseconds apart.
  kTallyCall,      // Calls the outside, and replies when that has ended.
  kTallyScribble,  // Dirties `amount` pages, and replies.
  kTallyPrint,     // Writes to its log, and replies.
  kTallyHistory,   // Replies with every entry so far.
  kTallyCallFast,  // Replies, and makes `amount` calls to TALLY_FAST_URL, many at a time.
  kTallyCallSlow,  // Replies, and calls TALLY_SLOW_URL.
  kTallyReport,  // Replies, and when no call is open, sends TALLY_REPORT_URL every call's outcome.
  kTallyCrash,   // Spoils its memory and its files, sleeps for `amount` microseconds, and traps.
  kTallyKeep,    // From now on it writes its state to its file before it tells anybody anything.
  kTallyDie,     // Replies, sleeps for `amount` microseconds, and traps.
};

// The start of a request's body. The rest is padding, and is hashed too.
typedef struct {
  uint64_t token;  // Random, so that it names one request and can be searched for on a disk.
  uint32_t action;
  uint32_t amount;
} TallyOrder;

enum TallyCause {
  kTallyRequest,
  kTallyTimer,
  kTallyCallResult,
  kTallyUpgrade,
  kTallyForcedUpgrade,  // The last program was not told to save.
  kTallyRestart,        // Nor was it here, and the environment is the same.
};

// After an upgrade, its environment is this and eight letters, which it writes down as a token.
#define TALLY_UPGRADE "UPGRADE="
// If they begin with this, it spoils its files, makes a call, and traps.
#define TALLY_BAD_UPGRADE '!'

// One thing that the guest observed. The reply to a request is that request's entry.
typedef struct {
  uint64_t token;  // Of the request that led to it.
  int64_t now;
  uint64_t hash;  // Of everything that the guest has observed, this included.
  uint32_t place;
  uint32_t cause;
} TallyEntry;

// In the amount of kTallyCrash: a server takes results, and drops them, in place of the sleep.
#define TALLY_DROPS_RESULTS (1u << 31)

#define TALLY_URL "http://outside/"
#define TALLY_FAST_URL TALLY_URL "fast"
#define TALLY_SLOW_URL TALLY_URL "slow"
#define TALLY_FORBIDDEN_URL TALLY_URL "forbidden"
#define TALLY_REPORT_URL TALLY_URL "report"

// What the guest heard of one call. A report has one for each call, in order.
typedef struct {
  uint16_t status;  // Of the last result.
  uint8_t results;
  uint8_t awaited : 1;  // A request waits for it.
  uint8_t skipped : 1;  // No call had this number.
  uint8_t lost : 1;     // A program that has gone may have made it, so it is to get no result.
} TallyCallOutcome;

#endif  // TALLY_H
