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
                               Handler handler)
    : loop_(loop),
      routes_(routes),
      channel_(channel),
      handler_(std::move(handler)),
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
  count_request(item.guest);
  if (!routes_.is_local(item.guest)) pass_on_soon();
}

// By the time of the next pass, which saves a look at the clock.
void RequestBatcher::count_request(GuestId guest) {
  const net::Party party = net::party_of(guest);
  // A flood gets in during a rest by way of new connections.
  if (limit_.is_paused() && !quiet_.contains(party, pass_at_)) {
    quiet_.count_request(net::Party::kUnidentified, pass_at_);
  }
  quiet_.count_request(party, pass_at_);
  if (++taken_ == limit_.per_tick()) handler_.set_resting(true);
}

bool RequestBatcher::excepts(net::Party party) const {
  return taken_ < limit_.per_tick_with_the_quiet() && quiet_.contains(party, pass_at_);
}

bool RequestBatcher::refuses(GuestId guest) {
  if (!limit_.refuses() || (!limit_.is_full() && quiet_.contains(net::party_of(guest), pass_at_)))
    return false;
  count_request(guest);
  return true;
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
  const bool is_resting = taken_ >= limit_.per_tick();
  if (is_resting) last_rested_ = loop_.now();
  if (!is_resting && !loop_.has_read_until(tick) && now < *pass_ends_by_)
    return timer_->set(now + 1us);
  pass_ends_by_.reset();

  date_merged_requests();
  const size_t taken = std::exchange(taken_, 0);
  if (is_resting || !parcel_.empty()) last_busy_tick_ = tick;
  if (tick - last_busy_tick_ < kIdleAfter) {
    give(tick);
    limit_.note(taken, {handler_.core_busy_for(now), channel_.backlog()}, now);
    handler_.set_resting(limit_.per_tick() == 0);
    return plan_pass(tick, taken);
  }
  give(RealTime::max());
  tick_.reset();
  limit_ = {};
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
  if (channel_.give(parcel_, read_until)) handler_.wake_core();
}

void RequestBatcher::pass_on_soon() {
  if (std::exchange(passes_on_soon_, true)) return;
  loop_.defer([this] {
    passes_on_soon_ = false;
    last_busy_tick_ = last_passed_on_ = loop_.now();
    loop_.doze_until(last_passed_on_ + kDozeWhilePassingOn);
    give(read_until_);
  });
}

}  // namespace tercet::gateway
