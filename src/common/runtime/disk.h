// One node's data folder: a flat set of files. Every call may block, so once a node serves it
// makes them only off the loop. Any thread may call.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet {

// An open file stays readable after it is removed or renamed over.
class File {
 public:
  virtual ~File() = default;

  virtual Result<uint64_t> size() = 0;
  // Fills all of `into`, or fails.
  virtual Result<> read(uint64_t offset, std::span<char> into) = 0;
  // The same, from the disk itself: a copy in the page cache would hide what has rotted there. Only
  // for an opening of the file that no other thread uses.
  virtual Result<> reread(uint64_t offset, std::span<char> into) { return read(offset, into); }
  // A hint that those bytes are about to be read.
  virtual void prefetch(uint64_t /*offset*/, size_t /*size*/) {}
  // The same for every opening of one file, and for no other that is open.
  virtual Result<uint64_t> identity() { return 0; }
  // A crash may lose or tear whatever was written since the last sync().
  virtual Result<> write(uint64_t offset, ByteView bytes) = 0;
  // The same, for much that can wait: it does not crowd the disk's queue at the next sync().
  virtual Result<> trickle(uint64_t offset, ByteView bytes) { return write(offset, bytes); }
  // Sends what has been written in that range to the disk, and waits. It is not yet durable.
  virtual Result<> push(uint64_t /*offset*/, uint64_t /*size*/) { return {}; }
  // As write(), for a log: sync() follows at once, and nothing after these bytes is of any use. So
  // it may pass by the page cache, and write zeros up to the end of their last sector.
  virtual Result<> write_tail(uint64_t offset, ByteView bytes) { return write(offset, bytes); }
  virtual Result<> truncate(uint64_t size) = 0;
  virtual Result<> sync() = 0;
};

class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::vector<std::string>> list() = 0;
  // Creates the file if it is missing.
  virtual Result<std::unique_ptr<File>> open(const std::string& name) = 0;
  virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  virtual Result<> remove(const std::string& name) = 0;
  // Makes earlier creations, renames and removals durable.
  virtual Result<> sync_names() = 0;
  // It takes no I/O, so the loop may call it.
  virtual uint64_t free_bytes() { return UINT64_MAX; }
};

}  // namespace tercet
