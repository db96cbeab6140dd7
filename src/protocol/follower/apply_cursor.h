// Turns a log into what its replica must do, and how far it may run.
#pragma once

#include <deque>
#include <variant>
#include <vector>

#include "protocol/core/entry_log.h"

namespace tercet::protocol {

// Run to `from`, then jump to `to`.
struct Skip {
  VirtualTime from;
  VirtualTime to;
};

// Run to `time`, then tell the replica of this span, which begins no earlier.
struct HoldOutputs {
  VirtualTime time;
  HeldSpan span;
};

// Run to `time`, then set the clocks.
struct SetClocks {
  VirtualTime time;
  ClockSetting setting;
};

// Run to `time`, then mix this into the random stream.
struct Reseed {
  VirtualTime time;
  Digest entropy;
};

// Run to `time`, then begin a checkpoint.
struct Mark {
  trace::EntryId entry;
  VirtualTime time;
  bool compares_only = false;
  Format format = kOldestFormat;
};

// Run to `time`, then give the replica this encoded Upgrade.
struct BeginUpgrade {
  VirtualTime time;
  SharedBytes order;
};

struct Delivery {
  trace::EntryId batch;
  VirtualTime time;
  SharedBytes inputs;
  trace::EntryId decided_in;
  VirtualTime anchor;  // The replica must run to this before it gives up what is parked.
};

// Run to `time`, then have the replica keep this batch from the guest until the next Delivery.
struct Park {
  trace::EntryId batch;
  VirtualTime time;
  SharedBytes inputs;
  trace::EntryId parked_in;
};

using Action =
    std::variant<Skip, SetClocks, Mark, BeginUpgrade, Delivery, Park, HoldOutputs, Reseed>;

// Take the actions in order, then run to the horizon.
struct ApplyPlan {
  std::vector<Action> actions;
  // The earliest time that an undecided or a future batch could get.
  VirtualTime horizon;
  Index through = 0;  // The last entry read.
};

class ApplyCursor {
 public:
  // For a replica that stands at the checkpoint before entry `start`.
  ApplyCursor(Index start, Duration tick)
      : tick_(tick), read_(start - 1), next_(start), begun_(start), decided_(start - 1) {}

  Index read() const { return read_; }
  Index next_to_play() const { return next_; }

  // Reads on to `through`, which is after read().
  template <class Note>
  ApplyPlan read_to(Index through, const EntryLog<Note>& log) {
    while (read_ < through) gather_decisions(log[++read_]);
    ApplyPlan plan{.through = through};
    while (next_ <= through && play(log[next_], plan)) ++next_;
    plan.horizon = horizon_;
    return plan;
  }

 private:
  struct Decided {
    Decision decision;
    trace::EntryId in;
  };

  void gather_decisions(const Entry& entry);
  // False if the entry is a batch that still awaits its decision.
  bool play(const Entry& entry, ApplyPlan& plan);
  bool play_batch(const Entry& entry, ApplyPlan& plan);

  Duration tick_;
  Index read_;
  Index next_;         // The first entry that is not wholly played.
  Index begun_;        // The last entry whose skip, clocks and checkpoint are played.
  Index ordered_ = 0;  // The last whose upgrade is.
  Index decided_;      // The last batch whose decision was read.
  std::deque<Decided> decisions_;
  std::deque<trace::EntryId> parkings_;  // The entries that park, of those read and not played.
  VirtualTime horizon_;
};

}  // namespace tercet::protocol
