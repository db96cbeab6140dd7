#include "controller/probes/etcd_health.h"

#include "cluster/api/verbs.h"

namespace tercet::controller {

EtcdHealth::EtcdHealth(node::Node& node)
    : endpoints_(node.options().etcd), client_(node.loop(), {.tls = node.client_tls()}) {
  node.router().add(api::verbs::kEtcdHealth,
                    [this](const node::Exchange& exchange) { ask_members(exchange); });
}

void EtcdHealth::ask_members(const node::Exchange& exchange) {
  const auto members = std::make_shared<std::vector<api::EtcdHealthView>>();
  for (const std::string& endpoint : endpoints_) {
    client_.send({"GET", endpoint + "/health"}, 2s, [=, this](const Result<Response>& health) {
      std::string& fault = members->emplace_back(api::EtcdHealthView{endpoint}).fault;
      if (!health) {
        fault = "down, or cut off from its peers: " + health.error().message;
      } else if (health->status != 200) {
        fault = fmt::format("it says {:.200}", health->body);
      }
      if (members->size() == endpoints_.size()) exchange.reply(*members);
    });
  }
}

}  // namespace tercet::controller
