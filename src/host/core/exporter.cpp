#include "host/core/exporter.h"

#include "common/base/probe.h"

namespace tercet::host {

Exported export_snapshot(storage::SnapshotReader reader, const SharedProgram& program,
                         const GuestSpec& spec) {
  replica::Restorer restorer(spec);
  while (true) {
    const auto piece = reader.next();
    if (!piece) return tl::unexpected(ExportFault::kNotYet);
    if (!*piece) break;
    if (!restorer.apply(**piece)) return tl::unexpected(ExportFault::kNotYet);
  }
  const auto copy = restorer.finish(program, reader.checkpoint().hash);
  if (!copy) return tl::unexpected(ExportFault::kNotYet);
  if (!(*copy)->is_settled() || (*copy)->spec().revision != spec.revision) {
    return tl::unexpected(ExportFault::kUnsettled);
  }
  std::optional<Bytes> state = (*copy)->export_state();
  if (!state) return tl::unexpected(ExportFault::kTooLarge);
  if ((*copy)->is_about_to_crash()) return tl::unexpected(ExportFault::kUnsettled);
  TERCET_PROBE("host: exported a snapshot");
  return std::move(*state);
}

}  // namespace tercet::host
