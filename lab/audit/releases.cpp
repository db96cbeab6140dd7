// What a gateway let out: only what two replicas produced alike, and at the right time.
#include <algorithm>

#include "common/base/overloaded.h"
#include "common/model/seat_change.h"
#include "lab/audit/checks.h"

namespace tercet::audit {
namespace {

using namespace trace;

class ReleaseChecker {
 public:
  ReleaseChecker(const History& history, const Timeline& timeline, int64_t drift, Tally& tally)
      : history_(history), timeline_(timeline), drift_(drift), tally_(tally) {}

  void check(const GatewayRun& gateway_run) {
    for (const auto& [when, event] : gateway_run.acts) {
      now_ = when;
      std::visit(Overloaded{
                     [&](const Sealed& sealed) { note(sealed); },
                     [&](const Seated& seated) { note(seated); },
                     [&](const Diverged& diverged) {
                       withdraw([&](const HostId& host) { return host == diverged.host; });
                     },
                     [&](const CopyArrived& arrived) { note(arrived); },
                     [&](const ZoneMates& mates) { coming_mates_ = mates; },
                     [&](const HeldForArchive& held) {
                       ballots_[output_copy(held.output)].awaits_archive = true;
                     },
                     [&](const Released& released) { check_release(released.output); },
                     [](const auto&) {},
                 },
                 event);
    }
  }

 private:
  struct Ballot {
    std::vector<const HostId*> hosts;
    std::optional<WallTime> carried;  // When the copy that made a majority arrived,
    uint64_t seals_by_then = 0;       // and how many batches had been sealed.
    bool awaits_archive = false;
  };

  void note(const Sealed& sealed) {
    if (!history_.timing) return;
    if (!first_anchor_) first_anchor_ = sealed.anchor;
    if (sealed.batch.epoch != epoch_) virtual_zero_ = WallTime::max();
    epoch_ = sealed.batch.epoch;
    const VirtualTime tick = sealed.anchor - history_.timing->delay;
    virtual_zero_ =
        std::min(virtual_zero_, now_.time - sealed.after_tick - tick.time_since_epoch());
    sealed_when_[sealed.batch.index] = now_;
    last_sealed_ = now_.time;
    ++seals_;
    note_deadline(sealed.deadline, sealed.anchor);
  }

  void note_deadline(Duration deadline, VirtualTime at) {
    if (deadline == deadline_) return;
    earlier_deadline_ = std::exchange(deadline_, deadline);
    deadline_changed_ = at;
  }

  void note(const CopyArrived& arrived) {
    Ballot& ballot = ballots_[output_copy(arrived.copy)];
    const auto same = [&](const HostId* host) { return *host == arrived.host; };
    if (std::ranges::any_of(ballot.hosts, same)) return;
    ballot.hosts.push_back(&arrived.host);
    count(ballot);
  }

  void note(const Seated& seated) {
    mates_ = std::exchange(coming_mates_, {});
    const bool new_epoch = seated_ && seated_->epoch != seated.epoch;
    seated_ = &seated;
    if (new_epoch) {
      ballots_.clear();
      seals_ = 0;  // Each epoch has a clock of its own, to be learnt again.
    }
    withdraw([&](const HostId& host) {
      return std::ranges::count(seated.seats, host) == 0 && host != seated.learner;
    });
    for (auto& [copy, ballot] : ballots_) count(ballot);
  }

  template <class Predicate>
  void withdraw(Predicate no_longer_counts) {
    for (auto& [copy, ballot] : ballots_) {
      if (ballot.carried) continue;
      std::erase_if(ballot.hosts, [&](const HostId* host) { return no_longer_counts(*host); });
    }
  }

  // The second copy is the second from the seats, and during a swap from the next seats too.
  void count(Ballot& ballot) {
    const auto enough_of = [&](const std::vector<HostId>& seats, const std::vector<HostId>& mates) {
      std::vector<HostId> givers;
      for (const HostId* host : ballot.hosts) {
        if (seats.empty() || std::ranges::count(seats, *host) > 0) givers.push_back(*host);
      }
      return count_mates_once(givers, mates) >= history_.quorum();
    };
    const bool enough = seated_ ? enough_of(seated_->seats, mates_.of_seats) &&
                                      enough_of(seated_->next_seats, mates_.of_next_seats)
                                : enough_of({}, {});
    if (ballot.carried || !enough) return;
    ballot.carried = now_.time;
    ballot.seals_by_then = seals_;
  }

  void check_release(const Produced& output) {
    const Ballot ballot = std::move(ballots_[output_copy(output)]);
    ballots_.erase(output_copy(output));
    if (ballot.carried) {
      check_copies(output, ballot);
      check_time(output, ballot);
    } else if (sealing_of(output) || (first_anchor_ && output.at >= *first_anchor_)) {
      tally_.violated(Promise::kTwoCopies, "{} left on {} copies", name_of(output),
                      ballot.hosts.size());
    } else {
      tally_.unchecked(Promise::kTwoCopies, "a copy may have come before recording began");
    }
  }

  std::optional<Moment> sealing_of(const Produced& output) const {
    if (output.kind != OutputKind::kReply) return std::nullopt;
    const auto found = sealed_when_.find(batch_of(output.id));
    return found == sealed_when_.end() ? std::nullopt : std::optional(found->second);
  }

  bool produced(const HostId& host, const Produced& output) const {
    const auto past = history_.hosts.find(host);
    if (past == history_.hosts.end()) return false;
    const auto found = past->second.produced.find(output_copy(output));
    return found != past->second.produced.end() && !timeline_.surely_before(now_, found->second);
  }

  void check_copies(const Produced& output, const Ballot& ballot) {
    constexpr Promise kPromise = Promise::kTwoCopies;
    size_t confirmed = 0;
    for (const HostId* host : ballot.hosts) {
      if (produced(*host, output)) {
        ++confirmed;
      } else if (const auto sealed = sealing_of(output);
                 sealed && timeline_.observed(*host, *sealed, now_)) {
        return tally_.violated(kPromise, "{} left on a copy that {} had not produced",
                               name_of(output), *host);
      }
    }
    if (confirmed >= history_.quorum()) return tally_.held(kPromise);
    tally_.unchecked(kPromise, "a host that sent a copy was not recording");
  }

  void check_time(const Produced& output, const Ballot& ballot) {
    constexpr Promise kPromise = Promise::kReleaseTime;
    if (!first_anchor_) return tally_.unchecked(kPromise, "the gateway's clock is not known yet");
    const Timing& timing = *history_.timing;
    const Duration tolerance = std::min<Duration>(timing.tick, 2ms);
    if (timing.is_scheduled()) {
      // Sealing is stamped a little after it begins, which makes `due` a little late.
      if (seals_ < kSealsToLearnClock) return tally_.unchecked(kPromise, "too few batches yet");
      const Duration head = timing.tick / 4;
      const VirtualTime step = round_up(output.at + 1ns - head, timing.tick);
      const Duration gained = (now_.time - last_sealed_) / 1'000'000 * drift_;
      const WallTime due = virtual_zero_ - gained + step.time_since_epoch() + deadline_of(step);
      if (now_.time + tolerance >= due) return tally_.held(kPromise);
      return tally_.violated(kPromise, "{} left {:.1f} ms before its schedule", name_of(output),
                             to_milliseconds(due - now_.time));
    }
    if (ballot.awaits_archive) return tally_.unchecked(kPromise, "it waited for the archive");
    // A gateway may lose the CPU at any point, so a wait shows only if it ticked on meanwhile.
    const Duration waited = now_.time - *ballot.carried;
    if (seals_ == ballot.seals_by_then || waited < tolerance) return tally_.held(kPromise);
    tally_.violated(kPromise, "{} was kept {:.1f} ms after its second copy", name_of(output),
                    to_milliseconds(waited));
  }

  // A step from before a change may have been judged by either deadline.
  Duration deadline_of(VirtualTime step) const {
    return step > deadline_changed_ ? deadline_ : std::min(earlier_deadline_, deadline_);
  }

  static constexpr uint64_t kSealsToLearnClock = 20;

  Duration deadline_{};
  Duration earlier_deadline_{};
  VirtualTime deadline_changed_;
  const History& history_;
  const Timeline& timeline_;
  const int64_t drift_;
  Tally& tally_;
  Moment now_;
  ZoneMates mates_, coming_mates_;
  const Seated* seated_ = nullptr;
  Epoch epoch_;
  uint64_t seals_ = 0;
  WallTime last_sealed_;
  std::optional<VirtualTime> first_anchor_;
  WallTime virtual_zero_ = WallTime::max();
  absl::flat_hash_map<Index, Moment> sealed_when_;
  absl::flat_hash_map<OutputCopy, Ballot> ballots_;
};

}  // namespace

void check_releases(const History& history, const Timeline& timeline, const AuditOptions& options,
                    Tally& tally) {
  for (const GatewayRun& gateway_run : history.gateway_runs)
    ReleaseChecker(history, timeline, options.drift, tally).check(gateway_run);
}

}  // namespace tercet::audit
