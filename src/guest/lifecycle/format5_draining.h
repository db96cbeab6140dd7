// The old program of an upgrade of format 5, while it finishes its requests beside the new one.
//
// The problem: at 1,000 payments a second, with an issuer that takes 300 ms, the old program is
// never without open requests. Keeping new ones out until it has finished makes them all wait for
// its slowest call. So its memory is copied aside, the new program takes over at once, and the old
// one is given only its own calls' results and its timeouts, until it has answered.
//
// Invariants:
// - The two share one clock and one set of files, and only one of them runs at a time.
// - Transactions stay serial. The two change turns only where they block, and a transaction that is
//   open even there does not commit: see OpenTransaction.
// - Only a program whose whole state is in the store drains: see may_drain().
#pragma once

#include <algorithm>
#include <deque>

#include "guest/lifecycle/format5_call_chains.h"
#include "guest/lifecycle/upgrade_steps.h"
#include "guest/process/process.h"

namespace tercet::replica {

// Go's runtime polls in the midst of a transaction, but no transaction may block.
inline bool is_between_transactions(const guest::Process& process) {
  return process.phase() == guest::Phase::kWaiting &&
         (!process.is_server() || process.deadline() > process.now());
}

// A Go server that does not say where its transactions are could commit a stale one.
inline bool hides_its_transactions(const guest::Process& process) {
  const guest::Executable& executable = process.executable();
  return process.is_server() && executable.imports_check_input && executable.imports_store_commit &&
         !executable.imports_mark_transaction;
}

inline bool may_drain(const guest::Process& process, const GuestSpec& spec) {
  if (spec.calls.value.overlap && has_yet_to_use_its_store(process)) return true;
  const guest::SaveWish wish = process.save_wish();
  return (wish == guest::SaveWish::kNever || wish == guest::SaveWish::kNothingToSave) &&
         process.has_only_a_store();
}

struct Draining {
  // No client waits longer for its reply.
  static constexpr Duration kLimit = CallSettings::kLongestReplyTimeout;
  static constexpr Duration kLongestTurn = 5s;
  static constexpr Duration kLongestWaitForTurn = 1ms;

  // True if the call is the old program's, which will be given `result` in its next turn.
  bool claim(const guest::GuestEvent& result) {
    const auto found = std::ranges::lower_bound(calls, result.id);
    if (found == calls.end() || *found != result.id) return false;
    calls.erase(found);
    results.push_back(result);
    return true;
  }
  void on_call(uint64_t number) {
    calls.push_back(number);
    if (awaits_new_calls) last_awaited_call = number;
  }
  bool awaits_results() const {
    return !results.empty() || (!calls.empty() && calls.front() <= last_awaited_call);
  }

  Revision revision;     // Under which it runs on.
  uint64_t upgrade = 0;  // That replaced it.
  uint64_t last_request = 0;
  std::deque<uint64_t> calls;      // Those of its own that are open, in ascending order.
  uint64_t last_awaited_call = 0;  // Later ones are left to the new program.
  bool awaits_new_calls = false;   // Before format 5, only if it had requests as its turn began.
  std::deque<guest::GuestEvent> results;
  // By the guest's monotonic clock, so that no pause of the cluster uses them up.
  uint64_t wakes_at = 0;
  uint64_t ends_at = 0;
  VirtualTime turn_changed_at;
  Since<Format::kFifth, uint64_t>
      turn_ends_at;  // Likewise. Zero if the turn began before format 5.
  Since<Format::kFifth, CallChains> chains;

  TERCET_FIELDS(revision, upgrade, last_request, calls, last_awaited_call, awaits_new_calls,
                results, wakes_at, ends_at, turn_changed_at, turn_ends_at, chains)
};

}  // namespace tercet::replica
