#include "archiver/store/sealed_file.h"

#include <sodium.h>

namespace tercet::archive {
namespace {

constexpr ByteView kSealedMagic = "TercetA1";
constexpr size_t kStreamHeader = crypto_secretstream_xchacha20poly1305_HEADERBYTES;
constexpr size_t kRecordOverhead = crypto_secretstream_xchacha20poly1305_ABYTES;
constexpr size_t kBlockNonce = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr size_t kBlockOverhead = kBlockNonce + crypto_aead_xchacha20poly1305_ietf_ABYTES;
constexpr size_t kWrittenAtOnce = 1 << 20;

using RecordLength = uint32_t;

unsigned char* writable(Bytes& bytes, size_t at = 0) {
  return reinterpret_cast<unsigned char*>(bytes.data()) + at;
}

const unsigned char* readable(ByteView bytes, size_t at = 0) {
  return reinterpret_cast<const unsigned char*>(bytes.data()) + at;
}

Result<> read_sealed(uint64_t size, const auto& read_at, const Secret& key, const std::string& name,
                     const std::function<void(ByteView record)>& visit) {
  uint64_t offset = 0;
  Bytes sealed;
  const auto read = [&](uint64_t length) -> Result<> {
    if (length > size - offset) return fail("the file {} is missing or cut short", name);
    sealed.resize(length);
    return read_at(std::exchange(offset, offset + length), sealed);
  };

  TERCET_TRY(read(kSealedMagic.size() + kStreamHeader));
  if (!sealed.starts_with(kSealedMagic))
    return fail("the file {} is damaged, or is of a later release", name);
  crypto_secretstream_xchacha20poly1305_state stream;
  crypto_secretstream_xchacha20poly1305_init_pull(&stream, readable(sealed, kSealedMagic.size()),
                                                  key.data());
  for (Bytes record;; visit(record)) {
    RecordLength length = 0;
    TERCET_TRY(read(sizeof length));
    std::memcpy(&length, sealed.data(), sizeof length);
    TERCET_TRY(read(length));
    record.resize(length - std::min<size_t>(length, kRecordOverhead));
    unsigned char tag = 0;
    if (crypto_secretstream_xchacha20poly1305_pull(&stream, writable(record), nullptr, &tag,
                                                   readable(sealed), length, readable(name),
                                                   name.size()) != 0) {
      return fail("the file {} is damaged, or was written under another archive.key", name);
    }
    if (tag == crypto_secretstream_xchacha20poly1305_TAG_FINAL) return {};
  }
}

}  // namespace

SealedFileWriter::SealedFileWriter(Disk* disk, const Secret& key, std::string name)
    : disk_(disk), name_(std::move(name)), buffer_(Bytes(kSealedMagic) + Bytes(kStreamHeader, 0)) {
  crypto_secretstream_xchacha20poly1305_init_push(&stream_, writable(buffer_, kSealedMagic.size()),
                                                  key.data());
}

Result<SealedFileWriter> SealedFileWriter::create(Disk& disk, const Secret& key,
                                                  const std::string& name) {
  SealedFileWriter writer(&disk, key, name);
  auto file = disk.open(name + std::string(kUnfinishedSuffix));
  TERCET_TRY(file);
  writer.file_ = std::move(*file);
  TERCET_TRY(writer.file_->truncate(0));
  return writer;
}

void SealedFileWriter::push(ByteView record, unsigned char tag) {
  const auto length = static_cast<RecordLength>(record.size() + kRecordOverhead);
  buffer_.append(reinterpret_cast<const char*>(&length), sizeof length);
  buffer_.resize(buffer_.size() + length);
  crypto_secretstream_xchacha20poly1305_push(&stream_, writable(buffer_, buffer_.size() - length),
                                             nullptr, readable(record), record.size(),
                                             readable(name_), name_.size(), tag);
}

Result<> SealedFileWriter::write_buffer() {
  TERCET_TRY(file_->trickle(written_, buffer_));
  written_ += buffer_.size();
  buffer_.clear();
  return {};
}

Result<> SealedFileWriter::add(ByteView record) {
  push(record, crypto_secretstream_xchacha20poly1305_TAG_MESSAGE);
  return buffer_.size() < kWrittenAtOnce ? Result<>() : write_buffer();
}

Result<> SealedFileWriter::finish() {
  push("", crypto_secretstream_xchacha20poly1305_TAG_FINAL);
  TERCET_TRY(write_buffer());
  TERCET_TRY(file_->sync());
  return disk_->rename(name_ + std::string(kUnfinishedSuffix), name_);
}

void SealedFileWriter::abandon() { (void)disk_->remove(name_ + std::string(kUnfinishedSuffix)); }

Result<> read_sealed_file(Disk& disk, const Secret& key, const std::string& name,
                          const std::function<void(ByteView record)>& visit) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  const auto size = (*file)->size();
  TERCET_TRY(size);
  return read_sealed(*size, std::bind_front(&File::read, file->get()), key, name, visit);
}

Result<> verify_sealed_file(Disk& disk, const Secret& key, const std::string& name) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  const auto size = (*file)->size();
  TERCET_TRY(size);
  return read_sealed(*size, std::bind_front(&File::reread, file->get()), key, name,
                     [](ByteView) {});
}

Bytes seal_bytes(const Secret& key, const std::string& name, const std::vector<ByteView>& records) {
  SealedFileWriter writer(nullptr, key, name);
  for (const ByteView record : records)
    writer.push(record, crypto_secretstream_xchacha20poly1305_TAG_MESSAGE);
  writer.push("", crypto_secretstream_xchacha20poly1305_TAG_FINAL);
  return std::move(writer.buffer_);
}

Result<> read_sealed_bytes(ByteView content, const Secret& key, const std::string& name,
                           const std::function<void(ByteView record)>& visit) {
  const auto read_at = [&](uint64_t offset, std::span<char> into) {
    content.copy(into.data(), into.size(), offset);
    return Result<>();
  };
  return read_sealed(content.size(), read_at, key, name, visit);
}

Bytes seal_block(const Secret& key, ByteView block) {
  Bytes sealed(block.size() + kBlockOverhead, 0);
  randombytes_buf(sealed.data(), kBlockNonce);
  crypto_aead_xchacha20poly1305_ietf_encrypt(writable(sealed, kBlockNonce), nullptr,
                                             readable(block), block.size(), nullptr, 0, nullptr,
                                             readable(sealed), key.data());
  return sealed;
}

std::optional<Bytes> open_block(const Secret& key, ByteView sealed) {
  if (sealed.size() < kBlockOverhead) return std::nullopt;
  Bytes block(sealed.size() - kBlockOverhead, 0);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          writable(block), nullptr, nullptr, readable(sealed, kBlockNonce),
          sealed.size() - kBlockNonce, nullptr, 0, readable(sealed), key.data()) != 0) {
    return std::nullopt;
  }
  return block;
}

}  // namespace tercet::archive
