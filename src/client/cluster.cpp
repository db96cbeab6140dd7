#include "client/cluster.h"

#include "base/files.h"
#include "base/json.h"

namespace tercet::client {

Result<Cluster> Cluster::open(const std::filesystem::path& cluster_file) {
  Result<ClusterFile> file = read_file(cluster_file).and_then(json::parse<ClusterFile>);
  TERCET_TRY(file);
  return Cluster(std::move(*file));
}

Result<api::Status> Cluster::status() const { return fail("no controller answers"); }
Result<api::GuestStatus> Cluster::guest(const std::string&) const {
  return fail("no controller answers");
}
Result<api::GuestStatus> Cluster::deploy(const api::Deployment&, ByteView) const {
  return fail("no controller answers");
}
Result<> Cluster::inject(const api::NodeStatus&, const api::Fault&) const {
  return fail("no controller answers");
}
Result<std::vector<api::NodeCounters>> Cluster::counters() const {
  return fail("no controller answers");
}
Result<> Cluster::set_recording(const api::NodeStatus&, bool) const {
  return fail("no controller answers");
}
Result<> Cluster::set_recording(bool) const { return fail("no controller answers"); }
Result<> Cluster::download_record(const api::NodeStatus&, const std::filesystem::path&) const {
  return fail("no controller answers");
}
Result<> Cluster::stop(const std::string&) const { return fail("no controller answers"); }

}  // namespace tercet::client
