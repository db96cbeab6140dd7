// Lets an archiver that has no other in its set mend a closed file by itself.
//
// The file is cut into 16 equal parts. Its parity file has their exclusive or, and a checksum of
// each. So any damage within one part can be undone, for a sixteenth more of the disk.

#pragma once

#include "common/model/secret.h"
#include "common/runtime/disk.h"

namespace tercet::archive {

std::string parity_file_of(const std::string& file);

// These two block. The file must have just been found sound.
Result<> write_parity_if_missing(Disk& disk, const Secret& key, const std::string& file);
// It succeeds only if the file is then sound.
Result<> mend_by_parity(Disk& disk, const Secret& key, const std::string& file);

}  // namespace tercet::archive
