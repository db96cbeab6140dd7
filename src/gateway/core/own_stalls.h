// Notices when the gateway's own machine stalls again and again, as it does while a hypervisor
// takes its CPU. The hosts' machines are then likely to stall too: see protocol::StallCover.
//
// A timer beats on a fixed grid, and a beat that comes late shows a stall. Several stalls close
// together begin a *spell*, which lasts until there has been none for a while.
//
// Invariant: no host decides whether a stall is noticed. The gateway's other timers are set or not
// by the hosts' pace, so none of those would do. This one runs whenever clients have lately called.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "common/runtime/loop.h"

namespace tercet::gateway {

class OwnStalls {
 public:
  struct Spell {
    Duration longest_stall{};
    RealTime until = RealTime::min();  // Unless another stall comes.
  };

  // `on_stall` is called for each stall of a spell.
  OwnStalls(Loop& loop, std::function<void(const Spell&)> on_stall);

  void note_request() {
    has_had_a_request_ = true;
    if (!next_beat_) set_beat();
  }

 private:
  void set_beat();
  void on_beat();
  void note_stall(Duration length, RealTime now);

  Loop& loop_;
  const std::function<void(const Spell&)> on_stall_;
  const std::unique_ptr<Timer> timer_;
  std::optional<RealTime> next_beat_;
  bool has_had_a_request_ = false;  // Since the last beat.
  RealTime watches_until_;
  std::deque<std::pair<RealTime, Duration>> recent_stalls_;  // When each ended, and its length.
  Spell spell_;
};

}  // namespace tercet::gateway
