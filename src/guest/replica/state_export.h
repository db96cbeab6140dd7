// A replica's state in the form that a backup has: a run of compressed parts, which any guest with
// the same module and large enough limits can start from. docs/formats.md has the layout.
#pragma once

#include <optional>

#include "guest/replica/engine.h"

namespace tercet::replica {

struct ExportOptions {
  bool consuming = false;
  bool names_cold_root = false;
  bool is_bounded = true;  // By what a backup's file may hold.
};
// See Replica::export_state().
std::optional<Bytes> write_export(Engine& engine, const Memories& memories, ExportOptions options,
                                  ExportedCore core);

// The oldest format that a guest may have which starts from `state`. An older one would not know
// its keys' credentials or its timers' secret, and would drop the requests of a held guest.
Format format_of_export(ByteView state);
// Of one that read_export() has accepted. Empty if `state` is.
Bytes key_seed_of_export(ByteView state);
// Zero unless it names cold pages that it does not hold.
cold::PageHash cold_root_of_export(ByteView state);
// By the guest's calendar.
WallTime time_of_export(ByteView state);
// By how many bytes a replica must count for more than `spec` says, to hold what waits in `state`.
size_t room_lacking_for_export(ByteView state, const GuestSpec& spec);
// The numbers of the calls for which it has no result.
std::vector<uint64_t> unanswered_calls_of_export(ByteView state);

// Whether the guest starts from a replay of its own log. It keeps its settings, so a refusal would
// be for good, and only absolute bounds apply. A file may be forged, or be given lower limits.
inline bool is_from_an_archiver(const GuestSpec& spec) {
  return spec.archive.value.origin_source.has_value();
}

// Fills `memories`, which must be new, and returns a core for Engine::open(). `state` may be
// hostile. What only the module can judge is left to Engine::finish_import().
Result<Bytes> read_export(ByteView state, const GuestSpec& spec, Memories& memories);

}  // namespace tercet::replica
