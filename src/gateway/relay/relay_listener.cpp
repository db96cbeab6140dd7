#include "gateway/relay/relay_listener.h"

namespace tercet::gateway {
namespace {

constexpr Duration kOrderMemory = 5s;

}  // namespace

Result<Address> RelayListener::listen(Network& network, const Address& address, std::string url) {
  auto listener = network.listen(address, [this](auto link) { accept(std::move(link)); });
  TERCET_TRY(listener);
  listener_ = std::move(*listener);
  url_ = std::move(url);
  return listener_->address();
}

void RelayListener::announce_leaving() {
  is_leaving_ = true;
  for (auto& [number, caller] : callers_) caller.link->announce_leaving();
}

void RelayListener::accept(std::unique_ptr<Link> link) {
  if (!link->peer_may_be(any_node(Role::kGateway))) return;
  const uint64_t caller = ++accepted_;
  const auto on_message = [this, caller](const RelayMessage& message, const SharedBytes&) {
    if (const auto* request = std::get_if<PassedRequest>(&message)) take(caller, *request, {});
    if (const auto* with = std::get_if<RequestWithToken>(&message))
      take(caller, with->request, with->token);
    if (const auto* withdrawal = std::get_if<Withdrawal>(&message)) withdraw_(*withdrawal);
  };
  auto& made = callers_[caller].link = std::make_unique<RelayLink>(
      loop_, std::move(link), allowance_,
      RelayLink::Handler{on_message, [this, caller] { callers_.erase(caller); }});
  if (is_leaving_) made->announce_leaving();
}

void RelayListener::take(uint64_t caller, PassedRequest request, AcceptedToken token) {
  Caller& from = callers_.at(caller);
  if (const RealTime now = loop_.now(); now - from.tidied_at > kOrderMemory) {
    from.tidied_at = now;
    std::erase_if(from.guests,
                  [now](const auto& each) { return each.second.latest_due < now - kOrderMemory; });
  }
  // A correction of the clock must not date a request before one that was sent ahead of it. That is
  // for each guest alone, or one whose requests are far ahead would hold back all the others'.
  Order& order = from.guests[request.guest];
  const Duration lag = from.link->lag();
  if (std::exchange(order.lag, lag) > lag) order.earliest_due = order.latest_due;
  request.due = std::max(request.due + lag, order.earliest_due);
  order.latest_due = std::max(order.latest_due, request.due);

  ++owed_;
  take_(request, token,
        [this, caller, guest = request.guest, number = request.number](const Answer& given) {
          answer(caller, guest, number, given);
        });
}

void RelayListener::answer(uint64_t caller, GuestId guest, uint64_t number, const Answer& answer) {
  --owed_;
  const auto found = callers_.find(caller);
  if (found == callers_.end()) return;
  RelayLink& link = *found->second.link;
  const size_t size = answer.reply.response.headers.size() + answer.reply.response.body.size();
  if (answer.verdict == Verdict::kReplied && !link.has_room(guest, size)) {
    return link.send(
        guest, PassedAnswer{.number = number, .reason = "too many replies were waiting to leave"});
  }
  PassedAnswer passed{number, answer.verdict, answer.reply, answer.reason};
  passed.gateway_url = answer.gateway_url.empty() ? ByteView(url_) : answer.gateway_url;
  if (answer.leave_at) passed.due = link.allow_for(guest, size, *answer.leave_at);
  link.send(guest, passed);
}

}  // namespace tercet::gateway
