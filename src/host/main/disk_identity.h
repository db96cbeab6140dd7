// Ties a host's disk to its name in one etcd, by a random number that both hold.
//
// With a wrong --join or --id, or an etcd that has lost its data, a host would otherwise join as if
// it were empty, and act on what is meant for another. Only an operator's `tercet rebuild` lets
// a disk that has an id into an etcd that lacks it.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/membership/context.h"

namespace tercet::host {

class DiskIdentity {
 public:
  // `on_refused` is called if etcd lacks the disk's id, and no rebuild is under way.
  DiskIdentity(cluster::Context context, const std::filesystem::path& data_dir,
               std::function<void(const Error&)> on_refused);

  // Whether the disk belongs with the etcd that holds `recorded`. False while the disk id
  // is on its way there: ask again when that key changes. An error if it belongs elsewhere.
  Result<bool> matches(const Store::Item& recorded);

 private:
  void enrol();
  void write(const Bytes& disk_id);
  void retry();
  Error mismatch() const;

  const cluster::Context context_;
  const std::filesystem::path file_;
  const std::function<void(const Error&)> on_refused_;
  Bytes held_;  // Empty if the file is missing or damaged.
  std::string key_;
  bool registering_ = false;
  bool has_matched_ = false;
  std::unique_ptr<Timer> retry_;
};

}  // namespace tercet::host
