// A cluster knows which final backups it has restored, but no other cluster does, and nor does a
// new etcd. So the command leaves a note, FILE.used, beside the file. The backup itself is never
// written to.

#pragma once

#include "cluster/api/backup_file.h"

namespace tercet::cli {

// Fails if the note beside `file` is of this very backup.
Result<> check_is_unused(const std::string& file, const api::BackupFile& backup);
Result<> note_as_used(const std::string& file, const api::BackupFile& backup,
                      const std::string& successor);

}  // namespace tercet::cli
