// The encryption of an archive. Each file is a run of records in one libsodium secretstream, bound
// to the file's name. So a file that was changed, cut short or swapped for another is refused.

#pragma once

#include <sodium/crypto_secretstream_xchacha20poly1305.h>

#include <functional>

#include "common/model/secret.h"
#include "common/runtime/disk.h"

namespace tercet::archive {

// Calls block. After a failure the file is of no use.
class SealedFileWriter {
 public:
  static Result<SealedFileWriter> create(Disk& disk, const Secret& key, const std::string& name);

  Result<> add(ByteView record);
  // Syncs the file, and gives it its name. That is durable after the disk's next sync_names().
  Result<> finish();
  void abandon();
  uint64_t size() const { return written_ + buffer_.size(); }

 private:
  friend Bytes seal_bytes(const Secret& key, const std::string& name,
                          const std::vector<ByteView>& records);

  SealedFileWriter(Disk* disk, const Secret& key, std::string name);
  void push(ByteView record, unsigned char tag);
  Result<> write_buffer();

  Disk* disk_;
  std::string name_;
  std::unique_ptr<File> file_;
  crypto_secretstream_xchacha20poly1305_state stream_{};
  Bytes buffer_;
  uint64_t written_ = 0;
};

// What a file is called until it is finished.
constexpr std::string_view kUnfinishedSuffix = ".new";

// Blocks. If it fails, the records that `visit` was given are only the start of the file.
Result<> read_sealed_file(Disk& disk, const Secret& key, const std::string& name,
                          const std::function<void(ByteView record)>& visit);

// Blocks. Checks what the disk itself has, and not the page cache.
Result<> verify_sealed_file(Disk& disk, const Secret& key, const std::string& name);

// The content of such a file.
Bytes seal_bytes(const Secret& key, const std::string& name, const std::vector<ByteView>& records);
// As read_sealed_file(), for its content.
Result<> read_sealed_bytes(ByteView content, const Secret& key, const std::string& name,
                           const std::function<void(ByteView record)>& visit);

// For a block of the journal.
Bytes seal_block(const Secret& key, ByteView block);
std::optional<Bytes> open_block(const Secret& key, ByteView sealed);

}  // namespace tercet::archive
