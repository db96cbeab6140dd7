// A gateway to which we pass requests on, and those of them that await its answers.
#pragma once

#include <set>
#include <unordered_map>

#include "gateway/relay/relay_link.h"

namespace tercet::gateway {

// A request's method, target, headers and body together.
size_t size_of(const ClientInput& input);

struct RelayCounters {
  uint64_t passed_on = 0;
  uint64_t taken = 0;         // From other gateways.
  uint64_t unknown = 0;       // Were under way on a link that was lost.
  uint64_t late_answers = 0;  // Came back after their allowance.
};

class RelayPeer {
 public:
  // Nothing is dialled yet. `on_usable` is called when pass_on() becomes possible.
  RelayPeer(Loop& loop, Network& network, Address address, Duration allowance,
            RelayCounters& counters, Task on_usable);

  // If not, it dials, unless it has just done so.
  bool prepare();
  // Only after prepare() has said yes. `request.due` is when it arrived here. It is never sent
  // again.
  void pass_on(PassedRequest request, AcceptedToken token, uint32_t bandwidth_mib, Respond respond);
  // Tells the peer of those that it has yet to answer. It answers them all the same.
  void withdraw(const Withdrawal& withdrawal);
  // False if it cannot be asked. Otherwise `hear` is called once, later.
  bool inquire(const CallId& call, HearCallNews hear);

  // A peer that is silent, and has lost a guest to a later epoch, will not answer for that guest.
  // Those requests are given up, so that their clients can try the new owner. True if the same may
  // soon be due for others, if the peer stays silent.
  bool give_up_superseded(const std::function<Epoch(GuestId)>& epoch_of);

  bool awaits_answers() const { return !unanswered_.empty(); }
  RealTime last_wanted() const { return last_wanted_; }

 private:
  struct Unanswered {
    GuestId guest;
    Epoch epoch;
    Withdrawal::Name name;
    Respond respond;
  };
  // The numbers of one guest's unanswered requests. After a lost zone a gateway has a hundred
  // thousand, and clients withdraw some all the time. So nothing may look through all of them.
  struct UnansweredOfGuest {
    std::set<std::pair<Epoch, uint64_t>> by_epoch;
    std::set<std::pair<Withdrawal::Name, uint64_t>> by_name;  // Until they are withdrawn.
  };

  void take_answer(const PassedAnswer& answer, const SharedBytes& owner);
  void lose_link();

  Loop& loop_;
  Network& network_;
  const Address address_;
  const Duration allowance_;
  RelayCounters& counters_;
  const Task on_usable_;

  std::unique_ptr<RelayLink> link_;
  RealTime dial_at_ = RealTime::min();
  RealTime last_wanted_;
  uint64_t last_number_ = 0;
  std::unordered_map<uint64_t, Unanswered> unanswered_;
  std::unordered_map<GuestId, UnansweredOfGuest> unanswered_of_;
  // The peer answers at once, or its link is lost within seconds.
  std::map<uint64_t, HearCallNews> inquiries_;
};

}  // namespace tercet::gateway
