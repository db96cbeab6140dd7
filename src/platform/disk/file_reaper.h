// Gives the blocks of deleted files back to the disk, a little at a time.
//
// A disk that is told of freed blocks serves nothing else meanwhile. Deleting three files of 64 MiB
// held up a log's sync for 30 ms, which is a slip for every guest of that machine. The kernel frees
// a file when its last descriptor is closed. So the reaper is given a descriptor of each file that
// loses its name, and shortens the file slice by slice once all others are closed.
//
// It learns of that through flock(): whoever has one of the folder's files open must hold a shared
// lock on it.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <thread>

#include "common/base/time.h"
#include "platform/disk/log_gaps.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

class FileReaper {
 public:
  // `gaps` must outlive it.
  FileReaper(const Descriptor& folder, LogGaps& gaps);
  ~FileReaper();

  // The file has just lost its name. Any thread may call.
  void take(Descriptor file);

 private:
  void work();
  // False if it must wait, since somebody still has the file open.
  bool reap(const Descriptor& file, bool hurries);
  // False once the reaper is stopping.
  bool rest(Duration length);

  // Its own opening of the folder. The kernel tells each opening of a failed write only once, so a
  // sync through the disk's could swallow the error that Disk::sync_names() must report.
  const Descriptor folder_;
  LogGaps& gaps_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Descriptor> files_;
  bool is_stopping_ = false;
  std::thread thread_;  // Started with the first file.
};

}  // namespace tercet::net
