// Says which replicas have kept their guest waiting for so long that another host should be tried,
// whatever their own hosts say. Each limit rests on the gateway's clock and on two seats' word.
#pragma once

#include <optional>
#include <utility>

#include "protocol/core/limits.h"
#include "protocol/core/quorum.h"
#include "protocol/meters/hold_up_meter.h"

namespace tercet::protocol {

class HoldUpWatch {
 public:
  // What is lost if the replica is honest, and its limit comes too soon.
  enum class Stake {
    kNothing,   // It is a seat, so a learner only races it. The first to be ready has the place.
    kItsBuild,  // It is a learner, or starts a fresh guest, and is given up for the next.
    // The same, but it is the first learner, and has no upgrade or long work to repeat. If it is
    // honest after all, the next has the full time.
    kALightBuild,
    kAReadyReplica,  // It is the first learner too, and was a standby that had caught up.
    kItsStandingBy,  // It is a standby, for which nobody waits yet.
  };
  struct Replica {
    Stake stake = Stake::kNothing;
    bool is_admitted = false;
    bool is_awaited = false;
    bool others_vote = false;
    bool has_short_work = false;  // By the word of two seats.
    int leniency = 1;             // See CatchUpMonitor.
  };

  // Two seats have needed this long for something that a new replica may have to repeat.
  void note_work(Duration took) { longest_work_ = std::max(longest_work_, took); }
  void note_program(uint64_t size) { program_size_ = std::max(program_size_, size); }
  // These seats have kept the recovery waiting, which has used up some of their time.
  void note_laggards(Slots seats, Duration patience_left) {
    laggards_ = seats;
    for_a_laggard_ = std::max(kLeastForALaggard, patience_left + kForALaggard);
  }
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
    note_absence(watched, replica, now);
    watched.meter.observe(replica.is_awaited, limit_for(slot, replica), now);
  }
  void forget(Slot slot) {
    watched_[slot] = {};
    laggards_.reset(slot);
  }

  const HoldUpMeter& operator[](Slot slot) const { return watched_[slot].meter; }
  // It has lost its place three times within minutes, while the other seats kept theirs. Each time
  // may be short, but costs the guest slips, so one host could spend the whole budget.
  bool keeps_relapsing(Slot slot, RealTime now) const {
    return watched_[slot].relapses_paid_at - now > kRelapsesBorne * kPerRelapse;
  }

 private:
  // Longer than a small guest's replica takes to start over, and a quarter of the longest pause.
  static constexpr Duration kForASeat = 500ms;
  // It leaves time for a learner, even if the last gateway was lost in silence.
  static constexpr Duration kForASeatOfANewGateway = 750ms;
  // Long work that the seats had begun under the last gateway spreads them out.
  static constexpr Duration kForASeatAtLongWork = 1250ms;
  // After the recovery's own patience, which ends a second into the failover.
  static constexpr Duration kForALaggard = 250ms;
  static constexpr Duration kLeastForALaggard = 50ms;
  // Enough to load a large module. The rest is what CatchUpMonitor allows the slowest host.
  static constexpr Duration kForABuild = 15s;
  static constexpr Duration kPerByte = 250ns;
  // It leaves time for the next learner within the longest pause.
  static constexpr Duration kForALightBuild = 1250ms;
  // The slowest pace to which a budget holds a transfer, and a twentieth of that of a translation.
  static constexpr Duration kPerByteOfALightBuild = 120ns;
  // A standby's module may wait behind others', and its snapshot is not hurried.
  static constexpr int kBuildsPerStandby = 4;
  static constexpr int kPerWork = 4;
  static constexpr Duration kPerRelapse = 2min;
  static constexpr int kRelapsesBorne = 2;

  struct Watched {
    Stake stake = Stake::kNothing;
    bool was_admitted = false;
    HoldUpMeter meter;
    std::optional<bool> is_away_alone;  // Empty unless it has lost its place.
    RealTime relapses_paid_at;
  };

  static void note_absence(Watched& watched, const Replica& replica, RealTime now) {
    if (!watched.was_admitted) return;
    if (!replica.is_admitted) {
      watched.is_away_alone = watched.is_away_alone.value_or(true) && replica.others_vote;
    } else if (std::exchange(watched.is_away_alone, std::nullopt).value_or(false)) {
      watched.relapses_paid_at = std::min(std::max(watched.relapses_paid_at, now) + kPerRelapse,
                                          now + (kRelapsesBorne + 1) * kPerRelapse);
    }
  }

  Duration limit_for(Slot slot, const Replica& replica) const {
    const Watched& watched = watched_[slot];
    if (watched.stake == Stake::kALightBuild) {
      const auto bytes = static_cast<int64_t>(bytes_ + program_size_);
      return kForALightBuild + bytes * kPerByteOfALightBuild + kPerWork * longest_work_;
    }
    // It may have been behind by the whole gap, and in the middle of loading an upgrade.
    if (watched.stake == Stake::kAReadyReplica) {
      const auto bytes = static_cast<int64_t>(program_size_);
      return kForALightBuild + kMaxGap + bytes * kPerByteOfALightBuild + kPerWork * longest_work_;
    }
    if (watched.stake != Stake::kNothing) {
      return (watched.stake == Stake::kItsStandingBy ? kBuildsPerStandby : replica.leniency) *
             (kForABuild + static_cast<int64_t>(bytes_) * kPerByte + kPerWork * longest_work_);
    }
    if (watched.was_admitted) return kForASeat;
    const Duration limit = replica.has_short_work ? kForASeatOfANewGateway : kForASeatAtLongWork;
    return std::max(laggards_[slot] ? std::min(limit, for_a_laggard_) : limit,
                    quorum_took_.value_or(0ns) / 2);
  }

  PerSlot<Watched> watched_;
  Slots laggards_;
  Duration for_a_laggard_{};
  std::optional<RealTime> began_;
  std::optional<Duration> quorum_took_;
  Duration longest_work_{};
  size_t bytes_ = 0;
  uint64_t program_size_ = 0;
};

}  // namespace tercet::protocol
