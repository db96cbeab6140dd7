#include "lab/audit/history.h"

#include <algorithm>
#include <span>

#include "common/base/overloaded.h"
#include "common/base/replication.h"
#include "common/model/seat_change.h"

namespace tercet::audit {
namespace {

using namespace trace;

void drop_last_delivery(ReplicaRun& run) {
  run.outputs.resize(run.deliveries.back().outputs_before);
  run.deliveries.pop_back();
}

bool has_quorum_of(const std::set<HostId>& hosts, const std::vector<HostId>& seats) {
  const size_t present =
      std::ranges::count_if(seats, [&](const HostId& seat) { return hosts.contains(seat); });
  // Two of four may share a zone, and so be no quorum.
  return present >= std::max(kQuorum, seats.size() - 1);
}

// Files the events of one trace.
class Clerk {
 public:
  Clerk(History& history, HostId node) : history_(history), node_(std::move(node)) {}

  void file(Moment when, Event event) {
    std::visit([&](const auto& which) { this->file_one(when, which); }, event);
  }

 private:
  void file_one(Moment when, const Proposed& proposed) {
    saw(proposed.batch.epoch);
    host().proposals[proposed.batch].try_emplace(proposed.time, when);
  }
  void file_one(Moment when, const Logged& logged) {
    host().logged.try_emplace(logged.batch, when);
  }
  void file_one(Moment when, const Offered& offered) {
    host().offers.insert({offered.synced, {offered.from, when}});
  }
  void file_one(Moment, const Delivered& delivered) {
    saw(delivered.decided_in.epoch);
    if (delivered.time == Delivered::kParked) history_.parked.insert(delivered.batch);
    run().deliveries.push_back({delivered, run().outputs.size()});
  }
  void file_one(Moment when, const Produced& produced) {
    run().outputs.push_back({produced, when.time});
    host().produced.try_emplace(output_copy(produced), when);
  }
  void file_one(Moment, const Restarted& restarted) {
    running_ = true;
    host().runs.push_back({.from = restarted.from});
  }
  void file_one(Moment, const Truncated& truncated) {
    for (ReplicaRun& past : host().runs) {
      while (!past.deliveries.empty() && past.deliveries.back().decided_in.index > truncated.last) {
        drop_last_delivery(past);
      }
    }
  }

  template <class GatewayEvent>
  void file_one(Moment when, const GatewayEvent& event) {
    if (!std::exchange(in_gateway_run_, true)) history_.gateway_runs.emplace_back();
    history_.gateway_runs.back().acts.push_back({when, event});
    Overloaded{
        [&](const ZoneMates& mates) { coming_mates_ = mates.of_seats; },
        [&](const Seated& seated) {
          saw(seated.epoch);
          zone_mates_ = std::exchange(coming_mates_, {});
          history_.timing = seated.timing;
          epoch_ = seated.epoch;
          seating_ = history_.seatings[epoch_].size();
          history_.seatings[epoch_].push_back(seated);
        },
        [&](const Sealed& sealed) {
          history_.batches[sealed.batch].sealed = sealed;
          history_.batches[sealed.batch].sealed_when = when;
          history_.batches[sealed.batch].sealing_event = history_.events;
        },
        [&](const Decided& decided) {
          Batch& batch = history_.batches[decided.batch];
          batch.decisions.push_back({decided.time, history_.gateway_runs.size() - 1, epoch_,
                                     seating_, history_.events, decided.ahead});
          batch.saved = batch.saved || shows_saved(decided);
        },
        [&](const Acknowledged& ack) { history_.batches[ack.batch].saved = true; },
        [&](const Saved& saved) { history_.batches[saved.batch].saved = true; },
        [](const auto&) {},
    }(event);
  }

  // Those who proposed have logged it. While a swap may happen, the next seats need two copies too.
  bool shows_saved(const Decided& decided) const {
    if (decided.ahead) return false;
    const auto seatings = history_.seatings.find(epoch_);
    if (seatings == history_.seatings.end()) return true;
    const std::vector<HostId>& next_seats = seatings->second.back().next_seats;
    std::set<HostId> proposers;
    for (const auto& proposal : decided.proposals) proposers.insert(proposal.host);
    if (!zone_mates_.empty() && proposers.size() > 1 &&
        count_mates_once({proposers.begin(), proposers.end()}, zone_mates_) == 1)
      return false;  // They count as one copy.
    return next_seats.empty() || has_quorum_of(proposers, next_seats);
  }

  void saw(Epoch epoch) { history_.last_epoch = std::max(history_.last_epoch, epoch); }
  HostHistory& host() { return host_ ? *host_ : *(host_ = &history_.hosts[node_]); }
  ReplicaRun& run() {
    if (!std::exchange(running_, true)) host().runs.emplace_back();
    return host().runs.back();
  }

  History& history_;
  HostId node_;
  HostHistory* host_ = nullptr;
  bool running_ = false;
  bool in_gateway_run_ = false;
  Epoch epoch_;
  size_t seating_ = 0;
  std::vector<HostId> zone_mates_, coming_mates_;
};

// Those that may have counted the entry with a delivery's decision: all from that decision on.
std::span<const Seated> seatings_for(const Delivered& delivery, const History& history) {
  const Epoch epoch = delivery.decided_in.epoch;
  const auto known = history.seatings.find(epoch);
  if (known == history.seatings.end()) return {};
  const auto batch = history.batches.find(delivery.batch);
  if (batch == history.batches.end()) return known->second;
  const std::vector<Batch::Decision>& decisions = batch->second.decisions;
  const auto made = std::ranges::find(decisions, epoch, &Batch::Decision::epoch);
  return std::span(known->second).subspan(made == decisions.end() ? 0 : made->seating);
}

// Whether what these hosts have logged must survive. Any two will do, unless the trace shows that
// they were never a quorum: one was a learner, or was about to lose its seat.
bool are_a_quorum(const std::set<HostId>& hosts, std::span<const Seated> seatings) {
  if (seatings.empty()) return hosts.size() >= kQuorum;
  return std::ranges::any_of(seatings, [&](const Seated& seated) {
    return has_quorum_of(hosts, seated.seats) &&
           (seated.next_seats.empty() || has_quorum_of(hosts, seated.next_seats));
  });
}

// A recovery reads two seats' logs, so it cannot miss what two of them have.
bool were_read_at_recovery(const std::set<HostId>& hosts, Epoch epoch, const History& history) {
  const auto next = history.seatings.find(Epoch{epoch.value + 1});
  return next != history.seatings.end() && has_quorum_of(hosts, next->second.front().seats);
}

// As far as the gateway's trace tells.
bool is_as_decided(const Delivered& delivery, const History& history) {
  const auto found = history.batches.find(delivery.batch);
  if (found == history.batches.end()) return true;
  const Batch& batch = found->second;
  const auto made =
      std::ranges::find(batch.decisions, delivery.decided_in.epoch, &Batch::Decision::epoch);
  return (!batch.sealed || batch.sealed->inputs_checksum == delivery.inputs_checksum) &&
         (made == batch.decisions.end() || made->time == delivery.time);
}

bool ends_in_order(const ReplicaRun& run) {
  const auto& all = run.deliveries;
  return all.size() < 2 || all[all.size() - 2].batch.index < all.back().batch.index;
}

// A replica may act on a decision that reached too few logs before its gateway died. If it never
// hears from the next gateway, it never records that this was void.
void set_aside_doubtful_tails(History& history) {
  if (history.quorum() == 1) return;
  // Two epochs may decide a batch alike, and those are two decisions.
  const auto decision_of = [](const Delivered& delivery) {
    return std::tuple(delivery.batch, delivery.time, delivery.decided_in);
  };
  std::map<std::tuple<EntryId, VirtualTime, EntryId>, std::set<HostId>> deliverers;
  for (const auto& [host, past] : history.hosts) {
    for (const ReplicaRun& run : past.runs) {
      for (const auto& delivery : run.deliveries) {
        if (delivery.decided_in.epoch == history.last_epoch) break;
        deliverers[decision_of(delivery)].insert(host);
      }
    }
  }
  const auto ends_in_doubt = [&](const ReplicaRun& run) {
    const Delivered& last = run.deliveries.back();
    if (last.decided_in.epoch >= history.last_epoch) return false;
    const std::set<HostId>& hosts = deliverers[decision_of(last)];
    // To be lost excuses no other fault.
    return !are_a_quorum(hosts, seatings_for(last, history)) &&
           !were_read_at_recovery(hosts, last.decided_in.epoch, history) &&
           is_as_decided(last, history) && ends_in_order(run);
  };
  for (auto& [host, past] : history.hosts) {
    for (ReplicaRun& run : past.runs) {
      while (!run.deliveries.empty() && ends_in_doubt(run)) {
        drop_last_delivery(run);
        ++history.doubtful_deliveries;
      }
    }
  }
}

}  // namespace

std::optional<Moment> History::sealed_when(EntryId batch) const {
  const auto found = batches.find(batch);
  if (found == batches.end() || !found->second.sealed) return std::nullopt;
  return found->second.sealed_when;
}

History gather_history(GuestId guest, const std::vector<const Trace*>& sources,
                       const Timeline& timeline) {
  History history;
  for (const Trace* trace : sources) {
    const Moment zero = timeline.zero_of(trace->source());
    Clerk clerk(history, HostId{trace->source().node});
    for (Stamped& stamped : trace->events_of(guest)) {
      clerk.file(zero + stamped.at, std::move(stamped.event));
      ++history.events;
    }
  }
  set_aside_doubtful_tails(history);
  return history;
}

}  // namespace tercet::audit
