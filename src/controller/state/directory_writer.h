// Keeps the extracts of keys::kRoutes that gateways follow: see
// cluster/membership/directory_follower.h.
//
// A guest's record changes twice with each repair, and a lost zone takes 2,000 repairs. If all
// gateways followed those records, each would add over a CPU-second to that. So the record
// is copied under its own gateway's prefix, and the directory has only the spec and an OwnerRecord.
//
// The copies are written in the same transaction as the record. Nothing is ever read back from
// them: those that are missing or differ are written again, a few at each tick. That is also how a
// cluster that rises to format 6 gets its directory, which is marked as whole at the end.
#pragma once

#include <set>

#include "cluster/membership/mirror.h"
#include "cluster/records/keys.h"
#include "controller/state/commit_chain.h"

namespace tercet::controller {

class DirectoryWriter {
 public:
  // What the leader has under one name.
  struct Listed {
    const cluster::GuestRecord* record = nullptr;
    bool is_quarantined = false;
  };
  using Find = std::function<Listed(const std::string& name)>;
  using Writes = std::vector<Store::Write>;

  DirectoryWriter(const cluster::Mirror& mirror, CommitChain& chain, Find find)
      : mirror_(mirror), chain_(chain), find_(std::move(find)) {}

  // Call it before anything is written.
  void set_format(Format format);
  // Adds the copies of `writes`, which change a guest's record or spec. `before` is null if the
  // record is new or unknown, and `after` if it is deleted.
  void add_copies(const std::string& name, const cluster::GuestRecord* before,
                  const cluster::GuestRecord* after, Writes& writes);
  // Writes all that gateways have of the guest, and so has the leader tell them.
  void write_again(const cluster::GuestRecord& record);
  // For a key that no leader has written.
  void doubt(const std::string& key);
  void tick();

  void on_commit(const Writes& writes);
  // As committed. Gateways then follow it, and not keys::kRoutes.
  bool is_whole() const { return is_whole_; }

 private:
  std::optional<cluster::OwnerRecord> listed_owner(const std::string& name) const;
  // False if all was in order.
  bool mend(const std::string& name);
  // Those that are not so already.
  void set(Writes wanted);

  const cluster::Mirror& mirror_;
  CommitChain& chain_;
  const Find find_;
  bool is_written_ = false;
  bool is_whole_ = mirror_.get(cluster::keys::kDirectoryIsWhole).value.has_value();
  std::set<std::string> doubted_names_;
  std::map<std::string, std::optional<Bytes>> last_set_;
};

}  // namespace tercet::controller
