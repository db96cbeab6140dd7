#include "lab/leak/pipelined_pairs.h"

#include <deque>

#include "common/base/clock.h"

namespace tercet::leak {
namespace {

// If all the pairs of one symbol are merged, then no more than half can be split.
constexpr int kOneSplitIn = 4;
constexpr Duration kStep = 1500ns;
constexpr Duration kSearchStep = 30us;
// So that each pair finds its connection idle, even on a long deadline.
constexpr size_t kConnections = 32;
// A timer may be late by this much, which is more than the aim can bear.
constexpr Duration kSpin = 120us;

void spin_until(RealTime time) {
  while (real_now() < time) {
  }
}

}  // namespace

void PairAim::observe(Duration sent_at_phase, bool was_split) {
  const bool is_lost = unsplit_ >= kLostAfter;
  unsplit_ = was_split ? 0 : unsplit_ + 1;
  if (is_lost) {
    phase_ = was_split ? sent_at_phase : phase_ - outwards_ * kSearchStep;
  } else {
    phase_ += outwards_ * (was_split ? (kOneSplitIn - 1) * kStep : -kStep);
  }
  phase_ = (phase_ + tick_) % tick_;
}

Result<> send_pipelined_pairs(const std::string& url, std::shared_ptr<net::Tls> tls, Duration tick,
                              Pairing pairing, RealTime end,
                              std::vector<ChannelReading>& readings) {
  net::EventLoop loop;
  ProbeClient client(loop, url, tls);
  std::deque<http::Client> connections;
  while (connections.size() < kConnections) {
    connections.emplace_back(loop,
                             http::Client::Options{.tls = tls, .connections = 1, .pipeline = 64});
  }
  const std::string target = url + "/";
  PairAim aim(tick, pairing.end);
  size_t pairs = 0;
  const auto send_pair = [&](RealTime due, Duration phase) {
    http::Client& connection = connections[pairs++ % kConnections];
    const auto first = std::make_shared<std::optional<SpyReply>>();
    spin_until(due - pairing.lead);
    client.fetch(connection, target, [&, first](const Response& response) {
      *first = SpyReply::read(response, loop.now());
    });
    spin_until(due);
    client.fetch(connection, target, [&, first, due, phase](const Response& response) {
      ChannelReading& reading = readings.emplace_back(ChannelReading{due});
      const std::optional<SpyReply> second = SpyReply::read(response, loop.now());
      if (!*first || !second) return;
      reading.value = second->taken - (*first)->taken;
      aim.observe(phase, *reading.value > tick / 4);
    });
  };
  client.repeat_from(loop.now(), tick, end - 3 * tick, [&](RealTime now) {
    const Duration phase = aim.phase();
    const RealTime due = now + tick + phase;
    client.after(due - pairing.lead - kSpin - loop.now(),
                 [&, due, phase] { send_pair(due, phase); });
  });
  return client.run(end);
}

}  // namespace tercet::leak
