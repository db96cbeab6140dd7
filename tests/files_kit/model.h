// What a file system should do, as plainly as it can be said: a map from whole paths to contents.
// It knows nothing of symbolic links, dots or descriptors.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "common/base/bytes.h"

namespace tercet::files::kit {

// Each change says whether it is allowed.
class Model {
 public:
  using Content = std::shared_ptr<Bytes>;  // Null for a directory.

  explicit Model(size_t blocks) : blocks_(blocks) {}

  const std::map<Bytes, Content>& entries() const { return entries_; }

  bool make(const Bytes& path, Content content);
  bool link(const Bytes& from, const Bytes& to);
  bool rename(const Bytes& from, const Bytes& to);
  bool remove(const Bytes& path, bool directory);
  bool resize(const Bytes& path, uint64_t size);
  // Makes the file longer if need be.
  bool write(const Bytes& path, uint64_t offset, ByteView bytes);

 private:
  Content file(const Bytes& path) const;
  bool is_directory(const Bytes& path) const { return entries_.contains(path) && !file(path); }
  bool has_parent(const Bytes& path) const;

  size_t blocks_;
  std::map<Bytes, Content> entries_;
};

}  // namespace tercet::files::kit
