#include "controller/probes/etcd_health.h"

#include "cluster/api/verbs.h"

namespace tercet::controller {
namespace {

constexpr Duration kBetweenQuestions = 5s;

}  // namespace

EtcdHealth::EtcdHealth(node::Node& node)
    : loop_(node.loop()),
      endpoints_(node.options().etcd),
      client_(node.loop(), {.tls = node.client_tls()}),
      timer_(loop_.make_timer([this] { ask_periodically(); })) {
  node.router().add(api::verbs::kEtcdHealth, [this](const node::Exchange& exchange) {
    ask_members([exchange](const Members& members) { exchange.reply(members); });
  });
  ask_periodically();
}

void EtcdHealth::ask_periodically() {
  ask_members([this](const Members&) { timer_->set(loop_.now() + kBetweenQuestions); });
}

void EtcdHealth::ask_members(const std::function<void(const Members&)>& done) {
  const auto members = std::make_shared<Members>();
  for (const std::string& endpoint : endpoints_) {
    client_.send({"GET", endpoint + "/health"}, 2s, [=, this](const Result<Response>& health) {
      std::string& fault = members->emplace_back(api::EtcdHealthView{endpoint}).fault;
      if (!health) {
        fault = "down, or cut off from its peers: " + health.error().message;
      } else if (health->status != 200) {
        fault = fmt::format("it says {:.200}", health->body);
      }
      is_healthy_[endpoint] = fault.empty();
      if (members->size() == endpoints_.size()) done(*members);
    });
  }
}

void EtcdHealth::measure(node::Metrics& metrics) const {
  for (const auto& [endpoint, is_healthy] : is_healthy_) {
    metrics.gauge("tercet_etcd_member_healthy", "Whether it could take part in a write.",
                  is_healthy ? 1 : 0, {{"endpoint", endpoint}});
  }
}

}  // namespace tercet::controller
