// Decides when a program has finished, saved or started, in an upgrade.
//
// The problem: a program that polls for input without blocking may be idle, or in the midst of its
// work. Go's runtime polls in each garbage collection, and an event loop between the slices of a
// save. Up to that poll the two do just the same.
//
// Invariant: no poll ends a step, unless the program or its tenant has said that it should. A step
// ends where the program says so, exits, or blocks for input. If a poll may have meant "done", and
// what follows it would then be wrong to keep, the upgrade is undone. docs/upgrades.md has the
// table.
#pragma once

#include <string>

#include "common/spec/revision.h"
#include "guest/process/process.h"

namespace tercet::replica {

// Whether the old program has no work of its own in hand, or will end that itself.
bool is_ready_for_upgrade(const guest::Process& process, DoneAt done_at);

// Whether it has asked for the word to save so that it can end its jobs, which may call for ever.
bool ends_its_own_jobs(const guest::Process& process);
// Whether the result of a call that it left open would be lost with it.
bool must_book_its_calls(const guest::Process& process);

// A program that is built for the store may have had nothing to commit yet. The import alone proves
// nothing, since JavaScript's runtime always has it, but that also always asks to stop.
inline bool has_yet_to_use_its_store(const guest::Process& process) {
  return process.executable().imports_store_commit &&
         process.save_wish() == guest::SaveWish::kNever && process.file_count() == 0 &&
         !process.has_open_files();
}

// Follows one program through its save, or through its start.
class UpgradeStep {
 public:
  // What a call to the host has done.
  struct HostCall {
    guest::Signal signal = guest::Signal::kNone;
    bool wrote_files = false;
  };

  bool is_done() const { return is_done_; }

  // From within a call to the host.
  void on_outbound_call() { has_called_ = true, has_called_since_poll_ = has_polled_; }
  // After each call to the host. They fail if the upgrade is to be undone.
  Result<> follow_save(const guest::Process& process, DoneAt done_at, HostCall call);
  Result<> follow_start(const guest::Process& process, DoneAt done_at, HostCall call);

  TERCET_FIELDS(is_done_, has_polled_, has_called_, has_called_since_poll_, has_written_since_poll_)

 private:
  bool is_done_ = false;
  bool has_polled_ = false;
  bool has_called_ = false;
  bool has_called_since_poll_ = false;
  bool has_written_since_poll_ = false;
};

std::string explain_halted(const UpgradeTerms& terms);
// What to tell the tenant of a step that has not ended within `limit`.
std::string explain_late_finish(bool has_open_requests, Duration limit);
std::string explain_late_save(const guest::Process& process, Duration limit);
std::string explain_late_start(const guest::Process& process, Duration limit);

}  // namespace tercet::replica
