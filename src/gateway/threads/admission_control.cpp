#include "gateway/threads/admission_control.h"

#include "gateway/requests/answer.h"

namespace tercet::gateway {
namespace {

// A queue stands if its wait is over kLongWait for kPatience, and has hardly shrunk by then. The
// queue that a stall leaves behind does shrink, and so refuses nothing.
constexpr Duration kLongWait = 50ms;
constexpr Duration kPatience = 150ms;
// Refusals shorten the queue, so it counts as standing for this long after the last.
constexpr Duration kMemory = 2s;
// Refusals have failed to keep the wait under this, which is well under a client's patience.
constexpr Duration kSaturated = 400ms;

// In requests taken: what a refusal costs, what one costs that shares another's read and write, and
// how much may be spent in advance.
constexpr int64_t kPriceOfRefusal = 3;
constexpr int64_t kPriceOfSharedRefusal = 1;
constexpr int64_t kMostSpent = 3000;

// About what a request costs after it has been read. Uncounted, it would give a guest with many
// requests on each connection more than its share. It is not measured, since that would bring in
// the hosts.
constexpr Duration kCostOfReply = 5us;
// Each connection that is turned away comes back. So new connections as a whole are charged this
// many times its cost, which keeps the rest of them in the kernel while there is other work.
constexpr Duration kPriceOfTurningAway = 800us;
constexpr Duration kCrowdMemory = 200ms;

}  // namespace

void AdmissionControl::Backlog::observe(Duration wait, RealTime now) {
  if (wait <= kLongWait) return first_seen.reset();
  forget_at = now + kMemory;
  if (first_seen && now - first_seen->first < kPatience) return;
  if (first_seen && wait >= first_seen->second - (now - first_seen->first) / 8) {
    stands_until = forget_at;
  }
  first_seen = {now, wait};
}

bool AdmissionControl::Backlog::spares(RealTime now) {
  if (spared.take(now)) return true;
  busy_until = now + kMemory;
  return false;
}

// HTTP/1 answers in order. So whatever is pipelined behind a late refusal could only be answered
// late too, and shares the refusal.
bool AdmissionControl::Backlog::refuses(const Arrival& arrival, Duration wait, bool is_spared,
                                        RealTime now) {
  const auto rest = resting.find(arrival.connection);
  if (rest != resting.end() && now < rest->second) {
    spent += kPriceOfSharedRefusal;
    return true;
  }
  const RealTime since = std::min(arrival.time, now - wait);
  if (is_spared || !stands(now) || now - since <= kLongestWait || spent >= kMostSpent) {
    spent = std::max<int64_t>(spent - 1, 0);
    return false;
  }
  spent += kPriceOfRefusal;
  stands_until = forget_at = now + kMemory;
  resting[arrival.connection] = since + kRest;
  return true;
}

AdmissionControl::Choice AdmissionControl::choose(GuestId guest, const Caller& caller,
                                                  RealTime now) {
  const net::Party party = net::party_of(guest);
  const Duration wait = queue_.wait_of(party, now);
  const Arrival& arrival = caller.arrival;
  Backlog* backlog = wait > kLongWait || backlogs_.contains(guest) ? &backlogs_[guest] : nullptr;
  if (backlog) backlog->observe(wait, now);
  const bool is_spared = !backlog || backlog->spares(now);

  const bool has_gone = caller.has_ended && arrival.time < now - kGivenUp;
  const bool is_flooded = wait > kLongWait || (backlog && backlog->stands(now));
  // On a thread with almost no CPU a quiet guest waits as long, but is no flood for that.
  const bool is_saturated = backlog && wait > kSaturated && now < backlog->busy_until;
  if (arrival.opens_connection &&
      (has_gone || caller.port_is_nearly_full ? is_flooded : is_saturated)) {
    queue_.surcharge(net::Party::kUnidentified, kPriceOfTurningAway);
    turned_away_at_ = now;
    return Choice::kRefuseAndClose;
  }
  if (has_gone) return Choice::kRefuseAndClose;
  if (backlog && backlog->refuses(arrival, wait, is_spared, now)) return Choice::kRefuseLate;
  queue_.surcharge(party, kCostOfReply);
  return Choice::kTake;
}

RealTime AdmissionControl::rest_ends(GuestId guest, uint64_t connection) const {
  return backlogs_.at(guest).resting.at(connection);
}

bool AdmissionControl::is_crowded(RealTime now) const {
  return turned_away_at_ + kCrowdMemory > now;
}

void AdmissionControl::tidy(RealTime now) {
  absl::erase_if(backlogs_, [now](const auto& each) { return each.second.forget_at <= now; });
  for (auto& [guest, backlog] : backlogs_) {
    absl::erase_if(backlog.resting, [now](const auto& each) { return each.second <= now; });
  }
}

}  // namespace tercet::gateway
