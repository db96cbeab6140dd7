#include "host/storage/replica_key.h"

#include <sodium.h>

#include <algorithm>

#include "common/base/check.h"
#include "host/storage/block.h"
#include "host/storage/encrypted_file.h"
#include "host/storage/file_name.h"

namespace tercet::storage {
namespace {

constexpr std::string_view kKeyPrefix = "key";
constexpr FileKind kKeyFormat{"TercetKy", 1};
// The file has the key twice, so that one bad sector does not cost the whole replica.
constexpr size_t kKeyCopySize = 4096;
constexpr size_t kKeyFileSize = 2 * kKeyCopySize;

const uint8_t* octets(const char* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }

AesGcm::Nonce to_nonce(ByteView bytes) {
  AesGcm::Nonce nonce{};
  TERCET_CHECK(bytes.size() == nonce.size());
  std::copy_n(octets(bytes.data()), nonce.size(), nonce.begin());
  return nonce;
}

Result<> overwrite(Disk& disk, const std::string& name, ByteView content) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  TERCET_TRY((*file)->write(0, content));
  return (*file)->sync();
}

Result<> wipe(Disk& disk, const std::string& name) {
  TERCET_TRY(overwrite(disk, name, Bytes(kKeyFileSize, '\0')));
  return disk.remove(name);
}

struct KeyInFile {
  GuestId guest;
  Bytes secret;
};

Result<std::optional<KeyInFile>> read_key_file(Disk& disk, const std::string& name) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TERCET_TRY(size);
  Result<> all_read;
  for (size_t offset = 0; offset < std::min<uint64_t>(*size, kKeyFileSize);
       offset += kKeyCopySize) {
    Bytes copy(std::min<uint64_t>(*size - offset, kKeyCopySize), '\0');
    if (const Result<> read = (*file)->read(offset, copy); !read) all_read = read;
    const auto preamble = parse_preamble(copy, kKeyFormat, name);
    TERCET_TRY(preamble);
    if (!*preamble) continue;
    const auto block = parse_block(ByteView(copy).substr(Preamble::kSize), (*preamble)->chain);
    if (block && block->payload.size() == ReplicaKey::kSecretSize) {
      return KeyInFile{{(*preamble)->subject}, Bytes(block->payload)};
    }
  }
  // A read that fails may succeed later, so the key is not given up for that.
  TERCET_TRY(all_read);
  return std::nullopt;
}

}  // namespace

Result<ReplicaKey::OnDisk> ReplicaKey::read_all(Disk& disk) {
  const auto serials = list_numbers(disk, kKeyPrefix);
  TERCET_TRY(serials);
  OnDisk found;
  for (const uint64_t serial : *serials) {
    found.last_serial = serial;
    const auto read = read_key_file(disk, file_name(kKeyPrefix, serial));
    TERCET_TRY(read);
    if (!*read) {
      TERCET_TRY(wipe(disk, file_name(kKeyPrefix, serial)));
      continue;
    }
    SharedKey& key = found.keys[(*read)->guest];
    if (key) TERCET_TRY(key->destroy());
    key = std::make_shared<ReplicaKey>(disk, serial, (*read)->guest, (*read)->secret);
    key->state_ = State::kStored;
    // A process that was killed may have left it in the page cache alone.
    TERCET_TRY(overwrite(disk, key->file_name_, key->file_content()));
  }
  if (!serials->empty()) TERCET_TRY(disk.sync_names());
  return found;
}

ReplicaKey::ReplicaKey(Disk& disk, uint64_t serial, GuestId guest, ByteView secret)
    : disk_(disk), file_name_(file_name(kKeyPrefix, serial)), guest_(guest), secret_(secret) {
  TERCET_CHECK(secret.size() == crypto_kdf_KEYBYTES && sodium_init() >= 0);
  AesGcm::Key record_key{};
  crypto_kdf_derive_from_key(record_key.data(), record_key.size(), 1, "TercetKy",
                             octets(secret.data()));
  record_cipher_.emplace(record_key);
  sodium_memzero(record_key.data(), record_key.size());
  crypto_kdf_derive_from_key(page_key_.data(), page_key_.size(), 2, "TercetKy",
                             octets(secret.data()));
}

ReplicaKey::~ReplicaKey() {
  sodium_memzero(secret_.data(), secret_.size());
  sodium_memzero(page_key_.data(), page_key_.size());
}

Bytes ReplicaKey::file_content() const {
  Bytes copy;
  const Chain chain = append_preamble(copy, kKeyFormat, guest_.value, 0);
  append_block(copy, chain, secret_);
  copy.resize(kKeyCopySize);
  return copy + copy;
}

Result<> ReplicaKey::store() {
  const std::lock_guard lock(file_mutex_);
  if (state_ != State::kInMemory) return {};
  TERCET_TRY(overwrite(disk_, file_name_, file_content()));
  TERCET_TRY(disk_.sync_names());
  state_ = State::kStored;
  return {};
}

Result<bool> ReplicaKey::scrub() {
  const std::lock_guard lock(file_mutex_);
  if (state_ != State::kStored) return false;
  const auto file = disk_.open(file_name_);
  if (!file) return false;  // A lack of descriptors passes.
  Bytes found(kKeyFileSize, '\0');
  if ((*file)->reread(0, found) && found == file_content()) return false;
  TERCET_TRY((*file)->write(0, file_content()));
  TERCET_TRY((*file)->sync());
  TERCET_TRY(disk_.sync_names());
  return true;
}

Result<> ReplicaKey::destroy() {
  const std::lock_guard lock(file_mutex_);
  if (std::exchange(state_, State::kDestroyed) != State::kStored) return {};
  return wipe(disk_, file_name_);
}

void ReplicaKey::encrypt_record(Bytes& buffer, ByteView nonce, size_t start) const {
  buffer.resize(buffer.size() + AesGcm::kTagSize);
  record_cipher_.value().seal(to_nonce(nonce), {}, std::span(buffer).subspan(start));
  buffer.append(nonce);
}

std::optional<Bytes> ReplicaKey::decrypt_record(ByteView encrypted) const {
  if (encrypted.size() < AesGcm::kTagSize + kNonceSize) return std::nullopt;
  const ByteView sealed = take_prefix(encrypted, encrypted.size() - kNonceSize);
  Bytes record(sealed.size() - AesGcm::kTagSize, '\0');
  if (!record_cipher_.value().open(to_nonce(encrypted), {}, sealed, record.data()))
    return std::nullopt;
  return record;
}

std::unique_ptr<File> ReplicaKey::encrypt_pages_of(std::unique_ptr<File> file) const {
  return std::make_unique<EncryptedFile>(std::move(file), page_key_);
}

}  // namespace tercet::storage
