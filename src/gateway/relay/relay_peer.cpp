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
      unanswered_of_[request.guest].by_epoch.size() == kMaxUnansweredOfGuest) {
    return respond({.verdict = Verdict::kUnavailable,
                    .reason = "too many requests are on their way to the guest's gateway"});
  }
  ++counters_.passed_on;
  request.number = ++last_number_;
  request.due = link_->allow_for(request.guest, bandwidth_mib, size, request.due);
  const Withdrawal::Name name{request.connection, request.request};
  unanswered_.emplace(request.number,
                      Unanswered{request.guest, request.epoch, name, std::move(respond)});
  UnansweredOfGuest& of_guest = unanswered_of_[request.guest];
  of_guest.by_epoch.emplace(request.epoch, request.number);
  of_guest.by_name.emplace(name, request.number);
  const SharedBytes* owner = request.input.body_owner;
  if (token.mark == 0)
    return link_->send(request.guest, request, request.input.request.body, owner);
  RequestWithToken with{request, token};
  link_->send(request.guest, with, with.request.input.request.body, owner);
}

// A withdrawal takes each hop of its request once, so it cannot go round in a loop.
void RelayPeer::withdraw(const Withdrawal& withdrawal) {
  const auto found = unanswered_of_.find(withdrawal.guest);
  if (found == unanswered_of_.end()) return;
  auto& by_name = found->second.by_name;
  Withdrawal passed{withdrawal.guest};
  for (const Withdrawal::Name& name : withdrawal.names) {
    auto next = by_name.lower_bound({name, 0});
    for (; next != by_name.end() && next->first == name; next = by_name.erase(next))
      passed.names.push_back(name);
  }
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
  const Unanswered& request = found.mapped();
  UnansweredOfGuest& of_guest = unanswered_of_.at(request.guest);
  of_guest.by_name.erase({request.name, answer.number});
  of_guest.by_epoch.erase({request.epoch, answer.number});
  if (of_guest.by_epoch.empty()) unanswered_of_.erase(request.guest);

  std::optional<RealTime> leave_at;
  if (answer.due) leave_at = *answer.due + link_->lag();
  counters_.late_answers += leave_at && *leave_at < loop_.now();
  uint32_t held_ms = 0;
  if (answer.verdict == Verdict::kReplied)
    std::from_chars(answer.reason.data(), answer.reason.data() + answer.reason.size(), held_ms);
  request.respond({.verdict = answer.verdict,
                   .reply = answer.reply,
                   .reason = answer.reason,
                   .leave_at = leave_at,
                   .gateway_url = answer.gateway_url,
                   .owner = &owner,
                   .held = held_ms * 1ms});
}

bool RelayPeer::give_up_superseded(const std::function<Epoch(GuestId)>& epoch_of) {
  std::vector<uint64_t> superseded;
  for (const auto& [guest, of_guest] : unanswered_of_) {
    const Epoch present = epoch_of(guest);
    for (const auto& [epoch, number] : of_guest.by_epoch) {
      if (epoch >= present) break;
      if (!link_->is_in_doubt()) return true;
      superseded.push_back(number);
    }
  }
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
