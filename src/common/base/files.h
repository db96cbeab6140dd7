// Whole small files, for commands and for a node's start. Calls block.
#pragma once

#include <filesystem>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet {

Result<Bytes> read_file(const std::filesystem::path& path);

// Replaces the file at once, so that no reader sees half of it. Only its owner may read it.
Result<> write_private_file(const std::filesystem::path& path, ByteView contents);

// With any missing parents. Only its owner may enter a folder that this creates.
Result<> make_private_folder(const std::filesystem::path& path);

}  // namespace tercet
