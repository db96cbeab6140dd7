#include "tools/lab/leak/pipelined_pairs.h"

#include <deque>

#include "common/base/clock.h"

namespace tercet::leak {
namespace {

// If 1s merge every pair, then no more than half can be split.
constexpr double kSplitShare = 0.35;
constexpr Duration kStep = 6us;
constexpr size_t kLostAfter = 60;
// So that each pair finds its connection idle, even on a long deadline.
constexpr size_t kConnections = 32;
// A timer may be late by this much, which is more than the aim can bear.
constexpr Duration kSpin = 120us;

}  // namespace

void PairAim::observe(bool was_split) {
  unsplit_ = was_split ? 0 : unsplit_ + 1;
  const double steps = was_split ? kSplitShare - 1 : kSplitShare;
  // A search must not pass the whole span that splits before the first replies from there are back.
  phase_ += unsplit_ > kLostAfter ? lead_ / 8 : std::chrono::duration_cast<Duration>(kStep * steps);
  phase_ = (phase_ + tick_) % tick_;
}

Result<> send_pipelined_pairs(const std::string& url, std::shared_ptr<net::Tls> tls, Duration tick,
                              Duration lead, RealTime end, std::vector<ChannelReading>& readings) {
  net::EventLoop loop;
  ProbeClient client(loop, url, tls);
  std::deque<http::Client> connections;
  while (connections.size() < kConnections) {
    connections.emplace_back(loop,
                             http::Client::Options{.tls = tls, .connections = 1, .pipeline = 64});
  }
  const std::string target = url + "/";
  const auto send_at = [&](RealTime due, http::Client& connection, ProbeClient::OnReply on_reply) {
    client.after(due - kSpin - loop.now(), [&, due, on_reply, connection = &connection] {
      while (real_now() < due) {
      }
      client.fetch(*connection, target, on_reply);
    });
  };

  PairAim aim(tick, lead);
  size_t pairs = 0;
  client.repeat_from(loop.now(), tick, end - 3 * tick, [&](RealTime now) {
    const RealTime due = now + tick + aim.phase();
    http::Client& connection = connections[pairs++ % kConnections];
    const auto first = std::make_shared<std::optional<SpyReply>>();
    send_at(due - lead, connection, [&, first](const Response& response) {
      *first = SpyReply::read(response, loop.now());
    });
    send_at(due, connection, [&, first, due](const Response& response) {
      ChannelReading& reading = readings.emplace_back(ChannelReading{due});
      const std::optional<SpyReply> second = SpyReply::read(response, loop.now());
      if (!*first || !second) return;
      reading.value = second->taken - (*first)->taken;
      aim.observe(*reading.value > tick / 4);
    });
  });
  return client.run(end);
}

}  // namespace tercet::leak
