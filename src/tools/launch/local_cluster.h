// A whole cluster on one machine, kept in one folder:
//
//   cluster.json   for commands        credentials/   see node/core/credentials.h
//   layout.json    see layout.h        logs/ID.log    each process's output
//   run/ID.json    see process.h       controllers/, hosts/, etcd/, records/   their data
#pragma once

#include <filesystem>
#include <vector>

#include "node/core/credentials.h"
#include "tools/client/cluster.h"
#include "tools/launch/detached_process.h"
#include "tools/launch/layout.h"

namespace tercet::launch {

class LocalCluster {
 public:
  // Makes the folder a cluster with `settings`, or amends the one that it is by those that were
  // given, and grows it to `size`. Controllers whose settings change are stopped, for start().
  static Result<LocalCluster> prepare(const std::filesystem::path& folder,
                                      const ClusterSettings& settings, const WasGiven& was_given,
                                      const Size& size);
  static Result<LocalCluster> find(const std::filesystem::path& folder);

  std::filesystem::path cluster_file() const { return folder_ / "cluster.json"; }
  const Layout& layout() const { return layout_; }

  // Starts whatever is not running, and waits until that is ready. If that fails and nothing was
  // running before, it leaves nothing running. It waits a little for a new gateway's guests too.
  Result<api::ClusterView> start() const { return start_all_but({}); }
  // Likewise, but the nodes with these ids, or with these roles, are left as they are.
  Result<api::ClusterView> start_all_but(const std::vector<std::string>& left_out) const;
  Result<> restart(const std::string& id) const;
  // Returns how many processes were running.
  Result<size_t> stop() const;
  bool is_running() const;

 private:
  struct Member {
    Place place;
    DetachedProcess process;
    bool started_now = false;
  };

  LocalCluster(std::filesystem::path folder, Layout layout)
      : folder_(std::move(folder)), layout_(std::move(layout)) {}

  Result<> write_cluster_file() const;
  std::vector<Member> members() const;
  Result<> revive(Member& member) const;
  static bool is_settling(const std::vector<Member>& members, const api::ClusterView& status);
  Result<api::ClusterView> await_ready(std::vector<Member>& members) const;
  std::filesystem::path log_of(const Place& place) const;
  std::filesystem::path run_file_of(const Place& place) const;
  static Result<size_t> stop(const std::vector<Member>& members);

  std::filesystem::path folder_;
  Layout layout_;
};

// The operator's cluster.json.
Result<client::ClusterFile> describe_cluster(const node::ClusterCredentials& credentials,
                                             const std::vector<std::string>& controllers);

}  // namespace tercet::launch
