// A controller's copy of the records that outlast etcd, on its own disk.
#pragma once

#include "cluster/membership/lasting_records.h"
#include "cluster/membership/memory_file.h"

namespace tercet::controller {

class LastingMemory {
 public:
  // Blocks, to read `disk`. That may be null.
  LastingMemory(const cluster::Context& context, const cluster::Mirror& mirror,
                std::shared_ptr<Disk> disk);

  cluster::LastingRecords& records() { return records_; }
  void tick();

 private:
  cluster::LastingRecords records_;
  cluster::MemoryFile file_;
  uint64_t changes_seen_ = 0;
};

}  // namespace tercet::controller
