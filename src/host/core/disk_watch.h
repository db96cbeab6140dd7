// Notices that a host's disk hangs. Such a disk reports no error, and its host goes on answering
// fences and sending heartbeats, so nobody else can tell until a guest waits for it.
//
// It times the log's syncs. While the log is idle it syncs a small file of its own once a second,
// since a host with no replica is the first to be chosen for one.
#pragma once

#include <functional>
#include <memory>

#include "common/runtime/disk.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "host/core/group_log.h"

namespace tercet::host {

class DiskWatch {
 public:
  // A hang ends with the first sync that comes back in good time.
  using OnChange = std::function<void(bool hangs)>;

  DiskWatch(Loop& loop, Disk& disk, const GroupLog& log, OnChange on_change);

 private:
  void look();
  void probe();
  void judge(bool hangs);

  Loop& loop_;
  Disk& disk_;
  const GroupLog& log_;
  const OnChange on_change_;
  const std::unique_ptr<Timer> timer_;
  bool hangs_ = false;
  bool probing_ = false;
  uint64_t probes_done_ = 0;
  uint64_t syncs_done_ = 0;  // The log's and the probes, as of the last look.
  // Time is counted in looks, so that a pause of the whole process is not blamed on its disk.
  unsigned looks_waited_ = 0;
  unsigned looks_idle_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::host
