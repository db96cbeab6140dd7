// How much of a guest's virtual time is *settled*: two replicas have sent all that it made before.
//
// A replica that is at work says how far it has come. One that has finished says nothing more, and
// an idle guest is sent no entries. Its frontier is then the next thing that could make it run: its
// own timer, or a batch that two replicas have yet to be given.
#pragma once

#include <deque>
#include <optional>

#include "protocol/core/entry.h"

namespace tercet::protocol {

class Frontier {
 public:
  explicit Frontier(Duration tick) : tick_(tick) {}

  // Each entry of the log in order. Returns the end of the time that it makes the guest skip, if
  // the guest was not frozen before.
  std::optional<VirtualTime> note(const Entry& entry);
  // Two replicas have sent all up to this entry's horizon, where the guest had these plans.
  void on_executed(Index executed, std::optional<VirtualTime> next_activity);
  // Two have sent all before this time, though they may be in the middle of an entry.
  void on_reached(VirtualTime time) { reached_ = std::max(reached_, time); }

  // VirtualTime::max() if nothing more is expected.
  VirtualTime settled() const;
  // The anchor of the oldest batch that has been neither decided nor parked.
  std::optional<VirtualTime> first_undecided() const;
  // The last entry that a replica needs in order to deliver the unsettled batches from before
  // `due`, or zero. For a batch that is undecided, that is the batch itself.
  Index last_needed_for(VirtualTime due) const;
  // Whether the last entry parked.
  bool has_parked() const { return has_parked_; }
  // Whether the last entry gave the guest no time.
  bool is_frozen() const { return is_frozen_; }
  // The first instant from this one on that the guest is given. It knows only of frozen spans that
  // are not yet settled.
  VirtualTime next_run_from(VirtualTime time) const;
  bool runs_between(VirtualTime from, VirtualTime to) const { return next_run_from(from) < to; }

 private:
  struct Undelivered {
    Index batch = 0;
    VirtualTime anchor;
    std::optional<Index> decided_in;  // Or parked.
  };
  // The guest's clock jumps from one end to the other.
  struct FrozenSpan {
    Index entry = 0;
    VirtualTime from;
    VirtualTime to;
  };

  const Duration tick_;
  std::deque<Undelivered> undelivered_;
  std::deque<FrozenSpan> frozen_;
  Index executed_ = 0;
  VirtualTime next_activity_;
  VirtualTime reached_;
  // Of the last entry.
  VirtualTime horizon_;
  bool is_frozen_ = false;
  bool has_parked_ = false;
};

}  // namespace tercet::protocol
