// Keeps a process from all files but those that it names, with Landlock. It then also cannot read
// other processes' memory or environment, even as root.
#pragma once

#include <filesystem>
#include <vector>

#include "common/base/result.h"

namespace tercet::sandbox {

// Each is a file, or a folder with all that is under it. One that does not exist is skipped.
struct FileAccess {
  std::vector<std::filesystem::path> readable;
  std::vector<std::filesystem::path> writable;
};

// It holds for the calling thread and for those that it starts later, and cannot be lifted. The
// process may still read its own code, /proc and /etc. False if the kernel has no Landlock.
Result<bool> restrict_files(const FileAccess& access);

}  // namespace tercet::sandbox
