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

void EnvKeyKeeper::take(GuestId id, ByteView key) {
  if (!parts_.state.take_env_key(id, key)) return;
  TERCET_PROBE("controller: was given the key of an environment");
  const Assignment& assignment = parts_.state.find(id)->assignment();
  give(Role::kGateway, assignment.gateway.value, {id});
  if (assignment.learner) give(Role::kHost, assignment.learner->member.host.value, {id});
  if (!assignment.fresh) return;
  for (const Member& seat : assignment.seats) give(Role::kHost, seat.host.value, {id});
}

void EnvKeyKeeper::on_message(const Hello& from, const EnvKeys& message) {
  for (const auto& [id, key] : message.given) take(id, key);
  give(from.role, from.id, message.wanted);
}

void EnvKeyKeeper::on_chunk(const Chunk& chunk) {
  for (const GuestId id : parts_.state.guests_naming(chunk.module)) take(id, chunk.bytes);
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
      give(Role::kHost, host->value, {keys::id_at_end_of(key)});
    }
  }
}

void EnvKeyKeeper::tick() {
  if (context_.loop.now() < next_question_) return;
  next_question_ = context_.loop.now() + EnvKeys::kRetry;
  std::map<std::pair<Role, std::string>, EnvKeys> questions;
  for (const GuestId id : parts_.state.without_env_keys()) {
    const Guest& guest = *parts_.state.find(id);
    questions[{Role::kGateway, guest.assignment().gateway.value}].wanted.push_back(id);
    for (const Member& member : guest.assignment().members())
      questions[{Role::kHost, member.host.value}].wanted.push_back(id);
    if (!guest.assignment().fresh) continue;
    const std::string name = env_key_name(guest.record.spec);
    for (const HostId& holder : parts_.courier.find_holders(name))
      parts_.detector.send(Role::kHost, holder.value, WantChunk{name});
  }
  for (const auto& [node, question] : questions)
    parts_.detector.send(node.first, node.second, question);
}

}  // namespace tercet::controller
