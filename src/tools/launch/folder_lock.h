// Keeps two commands from working in one folder at once.
#pragma once

#include <dirent.h>

#include <filesystem>
#include <memory>

namespace tercet::launch {

using FolderLock = std::unique_ptr<DIR, int (*)(DIR*)>;

FolderLock lock_folder(const std::filesystem::path& folder);
// Null if another process holds it.
FolderLock try_lock_folder(const std::filesystem::path& folder);

}  // namespace tercet::launch
