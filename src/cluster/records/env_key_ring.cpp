#include "cluster/records/env_key_ring.h"

#include "cluster/records/env_encryption.h"

namespace tercet::cluster {

EnvKeyRing::EnvKeyRing(Loop& loop, std::function<void(const EnvKeys&)> send_to_leader,
                       std::map<GuestId, Bytes> known)
    : loop_(loop),
      send_to_leader_(std::move(send_to_leader)),
      keys_(std::move(known)),
      timer_(loop.make_timer([this] { ask(); })) {}

// It asks even if the environment is empty, so that the key outlives the leader that drew it. An
// upgrade may need it.
bool EnvKeyRing::decrypt(GuestSpec& spec, const std::string& etcd_key) {
  if (!lacks_env_key(spec)) return true;
  if (const auto key = keys_.find(spec.id); key != keys_.end() && decrypt_env(spec, key->second))
    return true;
  if (wanted_.emplace(spec.id, etcd_key).second) timer_->set(loop_.now());
  return !is_env_encrypted(spec);
}

void EnvKeyRing::ask() {
  if (wanted_.empty()) return;
  EnvKeys question;
  for (const auto& [guest, etcd_key] : wanted_) question.wanted.push_back(guest);
  send_to_leader_(question);
  timer_->set(loop_.now() + EnvKeys::kRetry);
}

std::vector<Store::Item> EnvKeyRing::on_message(const EnvKeys& message) {
  EnvKeys answer;
  for (const GuestId guest : message.wanted) {
    if (const auto key = keys_.find(guest); key != keys_.end())
      answer.given.push_back({guest, key->second});
  }
  if (!answer.given.empty()) send_to_leader_(answer);
  std::vector<Store::Item> readable;
  for (const auto& [guest, key] : message.given) {
    keys_[guest] = key;
    if (const auto waiting = wanted_.extract(guest)) readable.push_back({waiting.mapped()});
  }
  return readable;
}

void EnvKeyRing::stop_asking(const std::string& etcd_key) {
  std::erase_if(wanted_, [&](const auto& each) { return each.second == etcd_key; });
}

}  // namespace tercet::cluster
