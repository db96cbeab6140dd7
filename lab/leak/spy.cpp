#include "lab/leak/spy.h"

#include <algorithm>

#include "common/base/clock.h"

namespace tercet::leak {
namespace {

constexpr Duration kTimedWork = 160ms;  // So that ticks hardly count.
constexpr int kTimings = 5;

}  // namespace

size_t allowed_bytes(Duration time) {
  return static_cast<size_t>(0.95 * (GuestSpec{}.bandwidth_mib << 20) * to_seconds(time));
}

load::Message computation(Burden burden, size_t amount) {
  return {.path = fmt::format("/{}/{}", burden == Burden::kSlowCode ? "slow" : "miss", amount)};
}

double work_in(Burden burden, Duration time) {
  return to_milliseconds(time) * (burden == Burden::kSlowCode ? 5 : 4000);
}

load::Message large_body(size_t bytes) {
  return {.method = "POST", .path = "/", .body = Bytes(bytes, 'x')};
}

std::optional<SpyReply> SpyReply::read(const Response& response, RealTime received) {
  const auto taken = load::integer_field(response.body, "now_ns");
  const auto spent = load::integer_field(response.body, "spent_ns");
  if (!taken || !spent) return std::nullopt;
  return SpyReply{received, Duration(*taken), Duration(*spent),
                  load::integer_field(response.body, "call_status") != 200};
}

api::DeployRequest named_afresh(api::DeployRequest deployment, std::string_view role) {
  deployment.name = fmt::format("leak-{}-{:06x}", role, load::Random::fresh_seed() >> 40);
  if (deployment.tenant.empty()) deployment.tenant = deployment.name;
  deployment.data_mib = 1;
  return deployment;
}

Result<std::unique_ptr<DeployedGuest>> DeployedGuest::deploy(const client::Cluster& cluster,
                                                             const api::DeployRequest& deployment,
                                                             ByteView wasm) {
  return cluster.deploy(deployment, wasm).map([&](api::GuestView status) {
    return std::unique_ptr<DeployedGuest>(new DeployedGuest(cluster, std::move(status)));
  });
}

std::vector<std::string> seats_of(const api::GuestView& guest) {
  std::vector<std::string> seats;
  for (const api::ReplicaView& replica : guest.replicas) {
    if (!replica.learner) seats.push_back(replica.host);
  }
  return seats;
}

Result<double> measure_work_rate(const client::Cluster& cluster, const std::string& host,
                                 Burden burden, ByteView spy_wasm) {
  api::DeployRequest single{.on = {host},
                            .timing = "none",
                            .memory_mib = kSmallMemoryMib,
                            .key_limit = kSmallKeyLimit,
                            .key_history = kSmallKeyLimit};
  if (burden == Burden::kCacheMisses) single.env = {kCycleSetting};
  const auto guest = DeployedGuest::deploy(cluster, named_afresh(single, "survey"), spy_wasm);
  TERCET_TRY(guest);
  const std::string& url = (*guest)->status().url;
  net::EventLoop loop;
  load::Gateways no_others;
  load::GuestClient caller(loop, url, no_others,
                           {.http = {.tls = cluster.tls()}, .try_timeout = 10s});
  const auto median_time = [&](size_t amount) -> Result<Duration> {
    std::vector<Duration> times;
    for (int timing = 0; timing < kTimings; ++timing) {
      const RealTime sent = real_now();
      caller.call(std::make_shared<const load::Message>(computation(burden, amount)),
                  [&](load::Ending ending, const Response&) {
                    if (ending == load::Ending::kAnswered) times.push_back(real_now() - sent);
                    loop.stop();
                  });
      loop.run();
      if (std::ssize(times) <= timing) return fail("{} does not answer", url);
    }
    std::ranges::sort(times);
    return times[kTimings / 2];
  };
  const Result<Duration> idle = median_time(0);
  TERCET_TRY(idle);
  const auto amount = static_cast<size_t>(work_in(burden, kTimedWork));
  return median_time(amount).map(
      [&](Duration busy) { return amount / to_seconds(std::max<Duration>(busy - *idle, 5ms)); });
}

}  // namespace tercet::leak
