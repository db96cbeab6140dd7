// A guest that is restored from tests/golden/format2_keys.backup, which the release of format 2
// wrote. It has answered POST /count under three keys:
//
//   "ours"     with the bearer token "first", which nobody checked
//   "foreign"  with the bearer token "theirs", likewise
//   "checked"  with no token, which is how that format recorded one that its gateway had checked
#pragma once

#include "cluster/api/backup_file.h"
#include "common/base/files.h"
#include "guest/replica/state_export.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {

// Completes `spec` as a controller would. `later_state` is a backup of such a guest.
inline Driver restore_format2_guest(GuestSpec& spec, ByteView later_state = {}) {
  const api::BackupFile backup = api::BackupFile::parse(read_file(FORMAT2_BACKUP).value()).value();
  spec.origin = "a backup";
  spec.inherited_key_seed = {to_hex(key_seed_of_export(backup.state))};
  return {load_program(backup.wasm).value(), spec,
          later_state.empty() ? ByteView(backup.state) : later_state};
}

}  // namespace tercet::replica
