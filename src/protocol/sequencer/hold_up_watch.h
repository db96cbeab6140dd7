// Says which replicas have kept their guest waiting for so long that another host should be tried,
// whatever their own hosts say. Each limit rests on the gateway's clock and on two seats' word.
#pragma once

#include <optional>

#include "protocol/core/quorum.h"
#include "protocol/sequencer/hold_up_meter.h"

namespace tercet::protocol {

class HoldUpWatch {
 public:
  // What is lost if the replica is honest, and its limit comes too soon.
  enum class Stake {
    kNothing,   // It is a seat, so a learner only races it. The first to be ready has the place.
    kItsBuild,  // It is a learner, or starts a fresh guest, and is given up for the next.
  };
  struct Replica {
    Stake stake = Stake::kNothing;
    bool is_admitted = false;
    bool is_awaited = false;
    int leniency = 1;  // See CatchUpMonitor.
  };

  // Two seats have needed this long for something that a new replica may have to repeat.
  void note_work(Duration took) { longest_work_ = std::max(longest_work_, took); }
  // `bytes` are those of the snapshot and the log. `has_quorum` says that two seats are admitted.
  void observe_guest(size_t bytes, bool has_quorum, RealTime now) {
    bytes_ = bytes;
    began_ = began_.value_or(now);
    if (has_quorum && !quorum_took_) note_work(quorum_took_.emplace(now - *began_));
  }
  void observe(Slot slot, const Replica& replica, RealTime now) {
    Watched& watched = watched_[slot];
    if (watched.stake != replica.stake || (replica.is_admitted && !watched.was_admitted)) {
      watched = {.stake = replica.stake, .was_admitted = replica.is_admitted};
    }
    watched.meter.observe(replica.is_awaited, limit_for(watched, replica.leniency), now);
  }
  void forget(Slot slot) { watched_[slot] = {}; }

  const HoldUpMeter& operator[](Slot slot) const { return watched_[slot].meter; }

 private:
  // Longer than a small guest's replica takes to start over, and a quarter of the longest pause.
  static constexpr Duration kForASeat = 500ms;
  // A new gateway does not know what long work the seats had begun, which spreads them out.
  static constexpr Duration kForASeatOfANewGateway = 1250ms;
  // Enough to load a large module. The rest is what CatchUpMonitor allows the slowest host.
  static constexpr Duration kForABuild = 15s;
  static constexpr Duration kPerByte = 250ns;
  static constexpr int kPerWork = 4;

  struct Watched {
    Stake stake = Stake::kNothing;
    bool was_admitted = false;
    HoldUpMeter meter;
  };

  Duration limit_for(const Watched& watched, int leniency) const {
    if (watched.stake == Stake::kItsBuild) {
      return leniency *
             (kForABuild + static_cast<int64_t>(bytes_) * kPerByte + kPerWork * longest_work_);
    }
    if (watched.was_admitted) return kForASeat;
    return std::max(kForASeatOfANewGateway, quorum_took_.value_or(0ns) / 2);
  }

  PerSlot<Watched> watched_;
  std::optional<RealTime> began_;
  std::optional<Duration> quorum_took_;
  Duration longest_work_{};
  size_t bytes_ = 0;
};

}  // namespace tercet::protocol
