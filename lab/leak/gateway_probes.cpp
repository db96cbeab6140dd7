#include "lab/leak/gateway_probes.h"

#include <netdb.h>
#include <sys/socket.h>

#include <future>

#include "lab/leak/pinger.h"
#include "lab/load/waiting.h"
#include "platform/os/address.h"
#include "platform/os/descriptor.h"

namespace tercet::leak {
namespace {

// A new connection costs the gateway far more than a request does.
constexpr double kConnectingShare = 0.1;
constexpr double kHandshakeRate = 20;
constexpr double kHealthCheckShare = 0.25;
constexpr double kPingShare = 1;
constexpr double kAdminPortShare = 0.5;

// The kernel answers these. Our streams do not say when they are connected, so this blocks.
Result<> time_connects(const net::HostPort& server, double rate, RealTime end,
                       std::vector<ChannelReading>& readings) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(server.host.c_str(), std::to_string(server.port).c_str(), &wanted, &found) != 0) {
    return fail("cannot resolve {}", server.host);
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> address(found, freeaddrinfo);

  load::Random random(load::Random::fresh_seed());
  while (real_now() < end) {
    const net::Descriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const timeval patience{.tv_sec = 2};
    setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
    // A reset frees the port at once, of which there would soon be none left.
    const linger reset{.l_onoff = 1};
    setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    ChannelReading& reading = readings.emplace_back(ChannelReading{real_now()});
    if (connect(socket.get(), address->ai_addr, address->ai_addrlen) == 0) {
      reading.value = real_now() - reading.sent;
    }
    TERCET_TRY(load::wait_until(real_now() + random.wait(rate)));
  }
  return {};
}

}  // namespace

Result<> probe_gateway(const std::string& guest_url, const std::string& admin_url,
                       std::shared_ptr<net::Tls> tls, double rate, RealTime end,
                       ChannelReadings& readings) {
  const ByteView origin = net::split_url(guest_url).origin;
  const Result<net::Origin> parsed = net::parse_origin(origin);
  TERCET_TRY(parsed);
  if (parsed->secure && !tls) return fail("there is no certificate with which to trust {}", origin);
  auto connects = std::async(std::launch::async, [&] {
    return time_connects(parsed->server, rate * kConnectingShare, end, readings[kConnect]);
  });

  net::EventLoop loop;
  ProbeClient client(loop, guest_url, tls);
  // A gateway holds its answers back, and no probe may wait for the one before it.
  const http::Client::Options options{.tls = tls, .connections = 256};
  const auto kept = std::make_shared<http::Client>(loop, options);
  const auto time = [&](Channel channel, std::shared_ptr<http::Client> http,
                        const std::string& url) {
    client.fetch(*http, url, [&, channel, http, sent = loop.now()](const Response& response) {
      readings[channel].push_back({sent});
      if (response.status != 0) readings[channel].back().value = loop.now() - sent;
    });
  };
  const std::string nowhere = fmt::format("{}/nowhere", origin);
  client.repeat(rate, end, [&](RealTime) { time(kNotFound, kept, nowhere); });
  const std::string health = fmt::format("{}/health", origin);
  client.repeat(rate * kHealthCheckShare, end, [&](RealTime) { time(kHealthCheck, kept, health); });
  client.repeat(rate * kAdminPortShare, end,
                [&](RealTime) { time(kAdminPort, kept, admin_url + "/health"); });
  client.repeat(kHandshakeRate, end, [&](RealTime) {
    time(kFirstAnswer, std::make_shared<http::Client>(loop, options), nowhere);
  });
  std::deque<Pinger> pingers;
  while (static_cast<double>(pingers.size()) * Pinger::kMostRate < rate * kPingShare) {
    pingers.emplace_back(loop, *parsed, tls, readings[kPing]);
  }
  size_t pings = 0;
  client.repeat(rate * kPingShare, end,
                [&](RealTime) { pingers[pings++ % pingers.size()].ping(); });
  TERCET_TRY(client.run(end));
  return connects.get();
}

}  // namespace tercet::leak
