#include "guest/lifecycle/upgrade_steps.h"

namespace tercet::replica {
namespace {

using guest::Phase;
using guest::SaveWish;
using guest::Signal;

bool ends_its_own_save(const guest::Process& process) {
  return process.executable().imports_saved || process.save_wish() >= SaveWish::kEvenAtAPoll;
}

double limit_in_seconds(Duration limit) { return to_milliseconds(limit) / 1000; }

}  // namespace

bool is_ready_for_upgrade(const guest::Process& process, DoneAt done_at) {
  return process.phase() == Phase::kWaiting &&
         (process.deadline() > process.now() || done_at == DoneAt::kLook ||
          process.save_wish() >= SaveWish::kEvenAtAPoll);
}

bool ends_its_own_jobs(const guest::Process& process) {
  return process.save_wish() == SaveWish::kEvenAtAPoll;
}

// A program on the bare interface books the results of calls that the last one has left open. The
// runtimes of Go, Rust and JavaScript drop them. But a save in Go may give a call up. OnStop
// promises that, and an SDK of format 5 checks it.
bool must_book_its_calls(const guest::Process& process) {
  const guest::Executable& executable = process.executable();
  const SaveWish wish = process.save_wish();
  if (!process.is_server() || !executable.imports_check_input)
    return wish >= SaveWish::kEvenAtAPoll;
  return wish == SaveWish::kWhenItBlocks ? executable.least_format < Format::kFifth
                                         : !ends_its_own_jobs(process);
}

// One that has saved and polled may be back at its usual work, which the new program will do again.
Result<> UpgradeStep::follow_save(const guest::Process& process, DoneAt done_at, HostCall call) {
  if (ends_its_own_save(process) || done_at == DoneAt::kExit) {
    is_done_ = call.signal == Signal::kSaved;
    return {};
  }
  const bool polls = call.signal == Signal::kPoll;
  has_written_since_poll_ |= has_polled_ && call.wrote_files;
  has_polled_ |= polls;
  // A server that waits on its sockets may have yet to read the word to save.
  is_done_ = process.phase() == Phase::kWaiting && !process.waits_on_sockets() &&
             (!polls || done_at == DoneAt::kLook);
  if (!has_called_since_poll_ && !(is_done_ && has_written_since_poll_)) return {};
  return fail(
      "the old program polled for an event as it saved, and then {}. Give --done-at look if it had "
      "saved by that poll, or --done-at exit if it saves until it exits",
      has_called_since_poll_ ? "made a call" : "wrote to its files");
}

// One that polls for a held call's result would give that call up, and it would then leave.
Result<> UpgradeStep::follow_start(const guest::Process& process, DoneAt done_at, HostCall call) {
  if (process.executable().imports_ready) {
    is_done_ = call.signal == Signal::kReady;
    return {};
  }
  const bool polls = call.signal == Signal::kPoll || process.is_nonblocking_poll();
  is_done_ = process.phase() == Phase::kWaiting && (!polls || done_at == DoneAt::kLook);
  if (is_done_ || !has_called_ || call.signal != Signal::kPoll) return {};
  return fail(
      "the new program polled for the result of a call, which cannot leave before it has taken "
      "over. Have it call tercet_ready() first, or give --done-at look");
}

std::string explain_late_finish(bool has_open_requests, Duration limit) {
  return fmt::format(
      "the old program did not finish what it had taken within {} s. --time-limit gives it longer, "
      "and --force gives up its memory{}",
      limit_in_seconds(limit),
      has_open_requests ? ""
                        : ". If it never blocks for input, --done-at look stops it at a poll, as "
                          "tercet_ask_to_stop() or Go's OnStop would");
}

std::string explain_halted(const UpgradeTerms& terms) {
  return terms.keeps_running
             ? "it has halted, and takes new settings only as it is revived. --force does that, "
               "and gives up its memory"
             : "the old program has halted, so it cannot save. --force gives up its memory";
}

std::string explain_late_save(const guest::Process& process, Duration limit) {
  return fmt::format("the old program did not save within {} s. --time-limit gives it longer. {}",
                     limit_in_seconds(limit),
                     ends_its_own_save(process)
                         ? "It must exit or call tercet_saved(), and no new call leaves before that"
                         : "If it only polls for events once it has saved, give --done-at look");
}

std::string explain_late_start(const guest::Process& process, Duration limit) {
  const bool says_so = process.executable().imports_ready;
  return fmt::format("the new program did not {} within {} s. --time-limit gives it longer. {}",
                     says_so ? "say that it is ready" : "wait for an event",
                     limit_in_seconds(limit),
                     says_so ? "No call leaves before it has said so"
                             : "If it never blocks for input, have it call tercet_ready() or Go's "
                               "Ready, or give --done-at look");
}

}  // namespace tercet::replica
