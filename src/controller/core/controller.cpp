#include "controller/core/controller.h"

#include "cluster/membership/keys.h"
#include "controller/core/leader.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

using namespace cluster;

Result<std::unique_ptr<Controller>> Controller::open(Context context, ControllerRecord self,
                                                     const Advertise& advertise) {
  std::unique_ptr<Controller> controller(new Controller(std::move(context), std::move(self)));
  TERCET_TRY(controller->join(advertise));
  return controller;
}

Controller::Controller(Context context, ControllerRecord self)
    : context_(std::move(context)),
      self_(std::move(self)),
      detector_(context_),
      mirror_(context_, keys::kState, std::bind_front(&Controller::follow, this)),
      election_(context_, mirror_, self_,
                [this](PulseRecord pulse, Store::Revision term) {
                  context_.log("elected leader");
                  leader_ = std::make_unique<Leader>(context_, mirror_, detector_, pulse, term);
                  pulse_seen_at_ = context_.loop.now();
                }),
      timer_(context_.loop.make_timer([this] { tick(); })) {}

Controller::~Controller() = default;

Result<> Controller::join(const Advertise& advertise) {
  auto listener =
      context_.network.listen(self_.address, std::bind_front(&FailureDetector::accept, &detector_));
  TERCET_TRY(listener);
  listener_ = std::move(*listener);
  self_.address = advertise(listener_->address());
  uplink_.emplace(context_,
                  Uplink::identify(context_.loop, Role::kController, keys::kControllers, self_),
                  mirror_, Uplink::Handler{});
  tick();
  return {};
}

void Controller::follow(const std::vector<Store::Item>& changes) {
  for (const Store::Item& item : changes) {
    if (item.key == keys::kPulse) pulse_seen_at_ = context_.loop.now();
    if (item.key == keys::kLeader && leader_ && item.modified > leader_->term()) step_down();
    if (item.key.starts_with(keys::kTenants)) {
      note_token(item.key.substr(keys::kTenants.size()),
                 context_.read<TenantRecord>(item).value_or(TenantRecord{}).token_hash);
    }
    for (const auto& [role, prefix] : keys::kRegisters) {
      if (!item.key.starts_with(prefix)) continue;
      const auto node = context_.read<NodeRecord>(item);
      detector_.enrol(role, item.key.substr(prefix.size()), node ? node->incarnation : 0);
    }
  }
}

void Controller::tick() {
  const RealTime now = context_.loop.now();
  timer_->set(now + timings::kTick);
  detector_.tick();
  if (!leader_) return election_.consider(uplink_->hears_leader());
  leader_->tick();
  if (leader_->is_deposed()) return step_down();
  if (leader_->is_out_of_touch() && now >= next_resignation_) {
    next_resignation_ = now + timings::kResignationGap;
    return step_down();
  }
  if (now - pulse_seen_at_ > timings::kMaxEtcdLag) {
    pulse_seen_at_ = now;
    mirror_.refresh();
  }
}

void Controller::step_down() {
  context_.log("no longer the leader");
  election_.stand_back();
  std::exchange(leader_, nullptr)->end();
}

bool Controller::leads() const { return leader_ && leader_->is_ready(); }

std::optional<ControllerRecord> Controller::leader() const {
  if (leads()) return self_;
  auto leader = context_.read<ControllerRecord>(mirror_.get(keys::kLeader));
  return leader && leader->id != self_.id ? leader : std::nullopt;
}

std::optional<std::string> Controller::tenant_of(const std::string& token_hash) const {
  const auto found = tenants_.find(token_hash);
  return found == tenants_.end() ? std::nullopt : std::optional(found->second);
}

Outcome<> Controller::check_leads() const {
  if (leads()) return {};
  return refuse(Refusal::Kind::kNotLeader, "{} does not lead: ask another controller, or wait",
                self_.id);
}

template <class T>
bool Controller::takes_command(const Done<T>& done) const {
  const Outcome<> able = check_leads().and_then([this] { return leader_->check_writable(); });
  if (!able) done(tl::unexpected(able.error()));
  return able.has_value();
}

Outcome<Status> Controller::status() const {
  return check_leads().map([this] { return leader_->reporter().status(self_); });
}

Outcome<GuestStatus> Controller::guest_status(const std::string& name) const {
  return check_leads().and_then([&] { return leader_->reporter().guest_status(name); });
}

void Controller::deploy(Deployment deployment, Done<GuestStatus> done) {
  if (!takes_command(done)) return;
  if (leader_->rebuilder().is_under_way()) {
    return done(refuse(Refusal::Kind::kNotYet,
                       "the cluster is being rebuilt: try again once `tercet rebuild` has ended"));
  }
  leader_->commands().deploy(std::move(deployment), std::move(done));
}

void Controller::upgrade(UpgradeOrder order, Done<GuestStatus> done) {
  if (takes_command(done)) leader_->upgrader().start(std::move(order), std::move(done));
}

void Controller::stop(const std::string& name, const std::optional<std::string>& tenant,
                      Done<> done) {
  if (takes_command(done)) leader_->commands().stop(name, tenant, std::move(done));
}

void Controller::move(const std::string& name, const GatewayId& gateway, Done<GuestStatus> done) {
  if (takes_command(done)) leader_->commands().move(name, gateway, std::move(done));
}

void Controller::force_recovery(const std::string& name, Done<> done) {
  if (takes_command(done)) leader_->commands().force_recovery(name, std::move(done));
}

void Controller::drain(const HostId& host, bool draining, Done<> done) {
  if (takes_command(done)) leader_->commands().drain(host, draining, std::move(done));
}

void Controller::forget(const std::string& node, Done<> done) {
  if (takes_command(done)) leader_->commands().forget(node, std::move(done));
}

void Controller::discard(GuestId guest, Done<> done) {
  if (takes_command(done)) leader_->commands().discard(guest, std::move(done));
}

void Controller::rebuild(RebuildOrder order, Done<RebuildReport> done) {
  if (takes_command(done)) leader_->rebuilder().start_round(std::move(order), std::move(done));
}

// A token that has just been issued works here at once, before the mirror shows it.
void Controller::set_token(const std::string& tenant, const std::string& token_hash, Done<> done) {
  if (!takes_command(done)) return;
  leader_->commands().set_token(tenant, token_hash,
                                [this, tenant, token_hash, done](const Outcome<>& outcome) {
                                  if (outcome) note_token(tenant, token_hash);
                                  done(outcome);
                                });
}

void Controller::set_quota(const std::string& tenant, uint32_t max_guests, Done<> done) {
  if (takes_command(done)) leader_->commands().set_quota(tenant, max_guests, std::move(done));
}

void Controller::note_token(const std::string& tenant, const std::string& token_hash) {
  std::erase_if(tenants_, [&](const auto& entry) { return entry.second == tenant; });
  if (!token_hash.empty()) tenants_[token_hash] = tenant;
}

}  // namespace tercet::controller
