#include "archiver/store/record_cipher.h"

#include <sodium.h>

#include <cstring>

namespace tercet::archive {
namespace {

constexpr ByteView kSecretStreamMagic = "TercetA1";
constexpr ByteView kAesGcmMagic = "TercetA2";
constexpr size_t kSaltSize = crypto_secretstream_xchacha20poly1305_HEADERBYTES;
static_assert(RecordCipher::kHeaderSize == kAesGcmMagic.size() + kSaltSize);
static_assert(RecordCipher::kOverhead == crypto_secretstream_xchacha20poly1305_ABYTES &&
              RecordCipher::kOverhead == AesGcm::kTagSize + 1);

// Grows `out` by so many bytes, and returns where they begin.
unsigned char* extend(Bytes& out, size_t size) {
  out.resize(out.size() + size);
  return reinterpret_cast<unsigned char*>(out.data()) + out.size() - size;
}

const unsigned char* octets_of(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

RecordCipher::GcmRun::GcmRun(const Secret& key, ByteView header) {
  AesGcm::Key own{};
  crypto_generichash(own.data(), own.size(), octets_of(header), header.size(), key.data(),
                     key.size());
  cipher = std::make_unique<AesGcm>(own);
  sodium_memzero(own.data(), own.size());
}

AesGcm::Nonce RecordCipher::GcmRun::next_nonce() {
  AesGcm::Nonce nonce{};
  std::memcpy(nonce.data(), &records, sizeof records);
  ++records;
  return nonce;
}

RecordCipher RecordCipher::begin(Cipher cipher, const Secret& key, std::string name, Bytes& out) {
  out += cipher == Cipher::kAesGcm ? kAesGcmMagic : kSecretStreamMagic;
  unsigned char* const salt = extend(out, kSaltSize);
  if (cipher == Cipher::kAesGcm) {
    randombytes_buf(salt, kSaltSize);
    return {std::move(name), GcmRun(key, ByteView(out).substr(out.size() - kHeaderSize))};
  }
  SecretStream stream{};
  crypto_secretstream_xchacha20poly1305_init_push(&stream, salt, key.data());
  return {std::move(name), stream};
}

std::optional<RecordCipher> RecordCipher::resume(const Secret& key, std::string name,
                                                 ByteView header) {
  if (header.size() != kHeaderSize) return std::nullopt;
  if (header.starts_with(kAesGcmMagic)) return RecordCipher(std::move(name), GcmRun(key, header));
  if (take_prefix(header, kSecretStreamMagic.size()) != kSecretStreamMagic) return std::nullopt;
  SecretStream stream{};
  crypto_secretstream_xchacha20poly1305_init_pull(&stream, octets_of(header), key.data());
  return RecordCipher(std::move(name), stream);
}

void RecordCipher::seal(Bytes& out, size_t start, bool is_last) {
  if (auto* run = std::get_if<GcmRun>(&state_)) {
    out.append(1, is_last ? '\1' : '\0').append(AesGcm::kTagSize, '\0');
    return run->cipher->seal(run->next_nonce(), name_, std::span(out).subspan(start));
  }
  const Bytes record = out.substr(start);
  out.resize(start);
  crypto_secretstream_xchacha20poly1305_push(
      &std::get<SecretStream>(state_), extend(out, record.size() + kOverhead), nullptr,
      octets_of(record), record.size(), octets_of(name_), name_.size(),
      is_last ? crypto_secretstream_xchacha20poly1305_TAG_FINAL
              : crypto_secretstream_xchacha20poly1305_TAG_MESSAGE);
}

std::optional<bool> RecordCipher::open(ByteView sealed, Bytes& record) {
  if (sealed.size() < kOverhead) return std::nullopt;
  if (auto* run = std::get_if<GcmRun>(&state_)) {
    record.resize(sealed.size() - AesGcm::kTagSize);
    if (!run->cipher->open(run->next_nonce(), name_, sealed, record.data())) return std::nullopt;
    const bool is_last = record.back() != '\0';
    record.pop_back();
    return is_last;
  }
  record.resize(sealed.size() - kOverhead);
  unsigned char tag = 0;
  if (crypto_secretstream_xchacha20poly1305_pull(
          &std::get<SecretStream>(state_), reinterpret_cast<unsigned char*>(record.data()), nullptr,
          &tag, octets_of(sealed), sealed.size(), octets_of(name_), name_.size()) != 0) {
    return std::nullopt;
  }
  return tag == crypto_secretstream_xchacha20poly1305_TAG_FINAL;
}

}  // namespace tercet::archive
