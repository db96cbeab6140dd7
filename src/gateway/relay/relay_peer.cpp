#include "gateway/relay/relay_peer.h"

#include <charconv>

namespace tercet::gateway {
namespace {

constexpr Duration kRedialPeriod = 100ms;
// Over three seconds' worth at the most that a guest is built for.
constexpr size_t kMaxUnansweredOfGuest = 1 << 14;
constexpr ByteView kGatewayLost = "the guest's gateway was lost after the request was passed on";

}  // namespace

size_t size_of(const ClientInput& input) {
  const Request& request = input.request;
  return request.method.size() + request.target.size() + request.headers.size() +
         request.body.size();
}

RelayPeer::RelayPeer(Loop& loop, Network& network, Address address, Duration allowance,
                     RelayCounters& counters, Task on_usable)
    : loop_(loop),
      network_(network),
      address_(std::move(address)),
      allowance_(allowance),
      counters_(counters),
      on_usable_(std::move(on_usable)) {}

bool RelayPeer::prepare() {
  last_wanted_ = loop_.now();
  if (link_) return link_->is_usable();
  if (last_wanted_ < dial_at_) return false;
  dial_at_ = last_wanted_ + kRedialPeriod;
  const auto on_message = [this](const RelayMessage& message, const SharedBytes& owner) {
    if (const auto* answer = std::get_if<PassedAnswer>(&message)) take_answer(*answer, owner);
    if (const auto* shared = std::get_if<SharedAnswer>(&message)) {
      PassedAnswer answer = shared->answer;
      take_answer(answer, owner);
      for (const SharedAnswer::Other& other : shared->others) {
        answer.number = other.number;
        answer.reply.replayed = other.replayed;
        take_answer(answer, owner);
      }
    }
    if (const auto* full = std::get_if<FullInquiryAnswer>(&message)) {
      CallNews news = full->answer.news;
      news.unsent_in = full->unsent_in;
      if (const auto hear = inquiries_.extract(full->answer.number)) hear.mapped()(news);
    }
  };
  link_ = std::make_unique<RelayLink>(
      loop_, network_.connect(address_, any_node(Role::kGateway)), allowance_,
      RelayLink::Handler{on_message, [this] { lose_link(); }, on_usable_});
  return false;
}

void RelayPeer::pass_on(PassedRequest request, AcceptedToken token, uint32_t bandwidth_mib,
                        Respond respond) {
  const size_t size = size_of(request.input);
  if (!link_->has_room(request.guest, size) ||
      unanswered_of_[request.guest] == kMaxUnansweredOfGuest) {
    return respond({.verdict = Verdict::kUnavailable,
                    .reason = "too many requests are on their way to the guest's gateway"});
  }
  ++counters_.passed_on;
  ++unanswered_of_[request.guest];
  request.number = ++last_number_;
  request.due = link_->allow_for(request.guest, bandwidth_mib, size, request.due);
  unanswered_.emplace(request.number,
                      Unanswered{request.guest,
                                 request.epoch,
                                 {.connection = request.connection, .request = request.request},
                                 std::move(respond)});
  const SharedBytes* owner = request.input.body_owner;
  if (token.mark == 0)
    return link_->send(request.guest, request, request.input.request.body, owner);
  RequestWithToken with{request, token};
  link_->send(request.guest, with, with.request.input.request.body, owner);
}

// A withdrawal takes each hop of its request once, so it cannot go round in a loop.
void RelayPeer::withdraw(const Withdrawal& withdrawal) {
  if (!unanswered_of_.contains(withdrawal.guest)) return;
  Withdrawal passed{withdrawal.guest};
  for (auto& [number, each] : unanswered_) {
    if (each.guest != withdrawal.guest || !withdrawal.covers(each.arrival)) continue;
    if (std::exchange(each.is_withdrawn, true)) continue;
    passed.names.push_back({each.arrival.connection, each.arrival.request});
  }
  std::ranges::sort(passed.names);
  if (!passed.names.empty()) link_->send(passed.guest, passed);
}

bool RelayPeer::inquire(const CallId& call, HearCallNews hear) {
  prepare();
  if (!link_ || !link_->has_room(call.guest, 0)) return false;
  inquiries_.emplace(++last_number_, std::move(hear));
  link_->send(call.guest, CallInquiry{last_number_, call});
  return true;
}

void RelayPeer::take_answer(const PassedAnswer& answer, const SharedBytes& owner) {
  const auto found = unanswered_.extract(answer.number);
  if (!found) return;
  const GuestId guest = found.mapped().guest;
  if (--unanswered_of_[guest] == 0) unanswered_of_.erase(guest);

  std::optional<RealTime> leave_at;
  if (answer.due) leave_at = *answer.due + link_->lag();
  counters_.late_answers += leave_at && *leave_at < loop_.now();
  uint32_t held_ms = 0;
  if (answer.verdict == Verdict::kReplied)
    std::from_chars(answer.reason.data(), answer.reason.data() + answer.reason.size(), held_ms);
  found.mapped().respond({.verdict = answer.verdict,
                          .reply = answer.reply,
                          .reason = answer.reason,
                          .leave_at = leave_at,
                          .gateway_url = answer.gateway_url,
                          .owner = &owner,
                          .held = held_ms * 1ms});
}

bool RelayPeer::give_up_superseded(const std::function<Epoch(GuestId)>& epoch_of) {
  std::vector<uint64_t> superseded;
  for (const auto& [number, request] : unanswered_) {
    if (request.epoch < epoch_of(request.guest)) superseded.push_back(number);
  }
  if (superseded.empty() || !link_->is_in_doubt()) return !superseded.empty();
  std::ranges::sort(superseded);
  counters_.unknown += superseded.size();
  for (const uint64_t number : superseded) {
    take_answer({.number = number, .verdict = Verdict::kUnknown, .reason = kGatewayLost}, {});
  }
  return false;
}

void RelayPeer::lose_link() {
  link_.reset();
  unanswered_of_.clear();
  for (const auto& [number, hear] : std::exchange(inquiries_, {})) hear({});
  counters_.unknown += unanswered_.size();
  for (const auto& [number, request] : std::exchange(unanswered_, {})) {
    request.respond({.verdict = Verdict::kUnknown, .reason = kGatewayLost});
  }
}

}  // namespace tercet::gateway
