// The records that only the register has. See controller/state/register.h.
#pragma once

#include "cluster/records/records.h"
#include "common/base/format_rules.h"

namespace tercet::format_rules {

// Asked of the cluster, and of the newest format that an archiver knows.
constexpr Rule has_register{Format::kSixth};

}  // namespace tercet::format_rules

namespace tercet::cluster {

// Under keys::kRegister, and rewritten with each change. With the revision of that key it gives the
// mark of etcd's copy: see protocol/archive/register.h.
struct RegisterRecord {
  uint64_t term = 0;
  std::string keepers;
  std::vector<std::string> origins;
  bool is_kept = false;  // Most keepers have once had it. So if none has it now, they have lost it.

  TERCET_FIELDS(term, keepers, origins, is_kept)
};

// The file of a `tercet stop --backup`.
struct FinalBackup {
  std::string state;  // Its SHA-256.
  uint64_t generation = 0;
  std::string successor;   // The name of the first guest that went on from there, in any way.
  bool has_moved = false;  // That one went on from the file, so the archive lacks its calls.

  TERCET_FIELDS(state, generation, successor, has_moved)
};

// See controller/past/successions.h.
struct SuccessionRecord {
  enum class Stage : uint8_t {
    kLive,
    kEnding,  // It is stopped, but most of its archivers may have yet to seal it.
    kEnded,
  };

  std::string name;  // Empty once it is too old to be found by that.
  std::string tenant;
  GuestId guest;  // The last. Zero if an earlier release listed only the name.
  uint64_t generation = 0;
  Stage stage = Stage::kLive;
  uint64_t number = 0;  // Rises with each start.
  GuestId last_whole;   // The last guest that was archived to the end of its log. Zero if none.

  // The rest is known once it has stopped.
  uint64_t end_number = 0;  // From the same count as `number`. The lowest are forgotten first.
  std::string set;
  bool was_starting = false;                // It had taken no input when the stop began.
  std::optional<FinalBackup> final_backup;  // Of the last generation that had one.
  bool was_unopened = false;  // It was a shard of a service whose deployment had not ended.

  bool is_live() const { return stage == Stage::kLive; }
  TERCET_FIELDS(name, tenant, guest, generation, stage, number, last_whole, end_number, set,
                was_starting, final_backup, was_unopened)
};

}  // namespace tercet::cluster
