// What a gateway did with each batch: acknowledged it once saved, and decided it at the median.
#include <algorithm>

#include "common/base/overloaded.h"
#include "common/base/replication.h"
#include "lab/audit/checks.h"

namespace tercet::audit {
namespace {

using namespace trace;

constexpr const char* kNoSeats = "the event that named the seats is lost";
constexpr const char* kNotRecording = "a host was not recording";

// The median of three, if these proposals are enough to know it. Of four, the earliest count.
std::optional<VirtualTime> median_of(std::vector<HeardProposal> heard, TimingRule rule) {
  std::ranges::sort(heard, {}, &HeardProposal::time);
  if (rule == TimingRule::kNone) {
    return heard.size() == 1 ? std::optional(heard[0].time) : std::nullopt;
  }
  static_assert(kSeats == 3, "only of three is the second earliest the median");
  const bool equal_pair = heard.size() == kQuorum && heard[0].time == heard[1].time;
  if (heard.size() >= kSeats || (equal_pair && rule == TimingRule::kAnchored)) return heard[1].time;
  return std::nullopt;
}

class DecisionChecker {
 public:
  DecisionChecker(const History& history, const Timeline& timeline, const AuditOptions& options,
                  Tally& tally)
      : history_(history), timeline_(timeline), options_(options), tally_(tally) {}

  void check(const GatewayRun& gateway_run) {
    for (const auto& [when, event] : gateway_run.acts) {
      now_ = when;
      std::visit(Overloaded{
                     [&](const Seated& seated) {
                       seatings_.push_back({now_.time, &seated});
                     },
                     [&](const Voting& voting) { voting_[voting.host] = voting.voting; },
                     [&](const Acknowledged& acknowledged) { check_saved(acknowledged.batch); },
                     [&](const Saved& saved) { check_saved(saved.batch); },
                     [&](const Decided& decided) {
                       check_median(decided);
                       check_pause(decided.batch);
                       check_pauses_of_parked(decided.batch);
                     },
                     [](const auto&) {},
                 },
                 event);
    }
  }

 private:
  struct Seating {
    WallTime since;
    const Seated* seated;
  };

  // Whether `host` had logged `batch` by now, with `proposal` if one is given.
  bool logged(const HostId& host, EntryId batch, std::optional<VirtualTime> proposal) const {
    const auto past = history_.hosts.find(host);
    if (past == history_.hosts.end()) return false;
    const auto kept = past->second.logged.find(batch);
    if (!proposal && kept != past->second.logged.end() &&
        !timeline_.surely_before(now_, kept->second)) {
      return true;
    }
    const auto made = past->second.proposals.find(batch);
    if (made == past->second.proposals.end()) return false;
    return std::ranges::any_of(made->second, [&](const auto& one) {
      return one.first == proposal.value_or(one.first) &&
             !timeline_.surely_before(now_, one.second);
    });
  }

  // The last batch of the same epoch that is over `grace` older than this one. A seat's offer has
  // lapsed unless it has synced that.
  std::optional<EntryId> last_beyond_grace(const Decided& decided, Duration grace) const {
    const auto& batches = history_.batches;
    for (auto at = std::reverse_iterator(batches.lower_bound(decided.batch)); at != batches.rend();
         ++at) {
      const auto& [id, batch] = *at;
      if (id.epoch != decided.batch.epoch || !batch.sealed) continue;
      if (batch.sealed->anchor + grace < decided.anchor) return id;
    }
    return std::nullopt;
  }

  // Whether `host` had by now offered to take this batch at its anchor, having synced `since`.
  bool offered(const HostId& host, const Decided& decided, EntryId since) const {
    const auto past = history_.hosts.find(host);
    if (past == history_.hosts.end()) return false;
    const auto& offers = past->second.offers;
    return std::any_of(
        offers.lower_bound(since), offers.lower_bound(decided.batch), [&](const auto& each) {
          const auto& [synced, offer] = each;
          return synced.epoch == decided.batch.epoch && offer.from <= decided.anchor &&
                 !timeline_.surely_before(now_, offer.when);
        });
  }

  bool observed_since_sealing(const HostId& host, EntryId batch) const {
    const auto sealed = history_.sealed_when(batch);
    return sealed && timeline_.observed(host, *sealed, now_);
  }

  std::set<HostId> seats_since(std::optional<Moment> since) const {
    std::set<HostId> seats;
    for (auto seating = seatings_.rbegin(); seating != seatings_.rend(); ++seating) {
      seats.insert(seating->seated->seats.begin(), seating->seated->seats.end());
      if (since && seating->since <= since->time) break;
    }
    return seats;
  }

  void check_saved(EntryId batch) {
    constexpr Promise kPromise = Promise::kSavedBeforeAcknowledged;
    size_t logs = 0;
    for (const auto& [host, past] : history_.hosts) logs += logged(host, batch, std::nullopt);
    if (logs >= history_.quorum()) return tally_.held(kPromise);
    if (seatings_.empty()) return tally_.unchecked(kPromise, kNoSeats);

    size_t unknown = 0;
    for (const HostId& seat : seats_since(history_.sealed_when(batch))) {
      unknown += !logged(seat, batch, std::nullopt) && !observed_since_sealing(seat, batch);
    }
    if (logs + unknown >= history_.quorum()) return tally_.unchecked(kPromise, kNotRecording);
    tally_.violated(kPromise, "{} was acknowledged on {} logs", name_of(batch), logs);
  }

  // Two late seats of four can decide one batch, and the other two the next. That is then delivered
  // at the same time, and not before it.
  bool follows_a_later_median(const Decided& decided) const {
    const auto& batches = history_.batches;
    return std::any_of(std::reverse_iterator(batches.lower_bound(decided.batch)), batches.rend(),
                       [&](const auto& each) {
                         return each.first.index < decided.batch.index &&
                                std::ranges::count(each.second.decisions, decided.time,
                                                   &Batch::Decision::time) > 0;
                       });
  }

  // What is wrong with a decision on the gateway's own evidence, if anything.
  std::optional<std::string> fault_of(const Decided& decided, const Seated& seated) {
    std::set<HostId> proposers;
    for (const HeardProposal& heard : decided.proposals) {
      if (std::ranges::count(seated.seats, heard.host) == 0) {
        return fmt::format("counts {}, which has no seat", heard.host);
      }
      if (!proposers.insert(heard.host).second) return fmt::format("counts {} twice", heard.host);
    }
    size_t voters = seated.seats.size();
    for (const HostId& seat : seated.seats) {
      if (!voting_[seat] && --voters < kSeats)
        return fmt::format("was decided while {} was down", seat);
    }
    const auto median = median_of(decided.proposals, seated.timing.rule);
    if (!median) return fmt::format("was decided on {} proposals", decided.proposals.size());
    if (*median == decided.time || (*median < decided.time && follows_a_later_median(decided)))
      return std::nullopt;
    return fmt::format("was decided at {} ms, but the median is {} ms", milliseconds(decided.time),
                       milliseconds(*median));
  }

  void check_median(const Decided& decided) {
    constexpr Promise kPromise = Promise::kMedian;
    if (seatings_.empty()) return tally_.unchecked(kPromise, kNoSeats);
    const Seated& seated = *seatings_.back().seated;
    if (seated.timing.rule == TimingRule::kAnchored && decided.time > decided.anchor) {
      ++tally_.report().late_medians;
    }
    if (const auto fault = fault_of(decided, seated)) {
      return tally_.violated(kPromise, "{} {}", name_of(decided.batch), *fault);
    }
    bool confirmed = true;
    // Whatever a host had to say about this batch, it said after that one was sealed.
    const EntryId since = decided.ahead
                              ? last_beyond_grace(decided, seated.timing.grace).value_or(EntryId{})
                              : decided.batch;
    for (const auto& [host, time] : decided.proposals) {
      if (decided.ahead ? time == decided.anchor && offered(host, decided, since)
                        : logged(host, decided.batch, time)) {
        continue;
      }
      if (observed_since_sealing(host, since)) {
        return tally_.violated(kPromise, "{} counts a proposal of {} ms that {} had not {}",
                               name_of(decided.batch), milliseconds(time), host,
                               decided.ahead ? "offered" : "logged");
      }
      confirmed = false;
    }
    if (!confirmed) return tally_.unchecked(kPromise, "a host that proposed was not recording");
    tally_.held(kPromise);
  }

  void check_pause(EntryId batch) {
    constexpr Promise kPromise = Promise::kBoundedPause;
    const auto sealed = history_.sealed_when(batch);
    if (!sealed) return tally_.unchecked(kPromise, "the batch's sealing is not in the trace");
    const Duration pause = now_.time - sealed->time;
    tally_.report().longest_pause = std::max(tally_.report().longest_pause, pause);
    if (pause <= options_.max_pause.value_or(2s)) return tally_.held(kPromise);
    if (!options_.max_pause) {
      return tally_.unchecked(kPromise, "over 2 s, which is allowed only if no host was free");
    }
    tally_.violated(kPromise, "{} waited {:.0f} ms", name_of(batch), to_milliseconds(pause));
  }

  // Those that this batch recalls.
  void check_pauses_of_parked(EntryId recall) {
    const auto& batches = history_.batches;
    for (auto at = std::reverse_iterator(batches.lower_bound(recall)); at != batches.rend(); ++at) {
      const auto& [id, batch] = *at;
      if (!batch.saved && batch.decisions.empty()) continue;
      if (!batch.decisions.empty() || !history_.parked.contains(id)) return;
      check_pause(id);
    }
  }

  const History& history_;
  const Timeline& timeline_;
  const AuditOptions& options_;
  Tally& tally_;
  Moment now_;
  std::vector<Seating> seatings_;
  std::map<HostId, bool> voting_;
};

}  // namespace

void check_decisions(const History& history, const Timeline& timeline, const AuditOptions& options,
                     Tally& tally) {
  for (const GatewayRun& gateway_run : history.gateway_runs) {
    DecisionChecker(history, timeline, options, tally).check(gateway_run);
  }
}

}  // namespace tercet::audit
