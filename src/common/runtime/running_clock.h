// Real time, less the time for which this process did not run.
//
// A process that is frozen for 2.5 s finds every timeout of 2 s expired when it thaws, while the
// answers lie unread in its sockets, or the requests have yet to be written. A timeout on this
// clock has as long left after the freeze as it had before.
#pragma once

#include <memory>

#include "common/runtime/loop.h"

namespace tercet {

class RunningClock {
 public:
  // Stalls are noticed only while one exists, so an idle process is not woken.
  class User {
   public:
    explicit User(RunningClock& clock) : clock_(clock) {
      if (clock_.users_++ == 0 && clock_.beat_due_ == RealTime::max()) clock_.set_beat();
    }
    User(User&&) = delete;
    ~User() { --clock_.users_; }

   private:
    RunningClock& clock_;
  };

  explicit RunningClock(Loop& loop)
      : loop_(loop), beat_(loop.make_timer([this] {
          stalled();
          beat_due_ = RealTime::max();
          if (users_ > 0) set_beat();
        })) {}
  RunningClock(RunningClock&&) = delete;

  RealTime now() { return loop_.now() - stalled(); }

  // In all.
  Duration stalled() {
    if (const RealTime real = loop_.now(); real - kBeat > beat_due_) {
      stalled_ += real - beat_due_;
      beat_due_ = real;
    }
    return stalled_;
  }

 private:
  // A beat that is later than this again shows a stall.
  static constexpr Duration kBeat = 20ms;

  void set_beat() { beat_->set(beat_due_ = loop_.now() + kBeat); }

  Loop& loop_;
  const std::unique_ptr<Timer> beat_;
  RealTime beat_due_ = RealTime::max();
  Duration stalled_{};
  size_t users_ = 0;
};

}  // namespace tercet
