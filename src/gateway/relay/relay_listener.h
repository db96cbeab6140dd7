// Where other gateways' requests come in, and their answers go back.
#pragma once

#include <map>
#include <string>

#include "common/base/format.h"
#include "gateway/relay/relay_link.h"

namespace tercet::gateway {

class RelayListener {
 public:
  // The request's `due` is by our clock. `respond` must be called once.
  using Take = std::function<void(const PassedRequest&, AcceptedToken token, Respond respond)>;
  using Withdraw = std::function<void(const Withdrawal&)>;
  using NewsOf = std::function<CallNews(const CallId&)>;
  // On which a guest's large replies are sent.
  struct Terms {
    uint32_t bandwidth_mib;
  };
  using TermsOf = std::function<Terms(GuestId)>;

  RelayListener(Loop& loop, Duration allowance, Take take, Withdraw withdraw, NewsOf news_of,
                TermsOf terms_of)
      : loop_(loop),
        allowance_(allowance),
        take_(std::move(take)),
        withdraw_(std::move(withdraw)),
        news_of_(std::move(news_of)),
        terms_of_(std::move(terms_of)) {}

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
  // A large reply waits until the loop's present callback ends, for the retries that joined its
  // request. Copies for them are no part of the guest's allowance, and could outrun the hop's.
  struct Gathered {
    GuestId guest;
    SharedBytes owner;
    SharedAnswer shared;
    Duration held;
  };
  struct Caller {
    std::unique_ptr<RelayLink> link;
    std::map<GuestId, Order> guests;
    RealTime tidied_at;
    std::optional<Gathered> gathered;
  };

  void accept(std::unique_ptr<Link> link);
  void take(uint64_t caller, PassedRequest request, AcceptedToken token, const SharedBytes& owner);
  void answer(uint64_t caller, GuestId guest, uint64_t number, const Answer& answer);
  static void send_gathered(Caller& to);
  void answer(RelayLink& link, const CallInquiry& inquiry);

  Loop& loop_;
  const Duration allowance_;
  const Take take_;
  const Withdraw withdraw_;
  const NewsOf news_of_;
  const TermsOf terms_of_;
  std::string url_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, Caller> callers_;
  uint64_t accepted_ = 0;
  size_t owed_ = 0;
  bool is_leaving_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
