// Where other gateways' requests come in, and their answers go back.
#pragma once

#include <map>
#include <string>

#include "gateway/relay/relay_link.h"

namespace tercet::gateway {

class RelayListener {
 public:
  // The request's `due` is by our clock. `respond` must be called once.
  using Take = std::function<void(const PassedRequest&, AcceptedToken token, Respond respond)>;
  using Withdraw = std::function<void(const Withdrawal&)>;

  RelayListener(Loop& loop, Duration allowance, Take take, Withdraw withdraw)
      : loop_(loop),
        allowance_(allowance),
        take_(std::move(take)),
        withdraw_(std::move(withdraw)) {}

  // Answers will name `url` as their gateway's. Returns the real address.
  Result<Address> listen(Network& network, const Address& address, std::string url);
  // Tells the other gateways to pass no more on.
  void announce_leaving();

  bool has_links() const { return !callers_.empty(); }
  bool owes_answers() const { return owed_ > 0; }

 private:
  // Of one guest's requests over one link.
  struct Order {
    Duration lag{};
    RealTime latest_due = RealTime::min();
    RealTime earliest_due = RealTime::min();
  };
  struct Caller {
    std::unique_ptr<RelayLink> link;
    std::map<GuestId, Order> guests;
    RealTime tidied_at;
  };

  void accept(std::unique_ptr<Link> link);
  void take(uint64_t caller, PassedRequest request, AcceptedToken token);
  void answer(uint64_t caller, GuestId guest, uint64_t number, const Answer& answer);

  Loop& loop_;
  const Duration allowance_;
  const Take take_;
  const Withdraw withdraw_;
  std::string url_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, Caller> callers_;
  uint64_t accepted_ = 0;
  size_t owed_ = 0;
  bool is_leaving_ = false;
};

}  // namespace tercet::gateway
