// Whole small files, for commands and for a node's start. Calls block.
#pragma once

#include <filesystem>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet {

Result<Bytes> read_file(const std::filesystem::path& path);

// Replaces the file at once, so that no reader sees half of it. Only its owner may read it. A link
// stays, and its target is replaced. A pipe, a device or a folder is refused.
Result<> write_private_file(const std::filesystem::path& path, ByteView contents);
// Fails as that would, and changes nothing. For a command that first does what cannot be undone.
Result<> check_can_write(const std::filesystem::path& path);

// With any missing parents. Only its owner may enter a folder that this creates.
Result<> make_private_folder(const std::filesystem::path& path);

}  // namespace tercet
