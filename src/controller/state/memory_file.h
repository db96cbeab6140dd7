// A file on a controller's own disk, which is replaced whole. Nothing waits for it, and a
// controller works on without it.
#pragma once

#include <memory>
#include <string>

#include "cluster/membership/context.h"
#include "common/base/codec.h"
#include "common/runtime/disk.h"
#include "common/runtime/lifetime.h"

namespace tercet::controller {

class MemoryFile {
 public:
  // `disk` may be null.
  MemoryFile(const cluster::Context& context, std::shared_ptr<Disk> disk, std::string name)
      : context_(context), disk_(std::move(disk)), name_(std::move(name)) {}

  bool has_disk() const { return disk_ != nullptr; }
  // Blocks. A file that cannot be read is logged, and counts as empty.
  template <class Entry>
  std::vector<Entry> load() const {
    const Bytes content = read();
    return decode<std::vector<Entry>>(ByteView(content)).value_or(std::vector<Entry>());
  }

  void mark_changed() { is_saved_ = false; }
  bool is_due() const { return disk_ && !is_saved_ && context_.loop.now() >= save_at_; }
  // The next is due no sooner than `rest` after this one has ended.
  void save(Bytes content, Duration rest);

 private:
  Bytes read() const;

  const cluster::Context& context_;
  const std::shared_ptr<Disk> disk_;
  const std::string name_;
  bool is_saved_ = true;
  bool has_failed_to_save_ = false;
  RealTime save_at_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
