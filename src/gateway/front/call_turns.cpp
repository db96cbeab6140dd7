#include "gateway/front/call_turns.h"

#include <algorithm>

#include "common/base/check.h"

namespace tercet::front {
namespace {

// Long enough for a loop with nothing else to do to have a break.
constexpr Duration kRest = 500us;
constexpr Duration kTidyPeriod = 10s;
constexpr size_t kReserveShares = 64;

}  // namespace

CallTurns::CallTurns(Loop& loop, size_t places, std::function<bool()> has_time, RunningClock* clock)
    : loop_(loop),
      clock_(clock),
      reserve_(places / 4),
      free_places_(places),
      has_time_(std::move(has_time)),
      timer_(loop.make_timer([this] { serve(); })) {}

bool CallTurns::take(GuestId guest) {
  if (const RealTime now = loop_.now(); now - tidied_at_ > kTidyPeriod) {
    tidied_at_ = now;
    std::erase_if(lines_, [now](const auto& each) {
      const Line& line = each.second;
      return line.under_way + line.borrowed == 0 && line.waiting.empty() && line.usual.is_full(now);
    });
  }
  Line& line = lines_[guest];
  return line.waiting.empty() && take_turn(line);
}

bool CallTurns::take_turn(Line& line) {
  const size_t unreserved = free_places_ - std::min(free_places_, reserve_);
  const size_t of_reserve = (free_places_ + kReserveShares - 1) / kReserveShares;
  if (line.under_way >= std::max(2 * unreserved, of_reserve)) {
    if (!lender_.borrow || !has_time_() || !lender_.borrow()) return false;
    ++line.borrowed;
    return true;
  }
  if (!line.usual.take(loop_.now()) && !has_time_()) return false;
  ++line.under_way;
  --free_places_;
  return true;
}

void CallTurns::await(GuestId guest, Request request) {
  std::list<Waiting>& waiting = lines_[guest].waiting;
  if (queue_.empty()) timer_->set(loop_.now() + kRest);
  if (waiting.empty()) queue_.push_back(guest);
  const auto call = waiting.insert(waiting.end(), {std::move(request)});
  const auto time_out = [this, guest, &waiting, call] {
    const Task give_up = std::move(call->request.give_up);
    if (waiting.size() == 1) queue_.remove(guest);
    waiting.erase(call);
    give_up();
  };
  call->deadline = std::make_unique<http::CallTimer>(loop_, false, time_out, clock_);
  call->deadline->set(loop_.now() + call->request.timeout);
}

void CallTurns::end(GuestId guest) {
  Line& line = lines_.at(guest);
  if (line.borrowed > 0) {
    --line.borrowed;
    return lender_.give_back();
  }
  TERCET_CHECK(line.under_way > 0);
  --line.under_way;
  ++free_places_;
}

void CallTurns::end_with_result(GuestId guest, gateway::CallRecord* record) {
  if (!record || record->has_ended() || !record->room().is_full()) return end(guest);
  record->room().when_not_full(lifetime_.guard([this, guest] { end(guest); }));
}

// A guest that has had a turn goes to the back, and one that is passed over keeps its place.
void CallTurns::serve() {
  for (auto next = queue_.begin(); next != queue_.end();) {
    const GuestId guest = *next;
    Line& line = lines_.at(guest);
    if (!take_turn(line)) {
      ++next;
      continue;
    }
    const Waiting call = std::move(line.waiting.front());
    line.waiting.pop_front();
    if (!line.waiting.empty()) queue_.push_back(guest);
    next = queue_.erase(next);
    call.request.begin();
  }
  if (!queue_.empty()) timer_->set(loop_.now() + kRest);
}

}  // namespace tercet::front
