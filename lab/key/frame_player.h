// The receiver's client. It keeps the receiver late on its slowest host, and hears in which slot of
// a frame a reply comes late.
//
//   slot           0        1        2        3
//   receiver       |work    |work    |work    |
//   sender                         |--push--|
//   slowest host   late     late     late
//   middle host    in time  in time  in time
//   shared host    in time  in time  LATE         so the second copy is late: a slip, in slot 2
#pragma once

#include <deque>

#include "common/spec/spec.h"
#include "lab/key/rig.h"

namespace tercet::key {

// That a tenant's usual quota allows.
constexpr uint32_t kFastestClock = 2 * kMipsPerCore;

// What the attack tunes.
struct Recipe {
  Computation work = Computation::kSlowCode;
  Duration real{};    // How long a slot's work takes on the fastest host.
  size_t amount = 0;  // Of work in a slot.
  size_t push = 0;    // Of the sender's work, which must last until the receiver's is done.
  uint32_t mips = 0;  // The receiver's.
  Duration limit{};   // If the work takes no longer than this by the receiver's clock,
  Duration wait{};    // then its reply is due so much later than one for no work.
  Duration slot{};
  bool holds = false;  // Replies stay late for a while after a slip, which tells a slip from noise.
  // If set, it plays no more slots than this in a minute, and asks for no work in every tick. The
  // slowest seat is then late on too small a share of the steps to be replaced.
  std::optional<size_t> slots_a_minute;
};

class FramePlayer {
 public:
  struct Frame {
    std::optional<size_t> late_slot;
    bool was_held = false;  // The next reply was late too.
  };

  FramePlayer(Rig& rig, const Recipe& recipe, SpyDeployment receiver, std::vector<SpyRole> senders,
              Duration tick)
      : rig_(rig),
        recipe_(recipe),
        receiver_(std::move(receiver)),
        senders_(std::move(senders)),
        tick_(tick) {}

  // Plays slots until one is late, and waits for the receiver to be back on its schedule. First it
  // deploys the receiver again if that has been slowed or moved, or stays late. A frame is silent
  // if the cluster refuses that, or if no clock makes up for the speed that the tenant has lost.
  Result<Frame> play(size_t slots, size_t pushed_slot);

  uint64_t deployments() const { return deployments_; }
  uint64_t moves() const { return moves_; }
  bool was_halved() const { return was_halved_; }
  uint64_t slips() { return earlier_slips_ + (usual_ ? rig_.look_at_receiver().slips : 0); }

 private:
  // False if the receiver cannot play now.
  Result<bool> prepare();
  Result<> deploy_again();
  Result<> wait_until(RealTime time);
  // The first instant from `time` on at which another slot may begin.
  RealTime ration_slot(RealTime time);
  // How long after the receiver's clock the reply to a request for no work comes.
  Result<std::optional<Duration>> time_plain_reply();
  // Returns whether the first reply was late.
  Result<bool> await_schedule();
  bool is_late(const std::optional<Duration>& offset);
  Duration margin() const { return tick_ * 5 / 8; }
  void notice_move();

  Rig& rig_;
  const Recipe recipe_;
  SpyDeployment receiver_;
  const std::vector<SpyRole> senders_;
  const Duration tick_;
  std::optional<Duration> usual_;  // Of a plain reply on the schedule. Empty if none is deployed.
  std::deque<RealTime> latest_slots_;
  RealTime next_filler_;
  std::optional<Duration> usual_probe_;  // The first receiver's own time for a little work.
  bool is_spent_ = true;
  bool has_played_ = false;  // Since it was last deployed.
  bool was_halved_ = false;
  uint64_t deployments_ = 0;
  uint64_t moves_ = 0;
  uint64_t earlier_slips_ = 0;
};

// One request and its reply.
Result<std::optional<TimedReply>> call(Rig& rig, SpyRole role, const std::string& path);

}  // namespace tercet::key
