#include "controller/commands/env_key_keeper.h"

#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/probe.h"

namespace tercet::controller {

using namespace cluster;

void EnvKeyKeeper::give(Role role, const std::string& node, const std::vector<GuestId>& guests) {
  EnvKeys message;
  for (const GuestId id : std::set(guests.begin(), guests.end())) {
    const Guest* guest = parts_.state.find(id);
    if (!guest || guest->record.spec.env_key.value.empty()) continue;
    const bool is_its_host =
        role == Role::kHost && !guest->has_forgotten({node}) &&
        std::ranges::count(guest->assignment().members(), HostId{node}, &Member::host) > 0;
    if (role == Role::kGateway || is_its_host)
      message.given.push_back({id, guest->record.spec.env_key.value});
  }
  if (!message.given.empty()) parts_.detector.send(role, node, message);
}

void EnvKeyKeeper::on_message(const Hello& from, const EnvKeys& message) {
  for (const auto& [id, key] : message.given) {
    if (!parts_.state.take_env_key(id, key)) continue;
    TERCET_PROBE("controller: was given the key of an environment");
    const Assignment& assignment = parts_.state.find(id)->assignment();
    give(Role::kGateway, assignment.gateway.value, {id});
    if (assignment.learner) give(Role::kHost, assignment.learner->member.host.value, {id});
  }
  give(from.role, from.id, message.wanted);
}

void EnvKeyKeeper::on_added(const Guest& guest) {
  if (guest.record.spec.env.empty() && guest.record.spec.secrets.value.empty()) return;
  give(Role::kGateway, guest.assignment().gateway.value, {guest.id()});
  for (const Member& seat : guest.assignment().seats)
    give(Role::kHost, seat.host.value, {guest.id()});
}

void EnvKeyKeeper::on_commit(const std::vector<Store::Write>& writes) {
  for (const auto& [key, value] : writes) {
    if (!value) continue;
    if (key.starts_with(keys::kSpecs)) {
      const Guest* guest = parts_.state.find(key.substr(keys::kSpecs.size()));
      if (!guest) continue;
      for (const auto& [id, record] : parts_.state.gateways())
        give(Role::kGateway, id.value, {guest->id()});
    } else if (const auto host = keys::host_of_replica_config(key);
               host && key.ends_with(keys::kSpecSuffix)) {
      give(Role::kHost, host->value, {keys::guest_of_replica_config(key)});
    }
  }
}

void EnvKeyKeeper::tick() {
  if (context_.loop.now() < next_question_) return;
  next_question_ = context_.loop.now() + EnvKeys::kRetry;
  std::map<std::pair<Role, std::string>, EnvKeys> questions;
  std::vector<GuestId> keyless;
  for (const auto& [id, guest] : parts_.state.guests()) {
    if (!lacks_env_key(guest.record.spec)) continue;
    keyless.push_back(id);
    questions[{Role::kGateway, guest.assignment().gateway.value}].wanted.push_back(id);
    for (const Member& member : guest.assignment().members())
      questions[{Role::kHost, member.host.value}].wanted.push_back(id);
  }
  for (const auto& [node, question] : questions)
    parts_.detector.send(node.first, node.second, question);
  give_up_unstarted_guests(keyless);
}

// A leader that was lost in the middle of a deployment may have had the only copy of the key. That
// deployment was not confirmed, and its guest can never start. An old copy of etcd may take a guest
// for unstarted that has long served, but then its seats have the key. So all must be up.
void EnvKeyKeeper::give_up_unstarted_guests(const std::vector<GuestId>& keyless) {
  constexpr Duration kPatienceForAKey = 5s;
  const RealTime now = context_.loop.now();
  std::map<GuestId, RealTime> before = std::exchange(unanswered_since_, {});
  for (const GuestId id : keyless) {
    const Guest& guest = *parts_.state.find(id);
    const auto is_up = [&](const Member& seat) { return parts_.health.is_up(seat.host); };
    if (!guest.assignment().fresh || !is_env_encrypted(guest.record.spec) ||
        !std::ranges::all_of(guest.assignment().seats, is_up))
      continue;
    const RealTime since = unanswered_since_[id] = before.try_emplace(id, now).first->second;
    if (now - since < kPatienceForAKey) continue;
    TERCET_PROBE("controller: gave up a deployment whose key was lost");
    context_.log(
        fmt::format("{}: its environment was lost with the last leader before it started, so it "
                    "must be deployed again",
                    guest.name()));
    parts_.stopper.remove(guest);
  }
}

}  // namespace tercet::controller
