// A guest's timers and its outbox of webhooks: a second tree in the store's file, so one commit
// changes both trees or neither, and both are undone, upgraded and backed up together.
//
// An entry has two keys. Its record is under (queue, name). An index key (queue in capitals, due
// time, name) makes the first that is due one seek away. Errors are left in the pages.
#pragma once

#include "guest/files/store_tree.h"

namespace tercet::files {

// The numbers are those of sdk/tercet_timers.h.
enum class AgendaQueue : uint8_t { kTimers = 1, kOutbox = 2, kGivenUp = 3 };

struct AgendaEntry {
  // Times are of the guest's calendar, in nanoseconds since 1970.
  struct Progress {
    uint64_t due;
    uint64_t created;
    uint32_t attempts;
    uint32_t last_status;
  };

  AgendaQueue queue;
  Bytes name;
  Progress progress;
  Bytes payload;

  // In nanoseconds: a second after the first attempt, and twice as long after each, up to an hour.
  uint64_t retry_delay() const;
};

// A write of a transaction. With no value it removes the entry. A timer's value is its due time in
// 8 bytes, and then its payload. Any value for a webhook that was given up sends that again.
struct AgendaWrite {
  AgendaQueue queue;
  Bytes name;
  std::optional<ByteView> value;
};

class Agenda {
 public:
  static constexpr size_t kMaxName = 256;
  static constexpr uint64_t kNothingDue = UINT64_MAX;

  // `pages` must outlive it.
  explicit Agenda(StorePages& pages)
      : pages_(pages), tree_(pages, pages.agenda_root(), /*merges_nodes=*/true) {}

  uint64_t first_due_time(AgendaQueue queue);
  std::optional<AgendaEntry> first_due_by(AgendaQueue queue, uint64_t time);
  std::optional<AgendaEntry> find(AgendaQueue queue, ByteView name);
  std::optional<AgendaEntry> first_named_after(AgendaQueue queue, ByteView name);

  // Requires: the queue has no entry of that name.
  void insert(const AgendaEntry& entry);
  // Requires: `entry` is as it was read.
  void erase(const AgendaEntry& entry);
  void apply(const AgendaWrite& write, uint64_t now);

 private:
  std::optional<ByteView> first_index_key(AgendaQueue queue);

  StorePages& pages_;
  StoreTree tree_;
};

}  // namespace tercet::files
