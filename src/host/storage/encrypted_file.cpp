#include "host/storage/encrypted_file.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/model/snapshot.h"

namespace tercet::storage {
namespace {

enum class XtsDirection { kDecrypt = 0, kEncrypt = 1 };

// `to` may be the pages themselves.
void apply_xts(XtsDirection direction, const EncryptedFile::Key& key, uint64_t offset,
               ByteView pages, char* to) {
  TERCET_CHECK(offset % kPageSize == 0 && pages.size() % kPageSize == 0);
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  TERCET_CHECK(cipher && EVP_CipherInit_ex2(cipher.get(), EVP_aes_256_xts(), key.data(), nullptr,
                                            static_cast<int>(direction), nullptr));
  for (size_t at = 0; at < pages.size(); at += kPageSize) {
    const uint64_t tweak[2] = {(offset + at) / kPageSize, 0};
    int size = 0;
    TERCET_CHECK(EVP_CipherInit_ex2(cipher.get(), nullptr, nullptr,
                                    reinterpret_cast<const uint8_t*>(tweak), -1, nullptr));
    TERCET_CHECK(EVP_CipherUpdate(cipher.get(), reinterpret_cast<uint8_t*>(to + at), &size,
                                  reinterpret_cast<const uint8_t*>(&pages[at]), kPageSize));
  }
}

}  // namespace

EncryptedFile::~EncryptedFile() { OPENSSL_cleanse(key_.data(), key_.size()); }

void EncryptedFile::decrypt(uint64_t offset, std::span<char> pages) const {
  const size_t whole = pages.size() / kPageSize * kPageSize;
  apply_xts(XtsDirection::kDecrypt, key_, offset, {pages.data(), whole}, pages.data());
  std::ranges::fill(pages.subspan(whole), '\0');
}

Result<> EncryptedFile::read(uint64_t offset, std::span<char> into) {
  return file_->read(offset, into).map([&] { decrypt(offset, into); });
}

Result<> EncryptedFile::reread(uint64_t offset, std::span<char> into) {
  return file_->reread(offset, into).map([&] { decrypt(offset, into); });
}

// In pieces, so that the copy stays in the processor's cache, and a large write needs no memory.
Result<> EncryptedFile::encrypt_and(Write write, uint64_t offset, ByteView pages) {
  constexpr size_t kPiece = 64 * kPageSize;
  Bytes encrypted;
  for (size_t at = 0; at < pages.size(); at += kPiece) {
    const ByteView piece = pages.substr(at, kPiece);
    encrypted.resize(piece.size());
    apply_xts(XtsDirection::kEncrypt, key_, offset + at, piece, encrypted.data());
    TERCET_TRY((*file_.*write)(offset + at, encrypted));
  }
  return {};
}

Result<> EncryptedFile::write(uint64_t offset, ByteView bytes) {
  return encrypt_and(&File::write, offset, bytes);
}

Result<> EncryptedFile::trickle(uint64_t offset, ByteView bytes) {
  return encrypt_and(&File::trickle, offset, bytes);
}

}  // namespace tercet::storage
