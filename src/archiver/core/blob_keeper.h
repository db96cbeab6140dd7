// Writes modules and exported states into the archive, and sends them to the nodes that ask.

#pragma once

#include <set>

#include "archiver/store/archive_store.h"
#include "common/runtime/network.h"

namespace tercet::archive {

// These two block.
Result<> write_blob(Disk& disk, const Secret& key, const std::string& file, ByteView content);
Result<Bytes> read_blob(Disk& disk, const Secret& key, const StoredBlob& blob);

class ModuleKeeper {
 public:
  // Calls `done` with verified bytes only, and tries for as long as `asker` lives.
  using Fetch = std::function<void(const std::string& hash, std::function<void(SharedBytes)> done,
                                   std::weak_ptr<char> asker)>;

  ModuleKeeper(Loop& loop, ArchiveStore& store, Fetch fetch)
      : loop_(loop), store_(store), fetch_(std::move(fetch)) {}

  // Unless the archive has it and can read it, fetches it and then calls `on_stored`, while `asker`
  // lives.
  void want(const std::string& hash, const Lifetime& asker, Task on_stored);
  // The same, for one whose file is damaged.
  void fetch_again(const StoredBlob& blob, const Lifetime& asker);
  bool is_damaged(const std::string& hash) const;

 private:
  bool is_stored(const std::string& hash) const;
  void reread(const StoredBlob& blob, Task on_damage);
  void fetch(const std::string& hash, const std::weak_ptr<char>& asker, const Task& then);
  void write(const std::string& hash, const SharedBytes& wasm);

  Loop& loop_;
  ArchiveStore& store_;
  const Fetch fetch_;
  std::map<std::string, std::vector<Task>> being_written_;
  std::map<std::string, std::vector<Task>> being_read_;  // By file.
  std::set<std::string> damaged_files_;
  Lifetime lifetime_;
};

// The answer to a ReadBlob.
class BlobUpload {
 public:
  // `on_unreadable` may destroy it.
  BlobUpload(Loop& loop, ArchiveStore& store, const StoredBlob& blob, Link& link,
             std::function<void(const Error&)> on_unreadable);

  void on_acknowledgement();

 private:
  Link& link_;
  std::optional<Bytes> content_;
  size_t sent_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
