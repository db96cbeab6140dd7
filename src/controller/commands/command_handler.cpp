#include "controller/commands/command_handler.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster/records/keys.h"
#include "common/base/format_rules.h"
#include "common/model/caller_identity.h"
#include "controller/policy/gateway_policy.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

using namespace cluster;
using Kind = Refusal::Kind;

// Every node keeps the list.
constexpr size_t kMaxRevoked = 4096;
// For each tenant. A change rewrites all of a guest's settings, and failovers queue behind it.
constexpr Duration kHoldChangeGap = 500ms;
constexpr uint32_t kHoldChangeBurst = 8;

namespace {

// Hold::kSalvage begins only in a forced recovery that the archive holds up, and never ends.
Outcome<> check_salvage(const Guest& guest, Hold next) {
  if (guest.record.spec.archive.value.hold == Hold::kSalvage) {
    return refuse(Kind::kUndone,
                  "{0} may lack calls that were made, and never serves again: the operator's "
                  "`tercet recover {0} --force` starts a fork of it",
                  guest.name());
  }
  const bool is_held_up = guest.assignment().forced && guest.is(GuestState::kRecovering) &&
                          guest.report->archive.value.wait.value != ArchiveWaitCause::kNone;
  if (next != Hold::kSalvage || is_held_up) return {};
  return refuse(Kind::kConflict, "no forced recovery of {} waits for its archive", guest.name());
}

}  // namespace

tl::unexpected<Refusal> CommandHandler::why_not_found(const std::string& name,
                                                      const Actor& by) const {
  const auto found = parts_.state.quarantined().find(name);
  const bool is_visible = found != parts_.state.quarantined().end() &&
                          (by.tenant.empty() || by.tenant == found->second.spec.tenant);
  return is_visible ? is_quarantined(name) : no_such_guest(name);
}

void CommandHandler::deploy(Deployment deployment, Done<GuestStatus> done) {
  parts_.deployer.start(std::move(deployment), [this, done](const Outcome<GuestId>& guest) {
    guest ? parts_.waiters.add(*guest, {}, done, timings::kStartUpPatience)
          : done(tl::unexpected(guest.error()));
  });
}

void CommandHandler::stop(const std::string& name, const std::optional<std::string>& tenant,
                          Done<> done, const Actor& by, const StopTerms& terms) {
  const Guest* guest = parts_.state.find(name);
  if (!guest && !terms.holder.empty()) return done(why_not_found(name, by));
  if (guest && !terms.holder.empty() && terms.holder != guest->record.holder)
    return done(hold_was_lost(name));
  if (parts_.deployer.cancel(name, tenant) && !guest) return done({});
  if (const auto found = parts_.state.quarantined().find(name);
      found != parts_.state.quarantined().end() &&
      (!tenant || *tenant == found->second.spec.tenant)) {
    Action action{"stop", name, found->second.spec.tenant};
    const Outcome<const Guest*> released =
        parts_.quarantine.release_for_stop(name, terms.is_forced);
    if (!released) return done(tl::unexpected(released.error()));
    guest = *released;
    if (!guest) {
      if (const auto lost = parts_.successions.find_missing(name))
        parts_.successions.give_up(*lost);
      return note(std::move(action), std::move(done), by);
    }
  }
  if (!guest || (tenant && *tenant != guest->tenant())) {
    return done(no_such_guest(name));
  }
  if (const Outcome<> safe = guard().check_stop(*guest); !safe && !terms.is_forced)
    return done(safe);
  parts_.stopper.start(*guest, std::move(done), by, terms);
}

void CommandHandler::find_final_backup(const std::string& state,
                                       const std::optional<std::string>& tenant, Done<> done) {
  if (parts_.successions.has_final_backup(state, tenant))
    return parts_.chain.when_committed(std::move(done));
  done(refuse(Kind::kNotFound, "no guest was stopped with that backup"));
}

Outcome<> CommandHandler::check_restorable(const std::string& name, const Actor& by) const {
  const Guest* guest = parts_.state.find(name);
  if (!guest) return why_not_found(name, by);
  return by.tenant.empty() ? Outcome<>() : parts_.deployer.check_tenant_could_restore(*guest);
}

void CommandHandler::move(const std::string& name, const GatewayId& gateway, Done<GuestStatus> done,
                          const Actor& by) {
  const Guest* found = parts_.state.find(name);
  if (!found) return done(why_not_found(name, by));
  const Guest& guest = *found;
  if (guest.is_being_stopped) return done(is_being_stopped(name));
  if (!parts_.state.observe(parts_.health).takes_guests(gateway)) {
    if (parts_.detector.may_yet_hear(Role::kGateway, gateway.value))
      return done(refuse(Kind::kNotYet, "{} is silent just now: try again", gateway));
    return done(refuse(Kind::kNotFound, "no gateway {} is up: see `tercet status`", gateway));
  }
  if (!parts_.state.gateways().at(gateway).may_serve(guest.tenant())) {
    return done(dedicated_to_another(gateway));
  }
  const bool is_there = guest.assignment().gateway == gateway && !parts_.health.is_orphan(guest);
  parts_.state.choose_gateway(guest.id(), gateway);
  parts_.actions.note(by, {.verb = "move", .subject = name, .detail = "to " + gateway.value});
  if (is_there) return parts_.waiters.add(guest.id(), {}, std::move(done));
  parts_.gateways.move(guest, gateway, Handover::Cause::kOrdered);
  parts_.waiters.add(guest.id(), {guest.assignment().epoch.value + 1}, std::move(done));
}

void CommandHandler::force_recovery(const std::string& name, Done<> done, const Actor& by) {
  const Guest* found = parts_.state.find(name);
  if (!found) return done(why_not_found(name, by));
  const Guest& guest = *found;
  if (!guest.report || parts_.health.is_orphan(guest)) {
    return done(
        refuse(Kind::kNotYet, "no gateway has tried to recover {} yet: see that one is up", name));
  }
  // A new epoch would throw away the gateway's log, which may be the only copy of some inputs.
  if (guest.is(GuestState::kPaused) && !guest.report->is_stranded.value) {
    return done(refuse(Kind::kConflict,
                       "the gateway of {} still has its log, which this would throw away. Start "
                       "the hosts that are left, add others, and keep that gateway running: it "
                       "fills the seats if it can, and if it cannot this is then accepted. If no "
                       "host has any of its files, only a backup can bring it back",
                       name));
  }
  if (!guest.is(GuestState::kRecovering) && !guest.is(GuestState::kPaused)) {
    return done(
        refuse(Kind::kConflict, "{} is not waiting for its hosts, so there is no need", name));
  }
  context_.log(fmt::format("{}: an operator forces its recovery", name));
  parts_.state.force_recovery(guest.id(), parts_.kept.most_forced_recoveries(guest.id()));
  note({"recover", name}, std::move(done), by);
}

void CommandHandler::drain(const HostId& host, bool draining, Done<> done, const Actor& by,
                           bool by_roll) {
  if (!parts_.state.hosts().contains(host)) {
    return done(refuse(Kind::kNotFound, "there is no host {}: see `tercet status`", host));
  }
  // The operator may take over a roll's drain, but no roll takes over or undoes the operator's.
  const bool is_rolls = parts_.state.is_drained_by_roll(host);
  if (draining ? parts_.state.is_draining(host) && (by_roll || !is_rolls) : by_roll && !is_rolls)
    return parts_.chain.when_committed(std::move(done));
  parts_.state.set_draining(host, draining, parts_.health.is_up(host), draining && by_roll);
  parts_.actions.note(by,
                      {.verb = "drain", .subject = host.value, .detail = draining ? "" : "undone"});
  parts_.seats.review(parts_.state.fleet().guests_on(host));
  parts_.chain.when_committed(std::move(done));
}

void CommandHandler::forget(const std::string& node, Done<> done, const Actor& by, bool is_forced) {
  for (const auto& [role, prefix] : keys::kRegisters) {
    const Store::Item item = parts_.mirror.get(prefix + node);
    if (!item.value) continue;
    if (parts_.detector.status_of(role, node).liveness != Liveness::kDown) {
      return done(refuse(Kind::kConflict, "{} is not down: stop it first", node));
    }
    if (role == Role::kHost) {
      parts_.state.forget_host({node});
    } else {
      parts_.chain.append({{item.key, std::nullopt}});
    }
    return note({.verb = "forget", .subject = node, .detail = is_forced ? "by force" : ""},
                std::move(done), by);
  }
  // One that is alive registers again.
  if (parts_.mirror.get(keys::kArchivers + node).value || parts_.archivers.is_a_peer(node)) {
    parts_.chain.append(
        {{keys::kArchivers + node, std::nullopt}, {keys::kForgottenArchivers + node, "{}"}});
    return note({"forget", node}, std::move(done), by);
  }
  done(refuse(Kind::kNotFound, "there is no node {}: see `tercet status`", node));
}

void CommandHandler::change_hold(const std::string& name, const HoldChange& change, Done<> done,
                                 const Actor& by) {
  const Guest* guest = parts_.state.find(name);
  if (!guest) return done(no_such_guest(name));
  if (guest->is_being_stopped) return done(is_being_stopped(name));
  if (!change.from.empty() && change.from != guest->record.holder) return done(hold_was_lost(name));
  GuestRecord record = guest->record;
  change.apply(record.spec);
  record.holder = change.to;
  if (const Outcome<> allowed = check_salvage(*guest, record.spec.archive.value.hold); !allowed)
    return done(allowed);
  if (!change.from.empty() && change.from == change.to &&
      record.spec.archive.value.hold == guest->record.spec.archive.value.hold) {
    if (guest->current_report()) return done({});
    return done(
        refuse(Kind::kNotYet, "the gateway of {} has not held it: see `tercet status`", name));
  }
  if (record.spec.archive.value.hold != Hold::kNone &&
      !format_rules::has_archive(record.spec.format))
    return done(
        refuse(Kind::kInvalid, "{} was deployed by an earlier release: upgrade it first", name));
  if (!by.tenant.empty() && !hold_changes_.try_emplace(by.tenant, kHoldChangeGap, kHoldChangeBurst)
                                 .first->second.take(context_.loop.now())) {
    return done(refuse(Kind::kNotYet, "too many holds have just been changed: try again"));
  }
  parts_.state.revise(std::move(record), guest->assignment());
  note({change.verb, name, guest->tenant(), change.detail}, std::move(done), by);
}

void CommandHandler::discard(GuestId guest, Done<> done, const Actor& by) {
  const std::vector<GuestId> missing = parts_.successions.missing();
  const auto lost = std::ranges::find_if(missing, [&](GuestId succession) {
    return parts_.successions.last_guest_of(succession) == guest;
  });
  const Outcome<> ordered = parts_.kept.discard(guest);
  if (!ordered && lost == missing.end()) return done(ordered);
  if (lost != missing.end()) parts_.successions.give_up(*lost);
  context_.log(fmt::format("an operator discards what hosts keep of guest {}", guest));
  note({"discard", std::to_string(guest.value)}, std::move(done), by);
}

void CommandHandler::set_token(const std::string& tenant, const TokenChange& change, Done<> done,
                               const Actor& by) {
  if (const Result<> named = check_name("tenant", tenant); !named) {
    return done(refuse(Kind::kInvalid, "{}", named.error().message));
  }
  const auto before = parts_.records.read<TenantRecord>(keys::kTenants + tenant);
  std::vector<std::string> hashes =
      change.applied_to({before.token_hash, before.former_token_hash});
  hashes.resize(2);
  TenantRecord after{hashes[0], hashes[1]};
  // The controller draws each token, so the last one may never have reached anybody, and the tenant
  // may still be using the one before.
  if (change.kind == TokenChange::Kind::kOverlap && !before.former_token_hash.empty()) {
    constexpr size_t kMostOlderTokens = 14;
    if (before.older_token_hashes.size() >= kMostOlderTokens) {
      return done(
          refuse(Kind::kConflict, "too many tokens of {} overlap: end the overlap first", tenant));
    }
    after.older_token_hashes = before.older_token_hashes;
    after.older_token_hashes.insert(after.older_token_hashes.begin(), before.former_token_hash);
  }
  parts_.chain.append({});
  parts_.records.write(keys::kTenants + tenant, after);
  note({"token", tenant, tenant, change.describe()}, std::move(done), by);
}

void CommandHandler::set_caller_token(const std::string& name, const TokenChange& change,
                                      Done<> done, const Actor& by) {
  const Guest* guest = parts_.state.find(name);
  if (!guest || (!by.tenant.empty() && by.tenant != guest->tenant())) {
    return done(why_not_found(name, by));
  }
  const auto changed = [&](const GuestSpec& spec) {
    return fmt::to_string(fmt::join(change.applied_to(caller_token_hashes(spec)), ","));
  };
  GuestRecord record = guest->record;
  // The upgrade's end would bring back the token that it was ordered with. Nor can the change wait
  // for that end, which never comes while the guest is paused.
  if (std::optional<Upgrade>& upgrade = record.spec.upgrade) {
    upgrade->to.caller_token_hash = changed(revised(record.spec, upgrade->to));
  }
  record.spec.caller_token_hash = changed(record.spec);
  const Result<> fits = check_key_headers(
      record.spec.upgrade ? revised(record.spec, record.spec.upgrade->to) : record.spec);
  if (!fits) return done(refuse(Kind::kInvalid, "{}", fits.error().message));
  Assignment& assignment = record.assignment;
  if (const Result<> room = check_room_for_token(change.hash, assignment.known_tokens); !room)
    return done(refuse(Kind::kConflict, "{}", room.error().message));
  if (change.kind == TokenChange::Kind::kFormer)
    note_former_token(record.spec, change.hash, assignment.known_tokens);
  parts_.state.revise(record, assignment, change.text);
  const auto await_gateways = [this, id = guest->id(), version = guest->assignment().version,
                               done = std::move(done)](const Outcome<>& committed) {
    committed ? parts_.token_waiters.add(id, version, done) : done(committed);
  };
  note({"caller-token", name, guest->tenant(), change.describe()}, await_gateways, by);
}

void CommandHandler::revoke(const std::string& node, Done<> done, const Actor& by, bool is_forced) {
  if (const Result<> named = check_name("node", node); !named) {
    return done(refuse(Kind::kInvalid, "{}", named.error().message));
  }
  if (parts_.mirror.under(keys::kRevoked).size() >= kMaxRevoked) {
    return done(refuse(
        Kind::kConflict,
        "{} nodes are revoked, and no more can be: `tercet rotate authority` shuts one out too",
        kMaxRevoked));
  }
  // Not even by force.
  const auto could_lead = [&](const Store::Item& item) {
    const std::string id = item.key.substr(keys::kControllers.size());
    return id != node && !guard().is_revoked(id);
  };
  if (std::ranges::none_of(parts_.mirror.under(keys::kControllers), could_lead)) {
    return done(refuse(Kind::kConflict, "{} is the only controller: start another first", node));
  }
  context_.log(fmt::format("an operator revokes {}", node));
  parts_.chain.append({});
  parts_.records.put(keys::kRevoked + node, revocation_under(context_.seal_key));
  note({.verb = "revoke", .subject = node, .detail = is_forced ? "by force" : ""}, std::move(done),
       by);
}

void CommandHandler::set_quota(const std::string& tenant, const Quota& changes, Done<> done,
                               const Actor& by) {
  if (const Outcome<> set = parts_.quotas.change(tenant, changes); !set) return done(set);
  note({"quota", tenant, tenant, changes.describe()}, std::move(done), by);
}

void CommandHandler::note(Action action, Done<> done, const Actor& by) {
  parts_.actions.note(by, std::move(action));
  parts_.chain.when_committed(std::move(done));
}

}  // namespace tercet::controller
