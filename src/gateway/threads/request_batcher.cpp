#include "gateway/threads/request_batcher.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::gateway {
namespace {

// After so long without a request a thread stops ticking, and the next request wakes it.
constexpr Duration kIdleAfter = 250ms;
// These two come out of the hosts' time to the deadline, and are parts of the shortest tick. The
// first is the width of the draw. The second is how long a pass may read: sockets are read in fair
// shares, so what is left by then belongs to whoever asks for more than a share.
constexpr int kDrawPart = 16;
constexpr int kPassPart = 8;
// A thread that expects a long pass begins to read before the tick.
constexpr Duration kCostOfReading = 6us;
constexpr Duration kLongPass = 200us;
constexpr Duration kDozeWhilePassingOn = 250us;
constexpr Duration kWatchfulAfterPassingOn = 10s;

}  // namespace

RequestBatcher::RequestBatcher(Loop& loop, RouteCache& routes, CoreChannel& channel,
                               Duration hop_allowance, Task wake_core)
    : loop_(loop),
      routes_(routes),
      channel_(channel),
      hop_allowance_(hop_allowance),
      wake_core_(std::move(wake_core)),
      draws_(loop),
      timer_(loop.make_timer([this] { on_timer(); })) {}

void RequestBatcher::add(RequestParcel::Item item, const ClientInput& input, RealTime unready_at) {
  note_activity(item.arrival.time);
  // Then all of it came after the pass had begun. To take it would show how long the pass lasts.
  if (unready_at >= pass_at_) item.arrival.merged = false;
  item.is_large = input.body_owner != nullptr;
  parcel_.items.push_back(item);
  if (item.is_large) [[unlikely]] {
    ClientInput bodiless = input;
    parcel_.large_bodies.push_back(
        input.body_owner->slice(std::exchange(bodiless.request.body, {})));
    encode_to(parcel_.inputs, bodiless);
  } else {
    encode_to(parcel_.inputs, input);
  }
  ++taken_;
  if (!routes_.is_local(item.guest)) pass_on(item.arrival.time);
}

void RequestBatcher::note_shed(GuestId guest) {
  parcel_.shed.push_back(guest);
  note_activity(RealTime::max());
}

void RequestBatcher::withdraw(Withdrawal withdrawal) {
  parcel_.withdrawals.push_back(std::move(withdrawal));
  note_activity(RealTime::max());
}

void RequestBatcher::note_activity(RealTime arrived) {
  if (tick_) return;
  channel_.resume();
  read_until_ = RealTime::min();
  last_busy_tick_ = loop_.now();
  plan_pass(std::min(arrived, last_busy_tick_), 0);
}

void RequestBatcher::plan_pass(RealTime after, size_t expected) {
  tick_ = routes_.tick_after(after);
  pass_at_ = *tick_ + draws_.within(routes_.shortest_tick() / kDrawPart);
  const Duration length = kCostOfReading * static_cast<int64_t>(expected);
  timer_->set(length > kLongPass ? *tick_ - length : pass_at_);
  if (last_passed_on_ + kWatchfulAfterPassingOn < after) loop_.doze_until(RealTime::max());
}

// The loop looks at its sockets before it fires this.
void RequestBatcher::on_timer() {
  const RealTime now = loop_.now();
  if (now < pass_at_) return timer_->set(pass_at_);
  if (!pass_ends_by_) {
    routes_.refresh();
    tick_ = std::max(tick_.value(), routes_.tick_until(now));
    pass_ends_by_ = now + routes_.shortest_tick() / kPassPart;
  }
  const RealTime tick = tick_.value();
  if (!loop_.has_read_until(tick) && now < *pass_ends_by_) return timer_->set(now + 1us);
  pass_ends_by_.reset();

  date_merged_requests();
  const size_t taken = std::exchange(taken_, 0);
  if (!parcel_.empty()) last_busy_tick_ = tick;
  if (tick - last_busy_tick_ < kIdleAfter) {
    give(tick);
    return plan_pass(tick, taken);
  }
  give(RealTime::max());
  tick_.reset();
  loop_.doze_until({});
}

// A merged request bears the time of whatever came last. To believe that would hold all the
// requests of a busy connection back for a tick.
void RequestBatcher::date_merged_requests() {
  const RealTime tick = tick_.value();
  absl::flat_hash_set<uint64_t> held_back;  // Connections, whose order must be kept.
  for (RequestParcel::Item& item : parcel_.items) {
    Arrival& arrival = item.arrival;
    if (arrival.time < tick) continue;
    if (arrival.merged && !held_back.contains(arrival.connection)) {
      arrival.time = tick - 1ns;
    } else {
      held_back.insert(arrival.connection);
    }
  }
}

void RequestBatcher::give(RealTime read_until) {
  read_until_ = read_until;
  if (channel_.give(parcel_, read_until)) wake_core_();
}

// A request that is already late by more than a doze shows that the thread is behind. To hand such
// requests over a few at a time would wake this core thread and the owner's thousands of times a
// second, just when CPU is short. They go with the next pass.
void RequestBatcher::pass_on(RealTime arrived) {
  if (arrived < loop_.now() - hop_allowance_ - 2 * RouteCache::kLongestTick) return;
  if (std::exchange(passes_on_soon_, true)) return;
  loop_.defer([this] {
    passes_on_soon_ = false;
    last_busy_tick_ = last_passed_on_ = loop_.now();
    loop_.doze_until(last_passed_on_ + kDozeWhilePassingOn);
    give(read_until_);
  });
}

}  // namespace tercet::gateway
