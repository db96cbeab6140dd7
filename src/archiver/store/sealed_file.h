// The encryption of an archive. Each file is one run of a RecordCipher, bound
// to the file's name. So a file that was changed, cut short or swapped for another is refused.

#pragma once

#include <functional>

#include "archiver/store/record_cipher.h"
#include "common/runtime/disk.h"

namespace tercet::archive {

// Calls block. After a failure the file is of no use.
class SealedFileWriter {
 public:
  static Result<SealedFileWriter> create(Disk& disk, const Secret& key, const std::string& name,
                                         Cipher cipher = Cipher::kSecretStream);

  // A record may be given in two parts.
  Result<> add(ByteView head, ByteView body = {});
  // For a file that grows as a log does: hold() only gathers, and sync() makes all of it durable.
  void hold(ByteView head, ByteView body) { push(head, body, /*is_last=*/false); }
  Result<> sync();
  // Syncs the file, and gives it its name. That is durable after the disk's next sync_names().
  Result<> finish();
  void abandon();
  uint64_t size() const { return written_ + buffer_.size(); }

 private:
  friend Bytes seal_bytes(const Secret& key, const std::string& name,
                          const std::vector<ByteView>& records);

  SealedFileWriter(Disk* disk, const Secret& key, std::string name, Cipher cipher);
  void push(ByteView head, ByteView body, bool is_last);
  Result<> write_buffer();

  Disk* disk_;
  std::string name_;
  std::unique_ptr<File> file_;
  Bytes buffer_;
  RecordCipher cipher_;
  uint64_t written_ = 0;
  bool may_be_padded_ = false;  // See File::write_tail().
};

// What a file is called until it is finished.
constexpr std::string_view kUnfinishedSuffix = ".new";

// Blocks. If it fails, the records that `visit` was given are only the start of the file.
Result<> read_sealed_file(Disk& disk, const Secret& key, const std::string& name,
                          const std::function<void(ByteView record)>& visit);

// The same for one that is open, and may be stored under another name.
Result<> read_sealed_file(File& file, const Secret& key, const std::string& name,
                          const std::function<void(ByteView record)>& visit);

// Blocks. Checks what the disk itself has, and not the page cache.
Result<> verify_sealed_file(Disk& disk, const Secret& key, const std::string& name);

// The content of such a file.
Bytes seal_bytes(const Secret& key, const std::string& name, const std::vector<ByteView>& records);
// As read_sealed_file(), for its content.
Result<> read_sealed_bytes(ByteView content, const Secret& key, const std::string& name,
                           const std::function<void(ByteView record)>& visit);

// For a block of the journal.
Bytes seal_block(const Secret& key, ByteView block, Cipher cipher);
std::optional<Bytes> open_block(const Secret& key, ByteView sealed);

}  // namespace tercet::archive
