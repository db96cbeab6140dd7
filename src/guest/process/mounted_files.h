// A process's file system. Mounting reads all of its tables, so a process that may never use a
// file can put that off.
#pragma once

#include <functional>
#include <memory>

#include "guest/files/file_system.h"

namespace tercet::guest {

// Thrown at a bad pointer, and ends the guest. So it happens once at most.
struct MemoryFault {};

class MountedFiles {
 public:
  using Mount = std::function<Result<std::unique_ptr<files::FileSystem>>()>;

  explicit MountedFiles(Mount mount) : mount_(std::move(mount)) {}

  bool is_mounted() const { return files_ != nullptr; }
  Result<> mount() const {
    return mount_().map([this](auto mounted) { files_ = std::move(mounted); });
  }

  // Files that were sound a moment ago fail to mount only on a replica that has gone wrong.
  files::FileSystem& operator*() const {
    if (!is_mounted() && !mount()) throw MemoryFault{};
    return *files_;
  }
  files::FileSystem* operator->() const { return &**this; }
  void take_from(MountedFiles& other) { files_ = std::move(other.files_); }
  uint64_t take_cost() const { return is_mounted() ? files_->take_cost() : 0; }

 private:
  Mount mount_;
  mutable std::unique_ptr<files::FileSystem> files_;
};

}  // namespace tercet::guest
