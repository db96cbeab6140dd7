// A file on a node's own disk, which is replaced whole. Nothing waits for it, and the node works on
// without it.
#pragma once

#include <memory>
#include <string>

#include "cluster/membership/context.h"
#include "common/base/codec.h"
#include "common/runtime/disk.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

struct MemoryPlace {
  std::shared_ptr<Disk> disk;  // It may be null.
  // The first is called off the loop.
  std::function<Bytes(ByteView)> encrypt = [](ByteView plain) { return Bytes(plain); };
  std::function<Result<Bytes>(ByteView)> decrypt = [](ByteView plain) { return Bytes(plain); };
};

class MemoryFile {
 public:
  MemoryFile(const Context& context, MemoryPlace place, std::string name)
      : context_(context), place_(std::move(place)), name_(std::move(name)) {}

  bool has_disk() const { return place_.disk != nullptr; }
  // Blocks. A file that cannot be read is logged, and counts as empty.
  template <class Entry>
  std::vector<Entry> load() const {
    const Bytes content = read();
    return decode<std::vector<Entry>>(ByteView(content)).value_or(std::vector<Entry>());
  }

  void mark_changed() { is_saved_ = false; }
  bool is_due() const { return has_disk() && !is_saved_ && context_.loop.now() >= save_at_; }
  // The next is due no sooner than `rest` after this one has ended.
  void save(Bytes content, Duration rest);

 private:
  Bytes read() const;

  const Context& context_;
  const MemoryPlace place_;
  const std::string name_;
  bool is_saved_ = true;
  bool has_failed_to_save_ = false;
  RealTime save_at_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
