// The keys of guests' environments that a host or a gateway has in memory: see env_encryption.h.
// It asks the leader for those that it lacks, and gives a new leader those that it asks for.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/records/messages.h"
#include "common/runtime/loop.h"

namespace tercet::cluster {

class EnvKeyRing {
 public:
  // `known` are those on the node's disk.
  EnvKeyRing(Loop& loop, std::function<void(const EnvKeys&)> send_to_leader,
             std::map<GuestId, Bytes> known = {});

  // Decrypts a spec that was read from the record under `etcd_key`. False if that must wait.
  bool decrypt(GuestSpec& spec, const std::string& etcd_key);
  // Returns the keys in etcd of the records that should now be read again.
  std::vector<Store::Item> on_message(const EnvKeys& message);
  void stop_asking(const std::string& etcd_key);
  void forget(GuestId guest) { keys_.erase(guest); }

 private:
  void ask();

  Loop& loop_;
  const std::function<void(const EnvKeys&)> send_to_leader_;
  std::map<GuestId, Bytes> keys_;
  std::map<GuestId, std::string> wanted_;  // With the record that needs each.
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::cluster
