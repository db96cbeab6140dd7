#include "lab/cli/measuring.h"

#include <unistd.h>

#include <set>

#include "common/base/files.h"
#include "lab/load/side_by_side.h"
#include "platform/trace/format.h"

namespace tercet::cli {

namespace fs = std::filesystem;

namespace {

constexpr size_t kDownloadsAtOnce = 8;

// A machine that is gone refuses nothing, so each of its nodes costs a timeout. They share one.
std::set<std::string> find_silent(const client::Cluster& cluster,
                                  const std::vector<api::NodeView>& nodes) {
  std::vector<api::NodeView> doubtful;
  for (const api::NodeView& node : nodes) {
    if (node.state == "down") doubtful.push_back(node);
  }
  const std::vector<client::Readiness> health = cluster.health(doubtful);
  std::set<std::string> silent;
  for (size_t at = 0; at < doubtful.size(); ++at) {
    if (health[at] == client::Readiness::kSilent) silent.insert(doubtful[at].admin_url);
  }
  return silent;
}

// The trace of a dead node can still be read, if it ran on this machine.
bool copy_local_record(const client::Cluster& cluster, const fs::path& into) {
  const fs::path local = cluster.file().record_dir;
  std::error_code ignored;
  return !local.empty() && fs::copy_file(local / into.filename(), into,
                                         fs::copy_options::overwrite_existing, ignored);
}

// Returns the files that it made.
Result<std::vector<std::string>> gather_records(const client::Cluster& cluster,
                                                const api::ClusterView& status,
                                                const fs::path& folder) {
  std::vector<api::NodeView> nodes(status.gateways.begin(), status.gateways.end());
  nodes.insert(nodes.end(), status.hosts.begin(), status.hosts.end());
  const std::set<std::string> silent = find_silent(cluster, nodes);

  std::vector<std::string> files(nodes.size());
  const auto gather = [&](size_t at) -> Result<> {
    const api::NodeView& node = nodes[at];
    const fs::path file = folder / (node.id + ".record");
    Result<> downloaded = fail("it is down, and does not answer");
    if (!silent.contains(node.admin_url)) downloaded = cluster.download_record(node, file);
    if (downloaded || copy_local_record(cluster, file)) {
      files[at] = file;
    } else {
      show_progress(fmt::format("No trace from {}: {}", node.id, downloaded.error().message));
    }
    return {};
  };
  TERCET_TRY(load::side_by_side(nodes.size(), kDownloadsAtOnce, gather));
  std::erase(files, "");
  return files;
}

}  // namespace

Result<Bytes> example_guest(const std::string& name, const std::string& folder) {
  const std::string file = name + ".wasm";
  if (!folder.empty()) return read_file(fs::path(folder) / file);
  if (const auto path = find_example_guest(file)) return read_file(*path);
  return fail("cannot find {}: run `make`, or name its folder with --guests-dir", file);
}

void show_progress(const std::string& line) { fmt::print(stderr, "{}\n", line); }

void stop_recording(const client::Cluster& cluster) {
  const Result<> stopped = cluster.set_recording(false);
  if (!stopped) show_progress("Some nodes still record: " + stopped.error().message);
}

Result<audit::AuditReport> audit_cluster(const client::Cluster& cluster,
                                         const audit::AuditOptions& options,
                                         const std::string& folder) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  std::string place = folder;
  if (folder.empty()) {
    place = fs::temp_directory_path() / "tercet-records-XXXXXX";
    if (!mkdtemp(place.data())) return fail("cannot make {}: give a folder with --save", place);
  }
  TERCET_TRY(make_private_folder(place));

  Result<audit::AuditReport> report =
      gather_records(cluster, *status, place).and_then([&](const auto& files) {
        return audit_files(files, options);
      });
  std::error_code ignored;
  if (folder.empty()) fs::remove_all(place, ignored);
  return report;
}

Result<audit::AuditReport> audit_files(const std::vector<std::string>& files,
                                       const audit::AuditOptions& options) {
  trace::TraceFileContents reading;
  for (const std::string& file : files) {
    const Result<Bytes> contents = read_file(file);
    TERCET_TRY(contents);
    trace::read_blocks(*contents, reading);
    if (const size_t damaged = std::exchange(reading.damaged_bytes, 0)) {
      show_progress(fmt::format("{}: skipped {} bytes that are torn or damaged", file, damaged));
    }
  }
  return audit::check(reading.traces, options);
}

Result<> verdict_on(const audit::AuditReport& report) {
  if (report.violated() > 0) return fail("the audit found {} violations", report.violated());
  if (report.checked() == 0) {
    return fail("nothing was recorded: run `tercet audit --start`, send requests, and try again");
  }
  return {};
}

}  // namespace tercet::cli
