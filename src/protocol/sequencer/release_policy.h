// All that differs, for a sequencer, between a guest on a schedule and one whose outputs leave at
// once.
#pragma once

#include <memory>
#include <optional>

#include "common/model/assignment.h"
#include "common/spec/trial_deadlines.h"
#include "protocol/schedule/schedule.h"
#include "protocol/sequencer/backpressure.h"
#include "protocol/sequencer/decider.h"
#include "protocol/sequencer/epoch_clock.h"

namespace tercet::protocol {

class ReleasePolicy {
 public:
  // Parts of the sequencer, which outlive the policy.
  struct Dependencies {
    const SequencerLog& log;
    const ProgressTracker& tracker;
    const EpochClock& clock;
    const Tracer& tracer;
  };

  // How the sequencer stands at one instant.
  struct Position {
    RealTime now;
    bool can_seal = false;  // But for stops_sealing().
    bool has_long_been_paused = false;
    // The anchor of the oldest entry that is not both saved and decided.
    VirtualTime waits_since = kNever;
  };

  static std::unique_ptr<ReleasePolicy> choose(const GuestSpec& spec, const Dependencies& parts);
  virtual ~ReleasePolicy() = default;

  // Null if outputs leave at once.
  virtual Schedule* schedule() { return nullptr; }
  virtual HeldSpans& held_spans() = 0;
  virtual AdmissionBudget& budget() = 0;

  // The entries of the adopted log, the epoch's first, and each later one just before it is sealed.
  // `next_activity` is when the guest is expected to need time.
  virtual void adopt(const Entry&) {}
  virtual void begin_epoch(Entry& first, const Takeover& takeover) = 0;
  virtual void stamp(Entry&, std::optional<VirtualTime> /*next_activity*/, RealTime /*now*/) {}
  // The guest's time for which it needs an entry, even if the guest is idle.
  virtual std::optional<VirtualTime> needs_entry_for() const { return std::nullopt; }

  // An admitted follower has reported, and its outputs have been counted.
  virtual void on_progress(Slot slot, const Progress& progress, Index saved, RealTime now) = 0;
  // The quorum has changed, and the followers in these slots are gone.
  virtual void on_reassigned(Slots /*left*/) {}
  virtual void on_decided(const Decider::Batch&) {}
  // Call on_tick() on every tick that next_tick() asks for.
  virtual void on_tick(const Position&) {}
  virtual std::optional<RealTime> next_tick(const Position&) const { return std::nullopt; }

  virtual bool stops_sealing() const { return false; }
  // Why every new input is refused just now, if so.
  virtual std::optional<Congestion> congestion(const Position& position) const = 0;
  // Why the one that has just come is. Ask once for each.
  virtual std::optional<Congestion> refusal(const Position& position) {
    return congestion(position);
  }
  // A guest that its hosts cannot run, or that has long been paused, gets no more time for now.
  // Otherwise it would pile up a debt of computation that it could never repay.
  virtual bool freezes_guest(const Position& position) const = 0;
  virtual unsigned slowdown(RealTime /*now*/) const { return 0; }
  // An output whose second copy comes then or later counts in `missed_ticks`.
  virtual VirtualTime late_from(const Output& output) const = 0;

  // Whether that seat keeps the guest's deadline too seldom, so that another host would do better.
  virtual bool is_late(Slot, RealTime /*now*/) const { return false; }
  virtual uint64_t slips() const { return 0; }
  virtual Rung rung(RealTime /*now*/) const { return 0; }
  virtual void describe(GuestReport&, RealTime /*now*/) const {}
  virtual void describe(DeadlineTrials&) const {}
};

}  // namespace tercet::protocol
