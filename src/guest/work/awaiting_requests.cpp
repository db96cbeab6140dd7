#include "guest/work/awaiting_requests.h"

#include <array>
#include <charconv>
#include <functional>
#include <utility>

#include "common/base/check.h"
#include "common/exchange/await_headers.h"
#include "guest/process/message_rules.h"

namespace tercet::replica {
namespace {

// Middleware adds these for the body that the program gave, and they are false of any other.
bool describes_the_body(ByteView name) {
  constexpr std::array<ByteView, 7> kNames = {"content-encoding", "content-digest", "content-md5",
                                              "content-range",    "digest",         "etag",
                                              "repr-digest"};
  return std::ranges::any_of(kNames, std::bind_front(header_lines::is_named, name));
}

ByteView take_line(ByteView& headers) {
  const ByteView line = headers.substr(0, std::min(headers.find('\n'), headers.size() - 1) + 1);
  headers.remove_prefix(line.size());
  return line;
}

}  // namespace

AwaitingRequests::Waiter AwaitingRequests::Waiter::from_reply(uint64_t request,
                                                              const Response& reply) {
  Waiter waiter{.request = request, .body = Bytes(reply.body)};
  for (ByteView rest = reply.headers; !rest.empty();) {
    const ByteView line = take_line(rest);
    ByteView value = line;
    const ByteView name = header_lines::take_until(value, ':');
    if (is_await_header(name)) {
      Bytes& key = header_lines::is_named(name, kAwaitHeader) ? waiter.key : waiter.status_key;
      key = header_lines::take_until(value, '\n');
    } else {
      waiter.headers += line;
    }
  }
  return waiter;
}

// A client must not take a decline for an approval, so what is no status counts as a failure.
Response AwaitingRequests::Waiter::answered(ByteView value, ByteView status) {
  const Bytes all = std::exchange(headers, {});
  for (ByteView rest = all; !rest.empty();) {
    const ByteView line = take_line(rest);
    if (ByteView text = line; !describes_the_body(header_lines::take_until(text, ':')))
      headers += line;
  }
  uint16_t number = 0;
  const auto [end, error] = std::from_chars(status.begin(), status.end(), number);
  const bool is_status = error == std::errc{} && end == status.end() &&
                         guest::check_reply(number, "", value, /*may_be_replayed=*/false,
                                            kMaxBody) == guest::MessageVerdict::kAccepted;
  return {is_status ? number : uint16_t{500}, headers, value};
}

Duration AwaitingRequests::patience_of(const GuestSpec& spec) {
  const Duration timeout =
      spec.calls.value.reply_timeout.value_or(CallSettings::kUsualReplyTimeout);
  return timeout - std::min<Duration>(1s, timeout / 2);
}

bool AwaitingRequests::is_valid(const State& state) {
  const auto is_sound = [](const Waiter& waiter) {
    return waiter.until >= VirtualTime{} &&
           waiter.until <= VirtualTime(CallSettings::kLongestReplyTimeout) &&
           guest::check_reply(202, waiter.headers, waiter.body, /*may_be_replayed=*/true,
                              kMaxBody) == guest::MessageVerdict::kAccepted;
  };
  return state.size() <= OpenCalls::kMaxCalls && std::ranges::all_of(state, is_sound) &&
         std::ranges::adjacent_find(state, std::greater_equal(), &Waiter::request) == state.end();
}

AwaitingRequests::AwaitingRequests(State state) {
  for (Waiter& waiter : state) add(std::move(waiter));
}

AwaitingRequests::State AwaitingRequests::state() const {
  State state;
  for (const auto& [request, waiter] : waiters_) state.push_back(waiter);
  return state;
}

void AwaitingRequests::add(Waiter waiter) {
  const auto [place, is_new] = waiters_.emplace(waiter.request, std::move(waiter));
  TERCET_CHECK(is_new);
  const auto& [request, added] = *place;
  by_turn_.insert(turn_of(added));
  by_key_.emplace(added.key, request);
  bytes_ += added.size();
}

void AwaitingRequests::on_put(ByteView key) {
  for (auto each = by_key_.lower_bound({key, 0}); each != by_key_.end() && each->first == key;
       ++each) {
    Waiter& waiter = waiters_.at(each->second);
    by_turn_.erase(turn_of(waiter));
    waiter.must_look = true;
    by_turn_.insert(turn_of(waiter));
  }
}

void AwaitingRequests::on_skip(Duration skipped) {
  by_turn_.clear();
  for (auto& [request, waiter] : waiters_) {
    waiter.until += skipped;
    by_turn_.insert(turn_of(waiter));
  }
}

AwaitingRequests::Waiter AwaitingRequests::take_next() {
  const uint64_t request = by_turn_.extract(by_turn_.begin()).value().second;
  by_key_.erase({waiters_.at(request).key, request});
  Waiter waiter = std::move(waiters_.extract(request).mapped());
  bytes_ -= waiter.size();
  waiter.must_look = false;
  return waiter;
}

}  // namespace tercet::replica
