// What the replicas were given: the same batches at the same times, and every saved one once.
#include <algorithm>

#include "lab/audit/checks.h"

namespace tercet::audit {
namespace {

using namespace trace;

class DeliveryChecker {
 public:
  DeliveryChecker(const History& history, Tally& tally) : history_(history), tally_(tally) {
    for (const auto& [batch, known] : history.batches) {
      if (!known.saved) continue;
      claim_place(batch);
      for (const Batch::Decision& decision : known.decisions)
        last_decided_[decision.gateway_run] = batch;
    }
    for (const auto& [host, past] : history.hosts) {
      for (const ReplicaRun& run : past.runs) {
        for (const Delivered& delivery : run.deliveries) {
          deliveries_[delivery.batch.index].push_back({&host, &delivery});
        }
      }
    }
    for (const auto& [index, copies] : deliveries_) claim_place(copies.front().delivery->batch);
  }

  void check() {
    for (const auto& [index, copies] : deliveries_) {
      check_agreement(copies);
      check_against_gateway(*copies.front().delivery);
    }
    for (const auto& [host, past] : history_.hosts) {
      for (const ReplicaRun& run : past.runs) check_sequence(host, run);
    }
    tally_.unchecked(Promise::kSameDelivery, "a minority's last, before a change of gateway",
                     history_.doubtful_deliveries);
    tally_.unchecked(Promise::kExactlyOnce, "no replica was recording when it was delivered",
                     places_.size() - deliveries_.size());
  }

 private:
  struct Copy {
    const HostId* host;
    const Delivered* delivery;
  };

  void claim_place(EntryId batch) {
    const EntryId holder = places_.try_emplace(batch.index, batch).first->second;
    if (holder == batch) return;
    tally_.violated(Promise::kExactlyOnce, "{} was saved, but {} took its place", name_of(holder),
                    name_of(batch));
  }

  void check_agreement(const std::vector<Copy>& copies) {
    constexpr Promise kPromise = Promise::kSameDelivery;
    const auto& [host, first] = copies.front();
    for (const auto& [other_host, other] : copies) {
      if (other->batch != first->batch || other->inputs_checksum != first->inputs_checksum) {
        return tally_.violated(kPromise, "{} and {} delivered different inputs as {}", *host,
                               *other_host, name_of(first->batch));
      }
      if (other->time != first->time) {
        return tally_.violated(kPromise, "{} delivered {} at {} ms, and {} at {} ms", *host,
                               name_of(first->batch), milliseconds(first->time), *other_host,
                               milliseconds(other->time));
      }
    }
    if (copies.back().host != host || history_.quorum() == 1) return tally_.held(kPromise);
    tally_.unchecked(kPromise, "only one replica was recording");
  }

  // The next entry carries a decision, and saving a batch saves all that is before it. So no
  // later epoch can have parked it in the place of a saved batch either.
  bool was_saved(const Batch::Decision& decision, Index parked_in) const {
    return std::ranges::any_of(history_.batches, [&](const auto& each) {
      const auto& [id, batch] = each;
      return id.epoch == decision.epoch && batch.saved &&
             (batch.sealing_event > decision.event || id.index >= parked_in);
    });
  }

  // A gateway's last decisions may die with it, and the next may then decide otherwise, or
  // park the batch. But one that was made ahead is in the batch itself.
  bool surely_stood(const Batch::Decision& decision, const Delivered& delivery) const {
    if (delivery.time == Delivered::kParked && delivery.decided_in.epoch > decision.epoch)
      return decision.ahead || was_saved(decision, delivery.decided_in.index);
    const auto last = last_decided_.find(decision.gateway_run);
    return delivery.batch.epoch == history_.last_epoch || delivery.decided_in == delivery.batch ||
           (last != last_decided_.end() && last->second.index >= delivery.decided_in.index);
  }

  void check_against_gateway(const Delivered& delivery) {
    const auto found = history_.batches.find(delivery.batch);
    if (found == history_.batches.end()) return;
    const Batch& batch = found->second;
    if (batch.sealed && batch.sealed->inputs_checksum != delivery.inputs_checksum) {
      tally_.violated(Promise::kExactlyOnce, "{} was not delivered as it was sealed",
                      name_of(delivery.batch));
    }
    if (batch.decisions.empty()) return;
    if (std::ranges::count(batch.decisions, delivery.time, &Batch::Decision::time) > 0) return;
    if (!surely_stood(batch.decisions.back(), delivery)) {
      return tally_.unchecked(Promise::kMedian, "the gateway that decided it left no trace");
    }
    tally_.violated(Promise::kMedian, "{} was decided at {} ms, but delivered at {} ms",
                    name_of(delivery.batch), milliseconds(batch.decisions.back().time),
                    milliseconds(delivery.time));
  }

  void check_sequence(const HostId& host, const ReplicaRun& run) {
    constexpr Promise kPromise = Promise::kExactlyOnce;
    const Delivered* previous = nullptr;
    const Delivered* timed = nullptr;  // The last that was not parked.
    for (const Delivered& delivery : run.deliveries) {
      const Index index = delivery.batch.index;
      const Index from = previous ? previous->batch.index + 1 : run.from.value_or(index);
      const auto due = places_.lower_bound(from);
      if (previous && index < from) {
        tally_.violated(kPromise, "{} delivered {} after {}", host, name_of(delivery.batch),
                        name_of(previous->batch));
      } else if (due != places_.end() && due->first < index) {
        tally_.violated(kPromise, "{} skipped {}", host, name_of(due->second));
      } else if (timed && delivery.time < timed->time) {
        tally_.violated(Promise::kSameDelivery, "{} delivered {} before the time of {}", host,
                        name_of(delivery.batch), name_of(timed->batch));
      } else {
        tally_.held(kPromise);
      }
      previous = &delivery;
      if (delivery.time != Delivered::kParked) timed = &delivery;
    }
  }

  const History& history_;
  Tally& tally_;
  std::map<Index, EntryId> places_;         // Every batch known to be saved.
  std::map<size_t, EntryId> last_decided_;  // By gateway's run, of those that were saved.
  std::map<Index, std::vector<Copy>> deliveries_;
};

}  // namespace

void check_deliveries(const History& history, Tally& tally) {
  DeliveryChecker(history, tally).check();
}

}  // namespace tercet::audit
