// A file of pages, each encrypted in its place by AES-256-XTS, as a disk's sectors would be. That
// takes no room, and finds no damage: a snapshot has its own checksums, and an agreed hash.
#pragma once

#include <array>
#include <memory>

#include "common/runtime/disk.h"

namespace tercet::storage {

class EncryptedFile final : public File {
 public:
  using Key = std::array<uint8_t, 64>;

  EncryptedFile(std::unique_ptr<File> file, const Key& key) : file_(std::move(file)), key_(key) {}
  ~EncryptedFile() override;

  // Offsets are of whole pages. A part of a page reads as zeros, and cannot be written.
  Result<> read(uint64_t offset, std::span<char> into) override;
  Result<> reread(uint64_t offset, std::span<char> into) override;
  Result<> write(uint64_t offset, ByteView bytes) override;
  Result<> trickle(uint64_t offset, ByteView bytes) override;

  void prefetch(uint64_t offset, size_t size) override { file_->prefetch(offset, size); }
  Result<> push(uint64_t offset, uint64_t size) override { return file_->push(offset, size); }
  Result<uint64_t> size() override { return file_->size(); }
  Result<uint64_t> identity() override { return file_->identity(); }
  Result<> truncate(uint64_t size) override { return file_->truncate(size); }
  Result<> sync() override { return file_->sync(); }

 private:
  using Write = Result<> (File::*)(uint64_t, ByteView);

  void decrypt(uint64_t offset, std::span<char> pages) const;
  Result<> encrypt_and(Write write, uint64_t offset, ByteView pages);

  const std::unique_ptr<File> file_;
  Key key_;
};

}  // namespace tercet::storage
