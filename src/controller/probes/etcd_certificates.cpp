#include "controller/probes/etcd_certificates.h"

#include "cluster/api/verbs.h"

namespace tercet::controller {
namespace {

constexpr Duration kFirstLook = 5s;
constexpr Duration kPeriod = 1min;
constexpr Duration kProbeTimeout = 2s;

}  // namespace

EtcdCertificates::EtcdCertificates(node::Node& node)
    : node_(node), timer_(node.loop().make_timer([this] { probe_all(); })) {
  for (const std::string& endpoint : node.options().etcd) {
    const net::Origin origin = net::parse_origin(endpoint).value();
    if (origin.secure && node.client_tls()) members_.push_back({origin.server, {endpoint}});
  }
  node.router().add(api::verbs::kEtcdCredentials,
                    [this](const node::Exchange& exchange) { answer(exchange); });
  timer_->set(node.loop().now() + kFirstLook);
}

void EtcdCertificates::answer(const node::Exchange& exchange) {
  if (members_.empty()) return exchange.reply(std::vector<api::EtcdCredentialsView>());
  callers_.push_back(exchange);
  probe_all();
}

void EtcdCertificates::probe_all() {
  timer_->set(node_.loop().now() + kPeriod);
  if (unanswered_ > 0) return;
  unanswered_ = members_.size();
  for (Probed& member : members_) {
    member.probe = std::make_unique<net::ServerProbe>(
        node_.loop(), member.server, *node_.client_tls(), kProbeTimeout,
        [this, &member](const Result<net::ServerFacts>& facts) { take(member, facts); });
  }
}

void EtcdCertificates::take(Probed& member, const Result<net::ServerFacts>& facts) {
  member.view.fault = facts ? "" : facts.error().message;
  if (facts) {
    member.view.node = facts->node;
    member.view.fingerprint = facts->fingerprint;
    member.view.authorities.assign(facts->authorities.begin(), facts->authorities.end());
    member.expiry = facts->expiry;
  }
  if (--unanswered_ > 0) return;
  std::vector<api::EtcdCredentialsView> views;
  for (const Probed& each : members_) views.push_back(each.view);
  for (const node::Exchange& caller : std::exchange(callers_, {})) caller.reply(views);
}

void EtcdCertificates::measure(node::Metrics& metrics) const {
  for (const Probed& member : members_) {
    if (member.expiry)
      node::measure_expiry(metrics, "etcd at " + member.server.address(), *member.expiry);
  }
}

}  // namespace tercet::controller
