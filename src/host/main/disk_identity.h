// Ties a host's disk to its name in one etcd, by a random number that both hold.
//
// With a wrong --etcd or --id, or an etcd that has lost its data, a host would otherwise join as if
// it were empty, and act on what is meant for another.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/membership/backoff_store.h"
#include "cluster/membership/context.h"

namespace tercet::host {

class DiskIdentity {
 public:
  DiskIdentity(cluster::Context context, const std::filesystem::path& data_dir);

  // Whether the disk belongs with the etcd that holds `recorded`. False while a new host's disk id
  // is on its way there: ask again when that key changes. An error if it belongs elsewhere.
  Result<bool> matches(const Store::Item& recorded);

 private:
  void register_new();

  const cluster::Context context_;
  cluster::BackoffStore store_;
  const std::filesystem::path file_;
  Bytes held_;  // Empty if the file is missing or damaged.
  std::string key_;
  bool registering_ = false;
  std::unique_ptr<Timer> retry_;
};

}  // namespace tercet::host
