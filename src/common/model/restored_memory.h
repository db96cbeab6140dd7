// A restored guest has the memory of its original, and so any random generator that was seeded
// there repeats what the original has drawn since. With --restart-on-crash it restarts at rest.
#pragma once

#include "common/base/format_rules.h"
#include "common/model/data_fill.h"
#include "common/spec/spec.h"

namespace tercet {

// The original of a move has drawn nothing since its backup.
inline bool restarts_after_restore(const GuestSpec& spec) {
  const RestoredAs kind = spec.archive.value.restored_as;
  return spec.restart_on_crash && (kind == RestoredAs::kFork || kind == RestoredAs::kContinuation);
}

// What replicas and gateways take to be so until the guest's first OutputKind::kFill.
inline GuestFill first_fill(const GuestSpec& spec) {
  const bool is_due =
      spec.revision == 0 && format_rules::awaits_rest(spec.format) && restarts_after_restore(spec);
  return {.wait = is_due ? GuestWait::kRestAfterRestore : GuestWait::kNothing};
}

}  // namespace tercet
