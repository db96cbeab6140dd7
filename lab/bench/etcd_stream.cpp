#include "lab/bench/etcd_stream.h"

#include <absl/strings/escaping.h>

#include "platform/etcd/metrics.h"

namespace tercet::bench {
namespace {

constexpr uint64_t kKeys = 100'000;

}  // namespace

EtcdStream::EtcdStream(net::EventLoop& loop, BenchRun& run, const Bodies& bodies,
                       const load::GuestClient::Options& options, const std::string& member,
                       load::ArrivalRate pace, uint64_t seed)
    : LoadStream(loop, run, pace, seed),
      bodies_(bodies),
      random_(~seed),
      caller_(loop, member, none_, options) {}

void EtcdStream::issue(RealTime intended) {
  Bytes value = "{";
  bodies_.finish(value, random_);
  const std::string key = fmt::format("bench/{}", random_.below(kKeys));
  auto message = std::make_shared<const load::Message>(
      load::Message{.method = "POST",
                    .path = "/v3/kv/put",
                    .body = fmt::format(R"({{"key":"{}","value":"{}"}})", absl::Base64Escape(key),
                                        absl::Base64Escape(value))});
  caller_.call(std::move(message), [this, intended](load::Ending ending, const Response& response) {
    if (ending != load::Ending::kAnswered) return abandoned(ending == load::Ending::kRefused);
    answered();
    if (response.status != 200 || response.body.find("\"revision\"") == ByteView::npos) {
      return figures_.note_failure(&Counts::wrong,
                                   fmt::format("got {} {}", response.status, response.body));
    }
    add_latency(intended);
    ++figures_.counts.verified;
    count_reply();
  });
}

Result<std::vector<api::NodeCounters>> etcd_counters(const std::vector<std::string>& members) {
  std::vector<api::NodeCounters> counters;
  for (const std::string& member : members) {
    const std::string url = member + "/metrics";
    const auto page = http::fetch({.method = "GET", .target = url}, 5s);
    TERCET_TRY(page);
    const auto cpu_seconds = etcd::read_metric(page->body, "process_cpu_seconds_total");
    if (!cpu_seconds) return fail("{} does not give its CPU time. Is it etcd?", url);
    counters.push_back({.id = member, .role = "etcd", .cpu_seconds = *cpu_seconds});
  }
  return counters;
}

}  // namespace tercet::bench
