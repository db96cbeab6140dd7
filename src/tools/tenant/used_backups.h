// A cluster knows which final backups it has restored, but no other cluster does, and a new
// etcd may not. So the command leaves a note, FILE.used, beside the file. The backup itself is
// never written to.

#pragma once

#include "cluster/api/backup_file.h"
#include "tools/client/cluster.h"

namespace tercet::cli {

// A note has lines of "STATE SUCCESSOR", with the SHA-256 of a backup's state. Until the cluster
// has answered, a third word names it and its etcd. It may be asked again, since it knows the
// outcome.
class UsedNote {
 public:
  UsedNote(const std::string& file, const api::BackupFile& backup, const std::string& successor,
           const client::ClusterFile& cluster, const std::string& site);

  Result<> check_is_unused() const;
  // These three print a warning if they cannot write.
  void begin() const { replace("", unanswered_line_); }
  void confirm() const { replace(unanswered_line_, line_); }
  void take_back() const { replace(unanswered_line_, ""); }

 private:
  void replace(const std::string& old_line, const std::string& new_line) const;

  const std::filesystem::path path_;
  const std::string state_;
  const std::string cluster_;
  const std::string line_;
  const std::string unanswered_line_;
};

}  // namespace tercet::cli
