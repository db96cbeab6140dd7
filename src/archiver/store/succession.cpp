#include "archiver/store/succession.h"

#include <algorithm>

namespace tercet::archive {

uint64_t LogRun::log_size_from(Index index) const {
  uint64_t size = 0;
  const auto add = [&](Index from, Index to, uint64_t whole) {
    if (to >= index) size += whole * (to + 1 - std::max(from, index)) / (to + 1 - from);
  };
  for (const ClosedLog& log : logs) add(log.first, log.last, log.weight);
  if (has_open_entries()) add(open.first, open.last, open.weight);
  return size;
}

LogRun LogRun::closed_part() const {
  LogRun part = *this;
  if (!has_open_entries()) return part;
  part.open = {};
  part.unfiled.clear();
  part.has_ended = false;
  part.last = closed_end.last;
  part.last_epoch = closed_end.last_epoch;
  part.last_mac = closed_end.last_mac;
  part.last_anchor = closed_end.last_anchor;
  part.calendar_origin = closed_end.calendar_origin;
  std::erase_if(part.bases, [&](const auto& base) { return base.checkpoint.index > part.last; });
  std::erase_if(part.upgrades, [&](const auto& upgrade) { return upgrade.index > part.last; });
  return part;
}

void LogRun::drop_before(Index index) {
  Index from = 0;
  for (const ReplayBase& base : bases) {
    if (base.checkpoint.index <= index) from = std::max(from, base.checkpoint.index);
  }
  std::erase_if(bases, [&](const ReplayBase& base) { return base.checkpoint.index < from; });
  std::erase_if(logs, [&](const ClosedLog& log) { return log.last < from; });
  std::erase_if(upgrades, [&](const LoggedUpgrade& upgrade) { return upgrade.index < from; });
  first = std::max(first, from);
}

std::vector<std::string> files_of_runs(std::span<const LogRun> runs) {
  std::vector<std::string> files;
  for (const LogRun& run : runs) {
    for (const ReplayBase& base : run.bases) files.push_back(base.file);
    for (const ClosedLog& log : run.logs) files.push_back(log.file);
  }
  std::erase(files, "");
  return files;
}

std::set<std::string> modules_used_by(std::span<const LogRun> runs) {
  std::set<std::string> used;
  for (const LogRun& run : runs) {
    for (const std::string& module : modules_of(run.spec)) used.insert(module);
    for (const ReplayBase& base : run.bases) used.insert(base.modules.begin(), base.modules.end());
    for (const LoggedUpgrade& upgrade : run.upgrades) used.insert(upgrade.module);
  }
  return used;
}

// By the gateway's calendar as well as this one.
WallTime Succession::oldest_moment_kept(WallTime now, Duration bundled_for) const {
  const Duration since_end = notes.stopped_for + bundled_for + refused_for;
  return std::min(now, runs.back().ends_at() + since_end) -
         runs.back().spec.archive.value.retention;
}

void Succession::mark_as_copy() {
  for (LogRun& run : runs) run.is_copy = true;
  standing.vouches = false;
}

void Succession::list_files(FileSizes& files) const {
  for (const LogRun& run : runs) {
    for (const ReplayBase& base : run.bases) {
      if (!base.file.empty()) files[base.file] = base.size;
    }
    for (const ClosedLog& log : run.logs) files[log.file] = log.size;
  }
}

uint64_t Succession::bytes_of_files() const {
  uint64_t files = 0;
  for (const LogRun& run : runs) {
    for (const ClosedLog& log : run.logs) files += log.size;
    for (const ReplayBase& base : run.bases) files += base.size;
  }
  return files;
}

uint64_t Succession::bytes() const {
  uint64_t pages = 0;
  for (const LogRun& run : runs) {
    for (const ReplayBase& base : run.bases) pages = std::max(pages, base.cold.file_size);
  }
  return bytes_of_files() + pages;
}

}  // namespace tercet::archive
