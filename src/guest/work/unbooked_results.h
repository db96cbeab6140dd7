// The results of calls that a program may not have booked, and what its log says of them once that
// program has gone.
//
// The problem: a handler replies 202, charges a card, gets the approval, and runs out of memory
// before it commits. Nobody can finish that work. The log is then the tenant's only way to find the
// charge, so it names each such call by the key under which the partner knows it.
//
// A host cannot tell which commit is a booking. So a result counts from when the program is given
// it until the program next rests, and the log says that it *may* be unbooked.
#pragma once

#include <deque>

#include "common/base/format_rules.h"
#include "common/exchange/exchange.h"

namespace tercet::replica {

constexpr format_rules::Rule reports_dropped_work{Format::kSixth};

// The path and the body may be secret, and are left out.
struct CallResultNote {
  // `open_call` has no payload if it came with a backup.
  static CallResultNote of(const Output& open_call, const Response& result);
  std::string describe() const;

  uint64_t call = 0;
  Bytes method_and_origin;
  Bytes own_key;               // The program's, if it set one.
  Digest key;                  // Otherwise the call has this one,
  bool is_to_sibling = false;  // as a UUID if it goes to another guest.
  uint16_t status = 0;

  TERCET_FIELDS(call, method_and_origin, own_key, key, is_to_sibling, status)
};

class UnbookedResults {
 public:
  // A busy program may never rest. Those that it was given last are the likeliest to be unbooked.
  static constexpr size_t kMostNamed = 100;

  void add(CallResultNote note);
  // The program owes for results from before a backup, or from format 5, which left no notes.
  void add_unknown() { has_unknown_ = true; }
  void clear();

  uint64_t count() const { return count_; }
  // For the log. Empty if there are none.
  std::string describe() const;

  TERCET_FIELDS(count_, has_unknown_, latest_)

 private:
  uint64_t count_ = 0;
  bool has_unknown_ = false;
  std::deque<CallResultNote> latest_;
};

}  // namespace tercet::replica
