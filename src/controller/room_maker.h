// Carries out the moves of placement/room.h, one plan and one move at a time.
#pragma once

#include <deque>

#include "controller/ledger.h"
#include "placement/room.h"

namespace tercet::controller {

class RoomMaker {
 public:
  RoomMaker(const cluster::Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  // True if replicas are moving, for this goal or for an earlier one: then try again shortly.
  bool work_towards(const placement::Goal& goal);
  void tick();

 private:
  bool is_movable(GuestId id) const;

  const cluster::Context& context_;
  Ledger& ledger_;
  std::deque<placement::Move> moves_;
  RealTime deadline_;
  uint64_t searches_ = 0;
};

}  // namespace tercet::controller
