#include "controller/probes/etcd_usage.h"

#include "cluster/api/verbs.h"

#include "platform/etcd/metrics.h"

namespace tercet::controller {
namespace {

api::NodeCounters read_counters(const std::string& endpoint, ByteView page) {
  const auto metric = [&](ByteView name) { return etcd::read_metric(page, name).value_or(0); };
  return {.id = endpoint,
          .role = "etcd",
          .incarnation = static_cast<uint64_t>(metric("process_start_time_seconds")),
          .cpu_seconds = metric("process_cpu_seconds_total"),
          .resident_bytes = static_cast<uint64_t>(metric("process_resident_memory_bytes"))};
}

}  // namespace

EtcdUsage::EtcdUsage(node::Node& node)
    : endpoints_(node.options().etcd), client_(node.loop(), {.tls = node.client_tls()}) {
  node.router().add(api::verbs::kEtcdCounters,
                    [this](const node::Exchange& exchange) { gather(exchange); });
}

void EtcdUsage::gather(const node::Exchange& exchange) {
  struct WantHoldings {
    size_t unanswered = 0;
    std::vector<api::NodeCounters> members;
  };
  auto survey = std::make_shared<WantHoldings>(WantHoldings{endpoints_.size()});
  for (const std::string& endpoint : endpoints_) {
    client_.send({"GET", endpoint + "/metrics"}, 2s, [=](const Result<Response>& page) {
      if (page && page->status == 200) {
        survey->members.push_back(read_counters(endpoint, page->body));
      }
      if (--survey->unanswered == 0) exchange.reply(survey->members);
    });
  }
}

}  // namespace tercet::controller
