#include "tools/tenant/used_backups.h"

#include <sstream>

#include "common/base/codec.h"
#include "common/base/files.h"
#include "common/base/hash.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

std::filesystem::path note_beside(const std::string& file) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(file, error);
  return (error ? file : target.string()) + ".used";
}

}  // namespace

UsedNote::UsedNote(const std::string& file, const api::BackupFile& backup,
                   const std::string& successor, const client::ClusterFile& cluster,
                   const std::string& site)
    : path_(note_beside(file)),
      state_(to_hex(sha256(backup.state))),
      cluster_(to_hex(sha256(encode(cluster.controllers, cluster.authority, site)).substr(0, 8))),
      line_(fmt::format("{} {}\n", state_, successor)),
      unanswered_line_(fmt::format("{} {} {}\n", state_, successor, cluster_)) {}

Result<> UsedNote::check_is_unused() const {
  if (std::error_code error; !std::filesystem::exists(path_, error)) return {};
  const Result<Bytes> note = read_file(path_);
  TERCET_TRY(note);
  std::istringstream lines(*note);
  for (std::string line; std::getline(lines, line);) {
    std::string state, successor, cluster;
    std::istringstream(line) >> state >> successor >> cluster;
    if (!state.ends_with(state_) || cluster == cluster_) continue;
    return fail(
        "the guest of that file {} been restored already, as {}, says {}. The file lacks what it "
        "did since. Use a later backup, or leave --continue out, and review the calls with `tercet "
        "calls`",
        cluster.empty() ? "has" : "may have", harmless(successor), path_.string());
  }
  return {};
}

void UsedNote::replace(const std::string& old_line, const std::string& new_line) const {
  Bytes note = read_file(path_).value_or("");
  if (const size_t at = note.find(old_line); at != Bytes::npos) note.erase(at, old_line.size());
  if (const Result<> written = write_private_file(path_, note + new_line); !written) {
    fmt::print(stderr, "Warning: {}. So another cluster cannot tell whether this file was used.\n",
               written.error().message);
  }
}

}  // namespace tercet::cli
