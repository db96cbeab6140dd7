// Gives a stopped guest at most one successor that calls out with no review.
//
// A guest that `tercet stop --backup` has ended can go on from that file, under any name, or from
// the archive. A second successor would lack the first one's calls, and make them again. So etcd
// has a record for each such file, by the SHA-256 of its state, which names the successor.
// The newest have copies that outlast an old or empty etcd.
#pragma once

#include <map>

#include "controller/state/cluster_state.h"
#include "controller/state/lasting_writer.h"

namespace tercet::controller {

class FinalBackups {
 public:
  // A tenant's oldest records make room beyond so many.
  static constexpr size_t kMostOfTenant = 10'000;

  FinalBackups(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
               LastingWriter& lasting);

  // With each change that the mirror has taken.
  void follow(const std::string& key);

  // Whether a guest was stopped with that state. With a `tenant`, only its own count.
  bool has(const std::string& state, const std::optional<std::string>& tenant) const;
  // Whether the guest of that generation has gone on from a file.
  bool has_moved(GuestId succession, uint64_t generation) const;
  Outcome<> check_start(const GuestSpec& spec) const;

  // Both belong in the transaction that lists or deletes the guest.
  void on_start(const GuestSpec& spec);
  // `state` is empty if it has no final backup.
  void on_stop(const Guest& guest, const std::string& state);

 private:
  void write(const std::string& state, const cluster::FinalBackupRecord& record);
  void add(const std::string& state, cluster::FinalBackupRecord record);

  const cluster::Context& context_;
  CommitChain& chain_;
  LastingWriter& lasting_;
  std::map<std::string, cluster::FinalBackupRecord> by_state_;
};

}  // namespace tercet::controller
