#include "gateway/relay/upload_lines.h"

#include "common/base/codec.h"
#include "gateway/relay/relay_peer.h"

namespace tercet::gateway {
namespace {

constexpr Duration kPeriod = 20ms;

}  // namespace

UploadLines::UploadLines(Loop& loop, Admits admits, Deliver deliver)
    : loop_(loop),
      admits_(std::move(admits)),
      deliver_(std::move(deliver)),
      timer_(loop.make_timer([this] { advance(); })) {}

bool UploadLines::has_one_ahead_of(const PassedRequest& request) const {
  const auto line = lines_.find(request.guest);
  return line != lines_.end() && line->second.count_by_connection.contains(request.connection);
}

void UploadLines::add(const PassedRequest& request, AcceptedToken token, uint32_t bandwidth_mib,
                      Respond respond) {
  const RealTime now = loop_.now();
  if (lines_.empty()) timer_->set(now + kPeriod);
  Line& line = lines_[request.guest];
  const size_t size = size_of(request.input);
  if (line.bytes > (size_t{bandwidth_mib} << 20) * (kLongestWait / 1s) ||
      line.bytes + bytes_ + 2 * size > kMaxBytes) {
    return respond({.verdict = Verdict::kRateLimited, .reason = kOverAllowance});
  }
  Waiter waiter{request, encode(request.input), size, token, now, std::move(respond)};
  waiter.request.input = {};
  ++line.count_by_connection[request.connection];
  line.bytes += waiter.memory();
  bytes_ += waiter.memory();
  line.waiters.push_back(std::move(waiter));
}

void UploadLines::withdraw(const Withdrawal& withdrawal) {
  const auto found = lines_.find(withdrawal.guest);
  if (found == lines_.end()) return;
  Line& line = found->second;
  const auto may_wait = [&](const Withdrawal::Name& name) {
    return line.count_by_connection.contains(name.connection);
  };
  if (std::ranges::none_of(withdrawal.names, may_wait)) return;
  for (Waiter& each : std::exchange(line.waiters, {})) {
    if (withdrawal.covers(
            {.connection = each.request.connection, .request = each.request.request})) {
      count_out(line, each);
      each.respond({.verdict = Verdict::kUnavailable, .reason = kClientHasGone});
    } else {
      line.waiters.push_back(std::move(each));
    }
  }
}

void UploadLines::advance() {
  for (auto& [guest, line] : lines_) advance(line);
  std::erase_if(lines_, [](const auto& each) { return each.second.waiters.empty(); });
  if (!lines_.empty()) timer_->set(loop_.now() + kPeriod);
}

void UploadLines::advance(Line& line) {
  const RealTime now = loop_.now();
  while (!line.waiters.empty()) {
    const Waiter& first = line.waiters.front();
    const bool has_turn = admits_(first.request.guest, first.size, first.since - first.request.due);
    if (!has_turn && now - first.since < kLongestWait) return;
    Waiter waiter = std::move(line.waiters.front());
    line.waiters.pop_front();
    count_out(line, waiter);
    if (has_turn) {
      waiter.request.input = decode<ClientInput>(waiter.input).value();
      deliver_(waiter.request, waiter.token, std::move(waiter.respond));
    } else {
      waiter.respond({.verdict = Verdict::kRateLimited, .reason = kOverAllowance});
    }
  }
}

void UploadLines::count_out(Line& line, const Waiter& waiter) {
  if (--line.count_by_connection.at(waiter.request.connection) == 0)
    line.count_by_connection.erase(waiter.request.connection);
  line.bytes -= waiter.memory();
  bytes_ -= waiter.memory();
}

}  // namespace tercet::gateway
