// How much of a host's memory one replica can take. Placement counts this, and the code that
// allocates takes its limits from here. docs/placement.md compares it with a real, full replica.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "common/base/format_rules.h"
#include "common/spec/data_quota.h"
#include "common/spec/key_room.h"
#include "common/spec/spec.h"

namespace tercet {

// In bytes: a sixteenth of its memory, but room for the largest commit beside the largest value.
inline size_t feed_backlog_of(const GuestSpec& spec) {
  return std::clamp<size_t>(size_t{spec.memory_mib} << 16, 4 << 20, 64 << 20);
}

struct ReplicaMemory {
  // A slot of the index, at the lowest load that a growing hash table has.
  static constexpr size_t kIndexBytesPerKey = 64;
  // A key whose reply is gone has 10 bytes in the state and 8 in an index. The ninth and the
  // eleventh are for the few keys that are kept beyond the limit: see KeyHistory.
  static constexpr size_t kHistoryBytesPerKey = 11;
  static constexpr size_t kHistoryIndexBytesPerKey = 9;
  // The log since the last checkpoint, unsent outputs, the interpreter's stacks and tables.
  static constexpr size_t kBuffers = 32 << 20;
  // For each MiB of the quota of files: their blocks and tables, and the index over those.
  static constexpr size_t kFilePagesPerMib = 1120 << 10;
  static constexpr size_t kFileIndexPerMib = 64 << 10;
  // For cold pages: their cache, with what it overflows by during a checkpoint, and their tree's.
  static constexpr size_t kColdCache = 288 << 20;
  // For a key in cold pages, and for the last page of each of their partitions.
  static constexpr size_t kColdBytesPerKey = 14;
  static constexpr size_t kColdKeysSlack = 256 << 20;
  // For each key of the room: the filters over those pages, and the lists of their sweep.
  static constexpr double kColdIndexBytesPerKey = 1.25;
  // A backup's file is made in memory, so it holds no more of them than this.
  static constexpr size_t kMostExportedColdPages = size_t{4} << 30;
  // The core holds the inputs that wait, and a long pause leaves over 96 MiB of them.
  static constexpr size_t kLargestExportedCore = 512 << 20;

  // The largest reply must fit.
  static constexpr size_t least_key_records(Format format) {
    return (16 << 20) + (format_rules::allows_large_bodies(format) ? 64 << 10 : 0);
  }

  // See GuestFill for `keys_went_to_disk`.
  explicit ReplicaMemory(const GuestSpec& spec, bool keys_went_to_disk = false)
      : guest(size_t{spec.memory_mib} << 20),
        key_records(std::max(size_t{spec.key_limit} << 10, least_key_records(spec.format))),
        key_history(key_history_in_memory(spec.key_history) * kHistoryBytesPerKey),
        key_index(spec.key_limit * kIndexBytesPerKey +
                  key_history_in_memory(spec.key_history) * kHistoryIndexBytesPerKey),
        files(data_mib_in_memory(spec.data_mib) * kFilePagesPerMib),
        file_index(data_mib_in_memory(spec.data_mib) * kFileIndexPerMib),
        cold_pages(keeps_data_on_disk(spec.data_mib) ? size_t{spec.data_mib} << 20 : 0),
        program(spec.program_size),
        feed(spec.calls.value.feed.value.empty() ? 0 : 2 * feed_backlog_of(spec)) {
    // One that starts on disk counts for 50 million in memory, which is more than it can take.
    const bool starts_there = starts_with_keys_on_disk(spec.key_history);
    if (starts_there || keys_went_to_disk)
      cold_pages += key_room(spec.key_history) * kColdBytesPerKey + kColdKeysSlack;
    if (!starts_there && keys_went_to_disk)
      key_index += key_room(spec.key_history) * kColdIndexBytesPerKey;
  }
  // However it is used.
  static ReplicaMemory at_most(const GuestSpec& spec) {
    return ReplicaMemory(spec, may_keep_keys_on_disk(spec));
  }

  // What it held before a request or an upgrade that may have to be undone.
  size_t undo() const { return guest + files; }
  // A checkpoint copies the pages that changed, and that may be all of them.
  size_t checkpoint() const { return guest + key_records + key_history + files; }
  size_t exported_cold_pages() const { return std::min(cold_pages, kMostExportedColdPages); }
  size_t exported() const { return checkpoint() + exported_cold_pages(); }
  // Its state in a backup, if nothing compresses.
  size_t largest_export() const { return exported() + exported() / 16 + kLargestExportedCore; }

  uint32_t total_mib() const {
    const size_t bytes = guest + key_records + key_history + key_index + files + file_index +
                         program + feed + undo() + checkpoint() + kBuffers +
                         (cold_pages > 0 ? kColdCache : 0);
    return static_cast<uint32_t>(std::min<size_t>(((bytes - 1) >> 20) + 1, UINT32_MAX));
  }

  // Of its host's disk. Beside the cold pages are their tree, and their old versions.
  uint32_t disk_mib() const { return std::min<size_t>((cold_pages >> 20) * 3 / 2, UINT32_MAX); }

  size_t guest;        // Its linear memory.
  size_t key_records;  // Idempotency keys and their replies.
  size_t key_history;  // The fingerprints of older keys.
  size_t key_index;    // Over both.
  size_t files;
  size_t file_index;
  size_t cold_pages;  // On its disk.
  size_t program;     // Counted for each replica, though those of one module on one host share it.
  size_t feed;        // Its backlog, and a checkpoint's copy of that.
};

// In bytes, under its settings or those of the upgrade that has been ordered.
inline size_t cold_pages_of(const GuestSpec& spec, bool keys_went_to_disk) {
  const size_t now = ReplicaMemory(spec, keys_went_to_disk).cold_pages;
  if (!spec.upgrade) return now;
  return std::max(now,
                  ReplicaMemory(revised(spec, spec.upgrade->to), keys_went_to_disk).cold_pages);
}
// However it is used.
inline size_t most_cold_pages_of(const GuestSpec& spec) {
  const bool may_later = spec.upgrade && may_keep_keys_on_disk(revised(spec, spec.upgrade->to));
  return cold_pages_of(spec, may_later || may_keep_keys_on_disk(spec));
}

}  // namespace tercet
