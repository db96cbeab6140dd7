// Preloaded into a node, it makes a folder's disk seem to have 60 MiB, and nothing else on it.
#define _GNU_SOURCE
#include <dirent.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

int statvfs(const char* path, struct statvfs* disk) {
  DIR* folder = opendir(path);
  if (!folder) return -1;
  const int opened = dirfd(folder);
  const off_t size = 60 << 20;
  off_t left = size;
  for (struct dirent* entry; (entry = readdir(folder));) {
    struct stat file;
    if (opened >= 0 && fstatat(opened, entry->d_name, &file, 0) == 0) left -= file.st_size;
  }
  if (left < 0) left = 0;
  *disk = (struct statvfs){
      .f_bsize = 1, .f_frsize = 1, .f_blocks = size, .f_bfree = left, .f_bavail = left};
  return closedir(folder);
}
