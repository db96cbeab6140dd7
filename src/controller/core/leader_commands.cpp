// What an operator or a tenant can have the leader do.
#include "cluster/membership/keys.h"
#include "controller/core/leader.h"

namespace tercet::controller {

using namespace cluster;
using Kind = Refusal::Kind;

// A deployment waits for the guest to be ready or to halt, but some guests compute for ever.
constexpr Duration kStartUpPatience = 3s;

Outcome<> Leader::check_writable() const {
  if (!chain_.stuck()) return {};
  return refuse(Kind::kUnavailable,
                "etcd does not answer, so nothing can be changed: guests serve on meanwhile");
}

Outcome<const Guest*> Leader::find_guest(const std::string& name) const {
  if (const Guest* guest = ledger_.find(name)) return guest;
  return no_such_guest(name);
}

void Leader::deploy(Deployment deployment, Done<GuestStatus> done) {
  // A guest that failed to start has no state to lose, and was kept only for its log.
  const Guest* namesake = ledger_.find(deployment.spec.name);
  if (namesake && namesake->record.spec.tenant == deployment.spec.tenant && namesake->report &&
      namesake->report->lifecycle == Lifecycle::kFailedToStart) {
    ledger_.remove(namesake->id());
  }
  starter_.start(std::move(deployment), [this, done](const Outcome<GuestId>& guest) {
    guest ? await_serving(*guest, {}, done, kStartUpPatience) : done(tl::unexpected(guest.error()));
  });
}

void Leader::stop(const std::string& name, const std::optional<std::string>& tenant, Done<> done) {
  if (starter_.cancel(name, tenant)) return done({});
  const Guest* guest = ledger_.find(name);
  if (!guest || (tenant && *tenant != guest->record.spec.tenant)) {
    return done(no_such_guest(name));
  }
  ledger_.remove(guest->id());
  chain_.when_committed(std::move(done));
}

void Leader::move(const std::string& name, const GatewayId& gateway, Done<GuestStatus> done) {
  const Outcome<const Guest*> found = find_guest(name);
  if (!found) return done(tl::unexpected(found.error()));
  const Guest& guest = **found;
  if (!gateways_.takes_guests(gateway)) {
    return done(refuse(Kind::kNotFound, "no gateway {} is up: see `tercet status`", gateway));
  }
  ledger_.choose_gateway(guest.id(), gateway);
  if (guest.assignment().gateway == gateway) return await_serving(guest.id(), {}, std::move(done));
  gateways_.move(guest, gateway);
  await_serving(guest.id(), {guest.assignment().epoch.value + 1}, std::move(done));
}

void Leader::force_recovery(const std::string& name, Done<> done) {
  const Outcome<const Guest*> found = find_guest(name);
  if (!found) return done(tl::unexpected(found.error()));
  const Guest& guest = **found;
  if (!guest.report || gateways_.is_orphan(guest)) {
    return done(
        refuse(Kind::kNotYet, "no gateway has tried to recover {} yet: see that one is up", name));
  }
  if (!guest.is(GuestState::kRecovering)) {
    return done(
        refuse(Kind::kConflict, "{} is not waiting for its hosts, so there is no need", name));
  }
  context_.log(fmt::format("{}: an operator forces its recovery", name));
  Assignment assignment = gateways_.handed_to(guest.assignment().gateway, guest.assignment());
  assignment.forced = true;
  ledger_.reassign(guest.id(), std::move(assignment));
  chain_.when_committed(std::move(done));
}

void Leader::drain(const HostId& host, bool draining, Done<> done) {
  if (!ledger_.hosts().contains(host)) {
    return done(refuse(Kind::kNotFound, "there is no host {}: see `tercet status`", host));
  }
  ledger_.set_draining(host, draining, roster_.is_up(Role::kHost, host.value));
  for (const GuestId guest : ledger_.guests_on(host)) seats_.review(guest);
  chain_.when_committed(std::move(done));
}

void Leader::forget(const std::string& node, Done<> done) {
  for (const auto& [role, prefix] : keys::kRegisters) {
    const Store::Item item = mirror_.get(prefix + node);
    if (!item.value) continue;
    if (roster_.node(role, node).liveness != Liveness::kDown) {
      return done(refuse(Kind::kConflict, "{} is not down: stop it first", node));
    }
    if (role == Role::kHost && ledger_.hosts().contains({node})) {
      ledger_.forget_host({node});
    } else {
      chain_.append({{item.key, std::nullopt}});
    }
    return chain_.when_committed(std::move(done));
  }
  done(refuse(Kind::kNotFound, "there is no node {}: see `tercet status`", node));
}

void Leader::discard(GuestId guest, Done<> done) {
  if (const Outcome<> ordered = kept_.discard(guest); !ordered) return done(ordered);
  context_.log(fmt::format("an operator discards what hosts keep of guest {}", guest));
  chain_.when_committed(std::move(done));
}

void Leader::set_token(const std::string& tenant, const std::string& token_hash, Done<> done) {
  if (const Result<> named = check_name("tenant", tenant); !named) {
    return done(refuse(Kind::kInvalid, "{}", named.error().message));
  }
  Store::Write write{keys::kTenants + tenant};
  if (!token_hash.empty()) write.value = print_record(TenantRecord{token_hash});
  chain_.append({std::move(write)});
  chain_.when_committed(std::move(done));
}

}  // namespace tercet::controller
