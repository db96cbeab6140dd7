#include "gateway/relay/relay_listener.h"

namespace tercet::gateway {
namespace {

constexpr Duration kOrderMemory = 5s;
constexpr size_t kLargestUnshared = 4 << 10;

std::string held_as_reason(Duration held) { return held > 0ns ? std::to_string(held / 1ms) : ""; }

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
  const auto on_message = [this, caller](const RelayMessage& message, const SharedBytes& bytes) {
    if (const auto* request = std::get_if<PassedRequest>(&message))
      take(caller, *request, {}, bytes);
    if (const auto* with = std::get_if<RequestWithToken>(&message))
      take(caller, with->request, with->token, bytes);
    if (const auto* withdrawal = std::get_if<Withdrawal>(&message)) withdraw_(*withdrawal);
    if (const auto* inquiry = std::get_if<CallInquiry>(&message))
      answer(*callers_.at(caller).link, *inquiry);
  };
  auto& made = callers_[caller].link = std::make_unique<RelayLink>(
      loop_, std::move(link), allowance_,
      RelayLink::Handler{on_message, [this, caller] { callers_.erase(caller); }});
  if (is_leaving_) made->announce_leaving();
}

void RelayListener::take(uint64_t caller, PassedRequest request, AcceptedToken token,
                         const SharedBytes& owner) {
  request.input.body_owner = &owner;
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
  Caller& to = found->second;
  if (to.gathered && answer.owner && answer.verdict == Verdict::kReplied) {
    // What is gathered keeps its bytes, so no other reply can lie at their address.
    const Response& first = to.gathered->shared.answer.reply.response;
    const Response& next = answer.reply.response;
    if (next.body.data() == first.body.data() && next.body.size() == first.body.size() &&
        next.status == first.status && next.headers == first.headers) {
      return to.gathered->shared.others.push_back({number, answer.reply.replayed});
    }
  }
  send_gathered(to);
  RelayLink& link = *to.link;
  const size_t size = answer.reply.response.headers.size() + answer.reply.response.body.size();
  if (answer.verdict == Verdict::kReplied && !link.has_room(guest, size)) {
    return link.send(
        guest, PassedAnswer{.number = number, .reason = "too many replies were waiting to leave"});
  }
  PassedAnswer passed{number, answer.verdict, answer.reply, answer.reason};
  passed.gateway_url = answer.gateway_url.empty() ? ByteView(url_) : answer.gateway_url;
  const Terms terms = terms_of_(guest);
  if (answer.leave_at)
    passed.due = link.allow_for(guest, terms.bandwidth_mib, size, *answer.leave_at);
  if (size <= kLargestUnshared || !answer.owner) {
    const std::string held = held_as_reason(answer.held);
    if (!held.empty()) passed.reason = held;
    return link.send(guest, passed);
  }
  to.gathered = {guest, *answer.owner, {passed}, answer.held};
  loop_.defer(lifetime_.guard([this, caller] {
    if (const auto still = callers_.find(caller); still != callers_.end())
      send_gathered(still->second);
  }));
}

void RelayListener::send_gathered(Caller& to) {
  std::optional<Gathered> gathered = std::exchange(to.gathered, std::nullopt);
  if (!gathered) return;
  auto& [guest, owner, shared, held] = *gathered;
  const std::string reason = held_as_reason(held);
  if (!reason.empty()) shared.answer.reason = reason;
  to.link->send(guest, shared, shared.answer.reply.response.body, &owner);
}

void RelayListener::answer(RelayLink& link, const CallInquiry& inquiry) {
  CallNews news = news_of_ ? news_of_(inquiry.call) : CallNews{};
  if (news.result && !link.has_room(inquiry.call.guest, news.result->body.size()))
    news = {.is_under_way = true};  // So it is asked again.
  link.send(inquiry.call.guest, FullInquiryAnswer{{inquiry.number, news}, news.unsent_in});
}

}  // namespace tercet::gateway
