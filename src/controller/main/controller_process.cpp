// `tercet controller`: a Controller, with the management API on its admin port.
#include "controller/main/controller_process.h"

#include <algorithm>

#include "cluster/membership/module_fetcher.h"
#include "controller/commands/host_name.h"
#include "controller/core/bystander.h"
#include "controller/core/controller.h"
#include "controller/main/archive_verbs.h"
#include "controller/main/credential_verbs.h"
#include "controller/main/guest_verbs.h"
#include "controller/main/operator_verbs.h"
#include "controller/main/query_verbs.h"
#include "controller/main/views.h"
#include "controller/probes/etcd_certificates.h"
#include "controller/probes/etcd_health.h"
#include "controller/probes/etcd_usage.h"
#include "node/core/node.h"
#include "platform/disk/folder_disk.h"
#include "platform/os/address.h"
#include "platform/os/origin_pattern.h"

namespace tercet::controller {
namespace {

template <class Item>
void measure_states(node::Metrics& metrics, const char* name, const char* help,
                    const std::vector<Item>& items, std::initializer_list<const char*> states) {
  for (const char* state : states) {
    metrics.gauge(name, help, std::ranges::count(items, state, &Item::state), {{"state", state}});
  }
}

void measure_yields(node::Metrics& metrics, const std::vector<api::GuestView>& guests) {
  const auto measure = [&](const char* rule, std::vector<std::string> api::YieldsView::*where) {
    const auto yields = [&](const api::GuestView& guest) { return !(guest.yields.*where).empty(); };
    metrics.gauge("tercet_placement_yields",
                  "Guests for which a rule that keeps tenants apart does not hold.",
                  std::ranges::count_if(guests, yields), {{"rule", rule}});
  };
  measure("meets-own", &api::YieldsView::meets_own_on);
  measure("covered", &api::YieldsView::covered_by);
  measure("shares-gateway", &api::YieldsView::shares_gateway_on);
}

void measure_cluster(node::Metrics& metrics, const api::ClusterView& status) {
  measure_states(metrics, "tercet_hosts", "Hosts in each state.", status.hosts,
                 {"up", "down", "draining", "drained"});
  measure_states(metrics, "tercet_gateways", "Gateways in each state.", status.gateways,
                 {"up", "down"});
  measure_states(metrics, "tercet_guests", "Guests in each state.", status.guests,
                 {"starting", "recovering", "serving", "paused", "halted"});
  uint64_t free_slots = 0;
  for (const api::HostView& host : status.hosts) {
    if (host.state == "up") free_slots += host.slots - std::min(host.slots, host.replicas);
  }
  metrics.gauge("tercet_free_slots", "Empty slots on hosts that are up.", free_slots);
  metrics.gauge("tercet_damaged_records", "Records in etcd that cannot be used.",
                status.damaged_records.size());
  metrics.gauge("tercet_guests_without_spare",
                "Guests that the loss of the wrong host or machine would leave paused.",
                status.guests_without_spare);
  metrics.gauge("tercet_spare_machines", "Machines whose loss there is room for.",
                status.spare_machines);
  metrics.gauge("tercet_spare_zones", "Zones whose loss there is room for.", status.spare_zones);
  metrics.gauge("tercet_zones", "Zones that have hosts.", status.zones);
  metrics.gauge("tercet_guests_sharing_a_zone", "Guests with two seats in one zone.",
                status.guests_sharing_a_zone);
  metrics.gauge("tercet_guests_without_standby", "Large guests that have no standby ready.",
                std::ranges::count_if(status.guests, [](const api::GuestView& guest) {
                  return guest.standby_state != "ready" && guest.standby_state != "unneeded";
                }));
  metrics.gauge("tercet_guests_displaced",
                "Guests on a shared gateway instead of their tenant's own.",
                std::ranges::count(status.guests, true, &api::GuestView::displaced));
  measure_yields(metrics, status.guests);
}

class ControllerRole final : public node::NodeRole {
 public:
  ControllerRole(node::Node& node, const ControllerProcessOptions& options)
      : node_(node),
        options_(options),
        etcd_usage_(node),
        etcd_health_(node),
        etcd_certificates_(node) {}
  ~ControllerRole() override {
    if (bystander_) node_.side_loop().stop();
  }

  Result<> start() {
    for (const std::string& domain : options_.tenant_domains) TERCET_TRY(check_host_name(domain));
    for (const std::string& origin : options_.tenant_calls)
      TERCET_TRY(net::OriginPattern::parse(origin));
    TERCET_TRY(node_.check_link_exposure(options_.listen));
    const Result<Timing> timing = paced({}, options_.pacing);
    TERCET_TRY(timing);
    cluster::ControllerRecord self;
    node_.describe(self);
    self.address = options_.listen;
    if (!options_.no_bystander) TERCET_TRY(start_bystander(self));
    cluster::Context context = node_.context();
    if (options_.pacing.deadline_ms) context.deadline = timing->deadline;
    if (!options_.credentials.empty()) {
      const Result<std::string> key = node::Credentials{options_.credentials}.seal_key();
      TERCET_TRY(key);
      context.seal_key = *key;
    }
    auto controller =
        Controller::open(context, self, !options_.no_archive,
                         [this](const Address& bound) { return node_.advertised(bound); });
    TERCET_TRY(controller);
    controller_ = std::move(*controller);
    api_.emplace(node_, *controller_);
    serve_operator_verbs(*api_);
    credential_verbs_.emplace(*api_);
    query_verbs_.emplace(*api_, *timing);
    guest_verbs_.emplace(*api_, HouseRules{options_.tenant_calls, options_.tenant_domains, *timing,
                                           context.seal_key});
    serve_archive_verbs(*api_, *guest_verbs_);
    return {};
  }

  bool ready() const override { return controller_->leader().has_value(); }

  void measure(node::Metrics& metrics) const override {
    etcd_certificates_.measure(metrics);
    etcd_health_.measure(metrics);
    metrics.gauge("tercet_controller_leader", "Whether this controller leads.",
                  controller_->leads());
  }

  std::function<void(node::Metrics&)> measure_off_loop() const override {
    return [snapshot = controller_->snapshot()](node::Metrics& metrics) mutable {
      if (snapshot) measure_cluster(metrics, view(std::move(*snapshot).finish()));
    };
  }

 private:
  Result<> start_bystander(cluster::ControllerRecord& self) {
    Address address = options_.bystander;
    if (address.empty())
      address = net::HostPort{net::parse_address(options_.listen).value().host, 0}.address();
    TERCET_TRY(net::parse_address(address));
    TERCET_TRY(node_.check_link_exposure(address));
    if (!options_.shared_disk.empty()) {
      auto disk = net::open_disk(options_.shared_disk);
      TERCET_TRY(disk);
      shared_disk_ = std::move(*disk);
    }
    node::SideLoop& side = node_.side_loop();
    auto bystander = Bystander::open(side.loop(), side.network(), address, shared_disk_.get());
    TERCET_TRY(bystander);
    bystander_ = std::move(*bystander);
    self.bystander = node_.advertised(bystander_->address());
    self.has_shared_disk = shared_disk_ != nullptr;
    side.start();
    return {};
  }

  node::Node& node_;
  const ControllerProcessOptions& options_;
  EtcdUsage etcd_usage_;
  EtcdHealth etcd_health_;
  EtcdCertificates etcd_certificates_;
  std::unique_ptr<Disk> shared_disk_;
  std::unique_ptr<Bystander> bystander_;
  std::unique_ptr<Controller> controller_;
  std::optional<ManagementApi> api_;
  std::optional<CredentialVerbs> credential_verbs_;
  std::optional<QueryVerbs> query_verbs_;
  std::optional<GuestVerbs> guest_verbs_;
};

}  // namespace

Result<> run_controller(const ControllerProcessOptions& options) {
  // Room for the largest module in base64.
  const size_t largest_request = kMaxModuleSize * 3 / 2;
  // Each check of a module holds a thread, and status must not queue behind those.
  const unsigned bulk_threads = AdmissionQueue::kMaxRunning + 2;
  return node::Node::run<ControllerRole>(options, {.role = Role::kController,
                                                   .bulk_threads = bulk_threads,
                                                   .largest_request = largest_request});
}

}  // namespace tercet::controller
