#include "client/cluster.h"

#include "base/files.h"
#include "base/json.h"

namespace tercet::client {

Result<Cluster> Cluster::open(const std::filesystem::path& cluster_file) {
  Result<ClusterFile> file = read_file(cluster_file).and_then(json::parse<ClusterFile>);
  TERCET_TRY(file);
  return Cluster(std::move(*file));
}

Result<> Cluster::stop(const std::string&) const { return fail("no controller answers"); }

}  // namespace tercet::client
