#include "guest/lifecycle/format3_upgrade.h"

namespace tercet::replica {
namespace {

using guest::Phase;

constexpr uint32_t kLooksOfOneThatHasSaved = 256;
constexpr uint32_t kLooksOfOneThatHasStarted = 100'000;
// A server spins if it does no more than this between any two polls, for that long.
constexpr uint64_t kInstructionsOfASpin = 32'000;
constexpr Duration kSpinning = 250ms;
constexpr Duration kLastPartOfFinishing = 1s;
constexpr Duration kLastPartOfATrial = 5s;

bool seems_idle(const guest::Process& process) {
  const auto& server = process.context().server;
  return process.phase() == Phase::kWaiting && (!server || server->is_idle());
}

bool has_ever_blocked(const guest::Process& process) {
  return process.is_server() && process.context().server->can_wait;
}

// Go's runtime, which does, begins by making stdin, stdout and stderr non-blocking.
bool may_run_threads(const guest::Process& process) {
  return process.context().state.descriptors.has_non_blocking_streams();
}

bool may_poll_at_work(const Format3Upgrade& upgrade) {
  const guest::Process& process = upgrade.process;
  return process.is_nonblocking_poll() && (has_ever_blocked(process) || may_run_threads(process)) &&
         !upgrade.pace.has_slept;
}

bool polls_in_passing(const Format3Upgrade& upgrade) {
  const guest::Process& process = upgrade.process;
  if (!may_run_threads(process)) return false;
  if (upgrade.is_saving) return process.polls_for_ready_input();
  const bool has_had_time = process.deadline() >= upgrade.until - kLastPartOfATrial;
  if (process.is_nonblocking_poll() && !process.context().server->blocked->taker)
    return !(has_had_time && upgrade.pace.has_slept);
  return may_poll_at_work(upgrade) && !has_had_time;
}

}  // namespace

void Format3Pace::on_timeout(const guest::Process& process) {
  if (!process.is_server()) return;
  const uint64_t count = process.instructions();
  if (count - std::exchange(last_look, count) > kInstructionsOfASpin) spins_since = count;
  has_slept |= process.phase() == Phase::kSleeping && !process.is_nonblocking_poll();
}

bool Format3Upgrade::has_finished() const {
  if (!seems_idle(process)) return false;
  if (!may_poll_at_work(*this)) return true;
  const uint64_t count = process.instructions();
  const bool spins = count - pace.last_look <= kInstructionsOfASpin &&
                     count - pace.spins_since >= guest::Clock(mips).worth(kSpinning);
  return spins && (!has_ever_blocked(process) || process.now() >= until - kLastPartOfFinishing);
}

bool Format3Upgrade::is_done() const {
  const bool only_polls = polls_in_passing(*this) &&
                          looks < (is_saving ? kLooksOfOneThatHasSaved : kLooksOfOneThatHasStarted);
  return seems_idle(process) && !only_polls && !(is_saving && process.waits_on_sockets());
}

uint32_t Format3Upgrade::looks_after_timeout() const {
  if (is_saving && !process.is_nonblocking_poll()) return 0;
  return looks + (polls_in_passing(*this) ? 1 : 0);
}

}  // namespace tercet::replica
