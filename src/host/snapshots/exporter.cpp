#include "host/snapshots/exporter.h"

#include "common/base/probe.h"

namespace tercet::host {
namespace {

tl::expected<std::unique_ptr<replica::Replica>, ExportFault> copy_from(
    storage::SnapshotReader reader, const SharedProgram& program, const GuestSpec& spec) {
  replica::Restorer restorer(spec);
  while (true) {
    const auto piece = reader.next();
    if (!piece) return tl::unexpected(ExportFault::kNotYet);
    if (!*piece) break;
    if (!restorer.apply(**piece)) return tl::unexpected(ExportFault::kNotYet);
  }
  auto copy = restorer.finish(program, reader.checkpoint().hash, reader.cold());
  if (!copy) return tl::unexpected(ExportFault::kNotYet);
  if (!(*copy)->is_settled() || (*copy)->spec().revision != spec.revision) {
    return tl::unexpected(ExportFault::kUnsettled);
  }
  return std::move(*copy);
}

}  // namespace

// The trial and the export each use up a copy of the replica, and only one is there at a time.
Exported export_snapshot(const storage::SnapshotReader& reader, const SharedProgram& program,
                         const GuestSpec& spec) {
  auto trial = copy_from(reader, program, spec);
  if (!trial) return tl::unexpected(trial.error());
  if ((*trial)->is_about_to_crash()) return tl::unexpected(ExportFault::kUnsettled);
  if ((*trial)->cold_fault()) return tl::unexpected(ExportFault::kNotYet);
  trial->reset();

  const auto copy = copy_from(reader, program, spec);
  if (!copy) return tl::unexpected(copy.error());
  std::optional<Bytes> state = (*copy)->export_state(/*consuming=*/true, VirtualTime::min());
  if ((*copy)->cold_fault()) return tl::unexpected(ExportFault::kNotYet);
  if (!state) return tl::unexpected(ExportFault::kTooLarge);
  TERCET_PROBE("host: exported a snapshot");
  return std::move(*state);
}

}  // namespace tercet::host
