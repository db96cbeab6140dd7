// A process's open files. They are part of the process, and end with it.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/fields.h"
#include "guest/files/errors.h"
#include "guest/files/free_slots.h"
#include "guest/files/volume.h"

namespace tercet::files {

struct OpenFile {
  static constexpr uint16_t kNonBlocking = 4;

  // Empty for a socket, a device, and a standard stream, which reads nothing or writes the log.
  std::optional<NodeId> node;
  bool readable = false;
  bool writable = false;
  bool is_preopened = false;
  uint16_t flags = 0;   // WASI's fdflags.
  uint64_t offset = 0;  // A socket or a device has no offset, and keeps its number here.

  static OpenFile of_socket(uint64_t socket, uint16_t flags) {
    return {.readable = true, .writable = true, .flags = flags, .offset = socket};
  }
  // No standard stream goes both ways.
  bool is_socket() const { return !node && readable && writable; }
  uint64_t socket() const { return offset; }

  // Devices are numbered from 1, which tells them from stdin.
  static OpenFile of_device(uint64_t device, uint16_t flags) {
    return {.readable = true, .flags = flags, .offset = device};
  }
  uint64_t device() const { return node || writable ? 0 : offset; }

  bool blocks() const { return (flags & kNonBlocking) == 0; }

  TERCET_FIELDS(node, readable, writable, is_preopened, flags, offset)
};

class DescriptorTable {
 public:
  // The three standard streams, and the root.
  static DescriptorTable initial() {
    DescriptorTable table;
    table.entries_ = {OpenFile{.readable = true}, OpenFile{.writable = true},
                      OpenFile{.writable = true}, OpenFile{.node = kRoot, .is_preopened = true}};
    return table;
  }

  size_t size() const { return entries_.size(); }

  // The pointer is good until the next put().
  Outcome<OpenFile*> get(uint64_t number) {
    if (number >= size() || !entries_[number]) return refuse(kBadFile);
    return &*entries_[number];
  }
  // The lowest number that is free. Those of the standard streams are not used again, so that
  // nothing that a program prints can end up in one of its files.
  Outcome<uint32_t> free_number(size_t most_open) {
    const size_t number = free_.lowest(entries_, kStandardStreams);
    if (number >= most_open) return refuse(kTooManyOpen);
    return number;
  }
  // Returns what was there.
  std::optional<OpenFile> put(uint32_t number, std::optional<OpenFile> descriptor) {
    if (number >= size()) entries_.resize(number + 1);
    if (!descriptor) free_.on_freed(number);
    return std::exchange(entries_[number], descriptor);
  }

  // Each as often as it is open.
  std::vector<NodeId> nodes() const {
    std::vector<NodeId> nodes;
    for (const auto& entry : entries_) {
      if (entry && entry->node) nodes.push_back(*entry->node);
    }
    return nodes;
  }

  TERCET_FIELDS(entries_)

 private:
  static constexpr uint32_t kStandardStreams = 3;

  std::vector<std::optional<OpenFile>> entries_;
  FreeSlots free_;
};

}  // namespace tercet::files
