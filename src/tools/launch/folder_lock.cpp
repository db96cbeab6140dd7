#include "tools/launch/folder_lock.h"

#include <sys/file.h>
#include <unistd.h>

namespace tercet::launch {

FolderLock lock_folder(const std::filesystem::path& folder) {
  FolderLock held(opendir(folder.c_str()), closedir);
  if (held) TEMP_FAILURE_RETRY(flock(dirfd(held.get()), LOCK_EX));
  return held;
}

FolderLock try_lock_folder(const std::filesystem::path& folder) {
  FolderLock held(opendir(folder.c_str()), closedir);
  if (held && flock(dirfd(held.get()), LOCK_EX | LOCK_NB) != 0) held.reset();
  return held;
}

}  // namespace tercet::launch
