// Ties a host's disk to its name in one etcd, by a random number that both hold.
//
// With a wrong --join or --id, or an etcd that has lost its data, a host would otherwise join as if
// it were empty, and act on what is meant for another. So a disk that has an id gets into an etcd
// that lacks it in only two ways. One is an operator's `tercet rebuild`. The other is for an etcd
// that lists guests, and may be a copy from before the host joined. Then the host reports what it
// keeps, since that may be the only sign that the copy is old, and waits for the leader to find
// its own seal there. A host that is turned away reports too, before it exits: the leader must not
// take this etcd for a new cluster's, and give a lost guest's name to another.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/membership/context.h"

namespace tercet::host {

class DiskIdentity {
 public:
  struct Handler {
    std::function<void(const Error&)> on_refused;
    // Reports all that the disk holds as kept. False if it holds nothing.
    std::function<bool()> testify;
    std::function<bool()> is_heard_by_leader;
    std::function<bool()> is_vouched_for;
  };

  DiskIdentity(cluster::Context context, const std::filesystem::path& data_dir, Handler handler);

  // Whether the disk belongs with the etcd that holds `recorded`. False while the disk id
  // is on its way there: ask again when that key changes. An error if it belongs elsewhere.
  Result<bool> matches(const Store::Item& recorded);

 private:
  void enrol();
  void ask_to_be_vouched_for();
  void write(const Bytes& disk_id);
  void retry();
  Error mismatch() const;

  const cluster::Context context_;
  const std::filesystem::path file_;
  const Handler handler_;
  Bytes held_;  // Empty if the file is missing or damaged.
  std::string key_;
  bool registering_ = false;
  bool has_matched_ = false;
  int unanswered_ = 0;
  std::unique_ptr<Timer> retry_;
};

}  // namespace tercet::host
