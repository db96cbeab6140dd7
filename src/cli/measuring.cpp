#include "cli/measuring.h"

#include <unistd.h>

#include "base/files.h"
#include "record/format.h"

namespace tercet::cli {

namespace fs = std::filesystem;

namespace {

// The record of a dead node can still be read, if it ran on this machine.
Result<> copy_record(const client::Cluster& cluster, const api::NodeStatus& node,
                     const fs::path& into) {
  const Result<> downloaded = cluster.download_record(node, into);
  const fs::path local = cluster.file().record_dir;
  if (downloaded || local.empty()) return downloaded;
  std::error_code ignored;
  const bool copied = fs::copy_file(local / (node.id + ".record"), into,
                                    fs::copy_options::overwrite_existing, ignored);
  return copied ? Result<>{} : downloaded;
}

}  // namespace

Result<Bytes> example_guest(const std::string& name, const std::string& folder) {
  const std::string file = name + ".wasm";
  if (!folder.empty()) return read_file(fs::path(folder) / file);
  std::error_code ignored;
  const fs::path home = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  for (const char* place : {"guests", "../share/tercet/guests"}) {
    if (auto wasm = read_file(home / place / file)) return wasm;
  }
  return fail("cannot find {}: run `make`, or name its folder with --guests-dir", file);
}

void show_progress(const std::string& line) { fmt::print(stderr, "{}\n", line); }

void stop_recording(const client::Cluster& cluster) {
  const Result<> stopped = cluster.set_recording(false);
  if (!stopped) show_progress("Some nodes still record: " + stopped.error().message);
}

Result<audit::Report> audit_cluster(const client::Cluster& cluster, const audit::Options& options,
                                    const std::string& folder) {
  const Result<api::Status> status = cluster.status();
  TERCET_TRY(status);
  std::string place = folder;
  if (folder.empty()) {
    place = fs::temp_directory_path() / "tercet-records-XXXXXX";
    if (!mkdtemp(place.data())) return fail("cannot make {}: give a folder with --save", place);
  }
  TERCET_TRY(make_private_folder(place));

  std::vector<std::string> files;
  const auto gather = [&](const api::NodeStatus& node) {
    const fs::path file = fs::path(place) / (node.id + ".record");
    const Result<> copied = copy_record(cluster, node, file);
    if (copied) return files.push_back(file);
    show_progress(fmt::format("No record from {}: {}", node.id, copied.error().message));
  };
  for (const api::GatewayStatus& gateway : status->gateways) gather(gateway);
  for (const api::HostStatus& host : status->hosts) gather(host);

  Result<audit::Report> report = audit_files(files, options);
  std::error_code ignored;
  if (folder.empty()) fs::remove_all(place, ignored);
  return report;
}

Result<audit::Report> audit_files(const std::vector<std::string>& files,
                                  const audit::Options& options) {
  record::Reading reading;
  for (const std::string& file : files) {
    const Result<Bytes> contents = read_file(file);
    TERCET_TRY(contents);
    record::read_blocks(*contents, reading);
    if (const size_t damaged = std::exchange(reading.damaged_bytes, 0)) {
      show_progress(fmt::format("{}: skipped {} bytes that are torn or damaged", file, damaged));
    }
  }
  return audit::check(reading.testimonies, options);
}

Result<> verdict_on(const audit::Report& report) {
  if (report.violated() > 0) return fail("the audit found {} violations", report.violated());
  if (report.checked() == 0) {
    return fail("nothing was recorded: run `tercet audit --start`, send requests, and try again");
  }
  return {};
}

}  // namespace tercet::cli
