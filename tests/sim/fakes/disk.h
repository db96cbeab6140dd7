// A disk that keeps only what it promised to. It outlives the processes that use it.
#pragma once

#include <map>
#include <optional>

#include "common/runtime/disk.h"
#include "common/runtime/loop.h"
#include "sim/fakes/random.h"

namespace tercet::sim {

class FakeDisk final : public Disk {
 public:
  using Image = std::map<std::string, Bytes>;

  explicit FakeDisk(Random random = Random(0)) : random_(random) {}

  Result<std::vector<std::string>> list() override;
  Result<std::unique_ptr<File>> open(const std::string& name) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& name) override;
  Result<> sync_names() override;

  // Each unsynced sector, truncation and change of name is kept or lost on its own.
  void lose_power();

  // After `changes` more writes, syncs or changes of name, every one fails until repair(). A sync
  // that fails forgets its writes, as Linux does: they stay readable and never become durable.
  // `on_failure` is called from inside the first that fails.
  void fail_after(uint64_t changes, Task on_failure = nullptr);
  void repair() { changes_left_.reset(); }
  bool failing() const { return changes_left_ == 0u; }

  // Whether a loss of power is sure to leave these bytes in some file.
  bool holds_durably(ByteView bytes) const;
  // Those files' names and contents, until the next change.
  std::vector<std::pair<ByteView, ByteView>> durable_files() const;
  // What a reader would see.
  Image image() const;
  // An empty image wipes the disk.
  void restore(const Image& image);
  // Flips one bit of one file, likelier near its start. False if there is nothing to flip.
  bool rot();
  // Flips a bit in each of these bytes, as far as the file has them.
  void rot(const std::string& name, uint64_t offset, size_t length = 1);

  uint64_t bytes_used() const;

  bool fails_to_read = false;
  // Called when a process removes a file that exists.
  std::function<void(const std::string& name)> on_remove;

 private:
  class FakeFile;
  struct Change {
    uint64_t offset;
    std::optional<Bytes> bytes;  // Empty for a truncation at `offset`.
  };
  struct Inode {
    Bytes visible;
    Bytes durable;
    std::vector<Change> unsynced;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  struct Renaming {
    std::string from;  // Empty for a creation.
    std::string to;    // Empty for a removal.
    std::shared_ptr<Inode> inode;
  };

  Result<> admit_change();
  Result<> change_name(Renaming renaming);
  void tear(Inode& inode);
  static void apply(const Renaming& renaming, Names& names);

  Random random_;
  Names visible_;
  Names durable_;
  std::vector<Renaming> unsynced_;
  std::optional<uint64_t> changes_left_;
  Task on_failure_;
};

}  // namespace tercet::sim
