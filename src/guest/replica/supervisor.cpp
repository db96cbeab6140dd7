#include "guest/replica/supervisor.h"

#include "common/base/probe.h"
#include "common/model/ladder.h"

namespace tercet::replica {
namespace {

using guest::Phase;
namespace cost = guest::cost;

constexpr size_t kBytesClearedAtOnce = 16 * kPageSize;
// A server that looks for events this often without a rest spins. One that is still saving may look
// now and then.
constexpr uint32_t kLooksOfOneThatHasSaved = 256;
// There the polls of a garbage collector count too.
constexpr uint32_t kLooksOfOneThatHasStarted = 100'000;
// A server spins if it does no more than this between any two looks, for that long. A garbage
// collector may look thousands of times in quick succession, but works for longer in each cycle.
constexpr uint64_t kInstructionsOfASpin = 32'000;
constexpr Duration kSpinning = 250ms;
// Of its time to finish. Before that, the spin of a server that can wait may be a job in slices.
constexpr Duration kLastPart = 1s;

}  // namespace

GuestSpec Supervisor::spec_in(const Plain& plain, const GuestSpec& spec) {
  const std::optional<Revision>& revision = plain.revision ? plain.revision : spec.first_revision;
  return revision ? revised(spec, *revision) : spec;
}

std::optional<std::string> Supervisor::missing_module(const Plain& plain, const GuestSpec& spec,
                                                      const Executables& executables) {
  if (!executables.contains(spec.module)) return spec.module;
  if (!plain.order || executables.contains(plain.order->upgrade.to.module)) return std::nullopt;
  return plain.order->upgrade.to.module;
}

Result<> Supervisor::open(State state) {
  plain_ = std::move(state.plain);
  const bool is_upgrading = plain_.stage >= Stage::kSaving || plain_.runs_successor;
  if (plain_.stage > Stage::kUndoing || (is_upgrading && !plain_.is_trial) ||
      (plain_.is_trial && (!plain_.order || plain_.stage < Stage::kClearing))) {
    return fail("the guest's saved state is malformed");
  }
  TERCET_TRY(savepoint_.restore(std::move(state.savepoint)));
  auto process = open_process(spec_of_process(), effects_, state.process);
  TERCET_TRY(process);
  process_ = std::move(*process);
  // The state may be from after the revision whose module the host began with.
  drop_unused_executables();
  return {};
}

void Supervisor::drop_unused_executables() {
  std::erase_if(executables_, [&](const auto& item) {
    const std::string& module = item.first;
    return module != spec_.module && !(plain_.order && module == plain_.order->upgrade.to.module);
  });
}

// The old program saves with the larger of each limit. Otherwise one that has outgrown its room to
// save could never be given more.
GuestSpec Supervisor::spec_of_process() const {
  if (!plain_.is_trial) return spec_;
  const Revision& next = plain_.order->upgrade.to;
  if (plain_.runs_successor) return revised(spec_, next);
  GuestSpec roomy = spec_;
  roomy.memory_mib = std::max(spec_.memory_mib, next.memory_mib);
  roomy.data_mib = std::max(spec_.data_mib, next.data_mib);
  return roomy;
}

Result<std::unique_ptr<guest::Process>> Supervisor::open_process(const GuestSpec& spec,
                                                                 guest::Outside& outside,
                                                                 ByteView saved) {
  TERCET_TRY(memories_.prepare_process(spec));
  return guest::Process::open(*executables_.at(spec.module), spec, *memories_.guest,
                              *memories_.files, outside, saved);
}

Result<> Supervisor::replace_process(const GuestSpec& spec, ByteView saved, uint64_t culprit) {
  auto process = open_process(spec, effects_, saved);
  TERCET_TRY(process);
  (*process)->carry_on_from(*process_);
  const auto last = std::exchange(process_, std::move(*process));
  return culprit == 0 ? Result<>() : process_->recover_sockets_from(*last, culprit);
}

void Supervisor::set_speed() {
  const uint32_t mips = plain_.runs_successor ? plain_.order->upgrade.to.mips : spec_.mips;
  process_->set_speed(slowed_mips(mips, plain_.slowdown));
}

// Serving.

// From now on a crash is blamed on that request, and takes the process back to where it is now.
void Supervisor::make_suspect(uint64_t request) {
  savepoint_.before_request(*process_, spec_.mips);
  plain_.suspect = request;
}

// A server takes a request when it first reads it: see time_out(). It may answer others before
// that, or crash on one that it read earlier. But while no other request is suspect, the way back
// begins here already, since a server that is taken back this far never sees the connection.
void Supervisor::give_request(guest::GuestEvent request) {
  if (!spec_.listen || plain_.suspect == 0) make_suspect(request.id);
  savepoint_.note_waking(*process_, &request);
  process_->wake(std::move(request));
}

void Supervisor::give_result(guest::GuestEvent result) {
  savepoint_.note_waking(*process_, &result);
  plain_.suspect = 0;
  process_->wake(std::move(result));
}

void Supervisor::time_out() {
  if (const auto overtaken = process_->overtaken_request()) return give_request({*overtaken});
  if (const auto read = process_->request_about_to_be_read(); read && *read != plain_.suspect) {
    TERCET_PROBE("replica: a server read a request after other work");
    make_suspect(*read);
  }
  if (plain_.order) note_pace();
  savepoint_.note_waking(*process_, nullptr);
  // A guest that lives on its timers must not keep a copy of all that it writes.
  if (plain_.suspect == 0 && !savepoint_.has_journal()) savepoint_.drop();
  process_->time_out();
}

void Supervisor::run(VirtualTime horizon, uint64_t limit) {
  process_->run(horizon, limit);
  if (process_->phase() == Phase::kHalted) on_halt();
}

void Supervisor::note_result(uint64_t result) {
  savepoint_.note_result(*process_, result);
  if (result != 0) plain_.suspect = 0;
}

std::unique_ptr<Rehearsal> Supervisor::rehearse(const Rehearsal::StandIns& stand_ins) {
  return std::make_unique<Rehearsal>(*process_, *executables_.at(spec_.module), spec_, memories_,
                                     savepoint_, stand_ins);
}

// An upgrade's limits are on the time that the guest is given.
void Supervisor::skip_to(VirtualTime time) {
  if (time <= process_->now()) return;
  if (plain_.order)
    plain_.order->until += std::max(0ns, time - std::max(process_->now(), plain_.order->from));
  process_->jump_to(time);
  note_interruption();
}

// The same setting comes again with each checkpoint, and when those are taken depends on the hosts.
// It must not bring a savepoint forward, since the guest may be charged for that.
void Supervisor::set_clocks(const ClockSetting& clocks) {
  if (clocks.calendar_origin == process_->calendar_origin() && clocks.slowdown == plain_.slowdown) {
    return;
  }
  process_->set_calendar_origin(clocks.calendar_origin);
  plain_.slowdown = clocks.slowdown;
  set_speed();
  note_interruption();
}

// Crashes.

void Supervisor::on_halt() {
  plain_.was_ready = was_ready();
  const bool has_crashed = process_->halt_reason() != kCleanExit;
  if (has_crashed && plain_.suspect != 0) {
    report_halt("It goes on from before the request that it took last, which gets 500.");
    plain_.stage = Stage::kReplaying;
    return;
  }
  plain_.suspect = 0;
  savepoint_.drop();
  if (has_crashed && spec_.restart_on_crash && process_->has_waited()) {
    report_halt("It starts again on its files.");
    return restart();
  }
  if (has_crashed) report_halt("It is held as it is.");
  effects_.on_halted(process_->halt_reason(), process_->stopped_at());
}

void Supervisor::restart() {
  TERCET_PROBE("replica: restarted a guest on its files");
  effects_.on_memory_lost();
  process_->charge(cost::kRestart);
  plain_.stage = Stage::kClearing;
}

void Supervisor::report_halt(ByteView consequence) {
  effects_.tell_tenant(fmt::format("[tercet: the guest {}. {}]\n{}", process_->halt_reason(),
                                   consequence, process_->stack_trace()),
                       process_->stopped_at());
}

// For a server that hoards unread requests, or a replica that has gone wrong and will be outvoted.
void Supervisor::halt(ByteView reason, VirtualTime at) {
  plain_.stage = Stage::kServing;
  process_->halt(fmt::format("could not go on: {}", reason));
  effects_.on_halted(process_->halt_reason(), at);
}

void Supervisor::go_back(VirtualTime at) {
  const Result<Bytes> saved =
      savepoint_.replay(std::bind_front(&Supervisor::open_process, this, spec_));
  const uint64_t suspect = std::exchange(plain_.suspect, 0);
  if (!saved && effects_.format() >= Format::kThird) {
    return give_up_going_back(saved.error().message, at);
  }
  savepoint_.keep_files();
  const Result<> is_back = saved.and_then(
      [&](const Bytes& process) { return replace_process(spec_, process, suspect); });
  const Stage stage = std::exchange(plain_.stage, Stage::kServing);
  plain_.runs_successor = false;
  set_speed();
  if (stage == Stage::kUndoing) {
    TERCET_PROBE("replica: undid an upgrade");
    process_->charge(cost::kKeptPage * plain_.pages_charged);
    end_upgrade(at);
  } else {
    TERCET_PROBE("replica: contained a crash");
    process_->charge(cost::of_replay(spec_.data_mib, process_->file_count()));
    process_->charge(cost::of_reopening(saved ? saved->size() : 0,
                                        executables_.at(spec_.module)->module.element_count()));
    effects_.on_contained(suspect);
  }
  if (!is_back && suspect != 0 && spec_.restart_on_crash) return restart();
  if (!is_back) {
    savepoint_.drop();
    return halt(is_back.error().message, at);
  }
  memories_.discard_beyond_guest();
  plain_.suspect = savepoint_.unnest();
}

// It becomes a crash that cannot be undone, and leaves the files as any such crash does.
void Supervisor::give_up_going_back(ByteView reason, VirtualTime at) {
  savepoint_.put_files_forward();
  effects_.tell_tenant(fmt::format("[tercet: the guest cannot be taken back: {}.]\n", reason), at);
  spec_.restart_on_crash ? restart() : halt(reason, at);
}

// Upgrades.

bool Supervisor::order(Upgrade upgrade, VirtualTime at) {
  if (plain_.order || upgrade.to.number <= plain_.outcome.number) return false;
  plain_.order = {std::move(upgrade), at, at + kFinishLimit};
  return true;
}

// As a call that has blocked times out.
void Supervisor::note_pace() {
  if (effects_.format() < Format::kThird || !process_->is_server()) return;
  ServerPace& pace = plain_.order->pace.value;
  const uint64_t count = process_->instructions();
  if (count - std::exchange(pace.last_look, count) > kInstructionsOfASpin) pace.spins_since = count;
  pace.has_slept |= process_->phase() == Phase::kSleeping && !process_->only_glances();
}

// A server that waits when it has nothing to do, as Go's runtime does, looks without waiting only
// in the midst of work. One that sleeps between its looks has no better way to wait.
bool Supervisor::may_glance_at_work() const {
  return effects_.format() >= Format::kThird && process_->only_glances() &&
         (process_->can_wait() || process_->may_run_threads()) &&
         !plain_.order->pace.value.has_slept;
}

bool Supervisor::is_at_rest() const {
  if (!process_->is_idle()) return false;
  if (!may_glance_at_work()) return true;
  const ServerPace& pace = plain_.order->pace.value;
  const uint64_t count = process_->instructions();
  const bool spins = count - pace.last_look <= kInstructionsOfASpin &&
                     count - pace.spins_since >= guest::Clock(spec_.mips).worth(kSpinning);
  return spins && (!process_->can_wait() || process_->now() >= plain_.order->until - kLastPart);
}

void Supervisor::refuse_upgrade(std::string why, VirtualTime at) {
  plain_.order->failure = std::move(why);
  // The process may be running, and is charged for the outputs that tell of the refusal.
  if (effects_.format() >= Format::kThird) note_interruption();
  end_upgrade(at);
}

void Supervisor::begin_upgrade() {
  plain_.was_ready = was_ready();
  const uint64_t suspect = std::exchange(plain_.suspect, 0);
  plain_.is_trial = true;
  plain_.pages_charged = 0;
  plain_.looks = {};
  plain_.order->from = process_->now();
  plain_.order->until = process_->now() + kTrialLimit;
  // If a forced upgrade is undone, the request in hand may still crash the old program.
  if (suspect != 0 && effects_.format() >= Format::kThird) {
    savepoint_.nest(*process_, suspect);
  } else {
    savepoint_.set(*process_);
  }
  const bool saves = process_->saves() && !plain_.order->upgrade.force;
  plain_.stage = saves ? Stage::kSaving : Stage::kClearing;
  if (!saves) return;
  const Result<> reopened = replace_process(spec_of_process(), process_->save());
  reopened ? process_->wake({}) : abort("the old program cannot save: " + reopened.error().message);
}

// Whether a server only glances at its events, as a runtime may in the midst of its work. Without
// threads it has done its part, and after a save would go on with work that is then done again.
bool Supervisor::is_looking() const {
  if (effects_.format() < Format::kThird || !process_->may_run_threads()) return false;
  if (plain_.stage == Stage::kSaving) return process_->looks_in_passing();
  // One that sleeps or works between its looks would never have made enough of them.
  const bool has_had_time = process_->deadline() >= plain_.order->until - kTrialLimit / 2;
  if (process_->looks_for_events_alone())
    return !(has_had_time && plain_.order->pace.value.has_slept);
  return may_glance_at_work() && !has_had_time;
}

// A server that waits on its sockets may have yet to read the word to save.
Phase Supervisor::phase_in_trial() const {
  if (process_->phase() != Phase::kWaiting) return process_->phase();
  const bool saves = plain_.stage == Stage::kSaving;
  const bool only_looks = is_looking() && plain_.looks.value < (saves ? kLooksOfOneThatHasSaved
                                                                      : kLooksOfOneThatHasStarted);
  const bool is_done =
      process_->is_idle() && !only_looks && !(saves && process_->waits_on_sockets());
  return is_done ? Phase::kWaiting : Phase::kSleeping;
}

VirtualTime Supervisor::next_step() const {
  const bool runs = plain_.stage == Stage::kSaving || plain_.stage == Stage::kStarting;
  if (!runs || phase_in_trial() != Phase::kSleeping) return process_->now();
  return std::max(process_->now(), std::min(process_->deadline(), plain_.order->until));
}

bool Supervisor::step(VirtualTime time, VirtualTime horizon, uint64_t limit) {
  if (plain_.stage == Stage::kReplaying || plain_.stage == Stage::kUndoing) {
    if (savepoint_.undo_some()) go_back(time);
    return false;
  }
  plain_.stage == Stage::kClearing ? clear_some(time) : step_trial(time, horizon, limit);
  return true;
}

// Either program has done its part once it waits for an event.
void Supervisor::step_trial(VirtualTime time, VirtualTime horizon, uint64_t limit) {
  const bool saves = plain_.stage == Stage::kSaving;
  const Phase phase = phase_in_trial();
  process_->jump_to(time);
  if (saves && (phase == Phase::kWaiting || process_->halt_reason() == kCleanExit)) {
    plain_.stage = Stage::kClearing;
  } else if (phase == Phase::kWaiting) {
    commit(time);
  } else if (phase == Phase::kHalted) {
    abort(fmt::format("the {} program {} as it {}\n{}", saves ? "old" : "new",
                      process_->halt_reason(), saves ? "saved" : "started",
                      process_->stack_trace()));
  } else if (time >= plain_.order->until) {
    abort(fmt::format("the {} within {} s",
                      saves ? "old program did not save" : "new program did not wait for an event",
                      kTrialLimit / 1s));
  } else if (phase == Phase::kSleeping) {
    if (is_looking()) ++plain_.looks.value;
    // One that rests between its looks may be saving still, or be back at its usual work.
    if (saves && !process_->only_glances()) plain_.looks = {};
    note_pace();
    process_->time_out();
  } else if (process_->run(std::min(horizon, plain_.order->until), limit)) {
    // Only where the guest has stopped by itself, or the slicing would show on its clock.
    charge_for_kept_pages();
  }
}

void Supervisor::charge_for_kept_pages() {
  const size_t kept = savepoint_.pages_kept();
  process_->charge(cost::kKeptPage * (kept - std::exchange(plain_.pages_charged, kept)));
}

void Supervisor::clear_some(VirtualTime at) {
  memory::PagedMemory& memory = *memories_.guest;
  if (plain_.cleared >= memory.size()) return start_afresh(at);
  const size_t end = std::min(plain_.cleared + kBytesClearedAtOnce, memory.size());
  for (size_t& offset = plain_.cleared; offset < end; offset += kPageSize) {
    process_->charge(cost::kClearedPage);
    // Every page counts as kept. If one of zeros did not, any two replicas with a flipped bit each
    // would be late by the same page, and could outvote the third.
    char* page = memory.write(offset, kPageSize);
    if (!is_zero_page(page)) std::fill_n(page, kPageSize, 0);
  }
  if (plain_.is_trial) charge_for_kept_pages();
}

void Supervisor::start_afresh(VirtualTime at) {
  plain_.cleared = 0;
  const Result<> started =
      replace_process(plain_.is_trial ? revised(spec_, plain_.order->upgrade.to) : spec_, {});
  if (!started && !plain_.is_trial) return halt(started.error().message, at);
  if (!started) return abort("the new program cannot start: " + started.error().message);
  if (plain_.is_trial) plain_.order->pace = {};
  plain_.runs_successor = plain_.is_trial;
  plain_.stage = plain_.is_trial ? Stage::kStarting : Stage::kServing;
  set_speed();
}

void Supervisor::commit(VirtualTime at) {
  TERCET_PROBE("replica: upgraded a guest");
  savepoint_.drop();
  memories_.discard_beyond_guest();
  memories_.discard_free_blocks();
  spec_ = revised(spec_, plain_.revision.emplace(plain_.order->upgrade.to));
  plain_.stage = Stage::kServing;
  plain_.runs_successor = false;
  if (plain_.order->upgrade.force) effects_.on_memory_lost();
  end_upgrade(at);
}

void Supervisor::abort(std::string why) {
  if (why.ends_with('\n')) why.pop_back();
  plain_.order->failure = std::move(why);
  plain_.stage = Stage::kUndoing;
}

void Supervisor::end_upgrade(VirtualTime at) {
  plain_.outcome = {plain_.order->upgrade.to.number, std::move(plain_.order->failure),
                    plain_.order->upgrade.nonce};
  plain_.order.reset();
  plain_.is_trial = false;
  drop_unused_executables();
  effects_.on_upgrade_ended(plain_.outcome, at);
}

}  // namespace tercet::replica
