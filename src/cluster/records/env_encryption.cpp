#include "cluster/records/env_encryption.h"

#include <openssl/evp.h>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::cluster {
namespace {

constexpr int kSivSize = 16;

using Cipher = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

// AES-SIV (RFC 5297) needs no nonce. Checksums and seals of a stored spec rely on that.
Cipher begin_siv(ByteView key, bool encrypts) {
  static const EVP_CIPHER* const kSiv = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  Cipher cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  TERCET_CHECK(cipher && key.size() == kEnvKeySize &&
               EVP_CipherInit_ex2(cipher.get(), kSiv, reinterpret_cast<const uint8_t*>(key.data()),
                                  nullptr, encrypts, nullptr));
  return cipher;
}

bool finish_siv(const Cipher& cipher, ByteView from, char* to) {
  auto* out = reinterpret_cast<uint8_t*>(to);
  int size = 0;
  return EVP_CipherUpdate(cipher.get(), out, &size, reinterpret_cast<const uint8_t*>(from.data()),
                          static_cast<int>(from.size())) > 0 &&
         EVP_CipherFinal_ex(cipher.get(), out + size, &size) > 0;
}

template <class T>
Bytes encrypt_list(ByteView key, const std::vector<T>& list) {
  const Bytes plain = encode(list);
  Bytes encrypted(kSivSize + plain.size(), '\0');
  const Cipher cipher = begin_siv(key, true);
  TERCET_CHECK(
      finish_siv(cipher, plain, &encrypted[kSivSize]) &&
      EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kSivSize, encrypted.data()) > 0);
  return encrypted;
}

template <class T>
std::optional<std::vector<T>> decrypt_list(ByteView key, Bytes encrypted) {
  if (encrypted.size() <= kSivSize) return std::nullopt;
  Bytes plain(encrypted.size() - kSivSize, '\0');
  const Cipher cipher = begin_siv(key, false);
  TERCET_CHECK(
      EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kSivSize, encrypted.data()) > 0);
  if (!finish_siv(cipher, ByteView(encrypted).substr(kSivSize), plain.data())) return std::nullopt;
  return decode<std::vector<T>>(ByteView(plain));
}

// Gives `visit` each list of each revision, and the member that holds it encrypted.
void for_each_list(auto& spec, const auto& visit) {
  const auto visit_both = [&](auto& revision) {
    visit(revision.env, revision.encrypted_env.value);
    visit(revision.secrets.value, revision.encrypted_secrets.value);
  };
  visit_both(spec);
  if (spec.first_revision) visit_both(*spec.first_revision);
  if (spec.upgrade) visit_both(spec.upgrade->to);
}

Bytes key_of_backups(ByteView cluster_key, ByteView tenant) {
  return sha256(encode(ByteView("secrets in backups"), tenant, cluster_key));
}

}  // namespace

void set_env_key(GuestSpec& spec, Bytes key) {
  TERCET_CHECK(!is_env_encrypted(spec));
  spec.env_key_hash = {key.empty() ? Bytes() : sha256(key)};
  spec.env_key = {std::move(key)};
}

Bytes stored_spec(const GuestSpec& spec) {
  // A host may claim a key of any size. Its seal then fails.
  if (spec.env_key.value.size() != kEnvKeySize ||
      sha256(spec.env_key.value) != spec.env_key_hash.value)
    return encode(spec);
  GuestSpec stored = spec;
  stored.env_key = {};
  for_each_list(stored, [&](auto& list, Bytes& encrypted) {
    if (!list.empty()) encrypted += encrypt_list(spec.env_key.value, std::exchange(list, {}));
  });
  return encode(stored);
}

std::string env_key_name(const GuestSpec& spec) { return to_hex(spec.env_key_hash.value); }

bool lacks_env_key(const GuestSpec& spec) {
  return !spec.env_key_hash.value.empty() && (spec.env_key.value.empty() || is_env_encrypted(spec));
}

bool is_env_encrypted(const GuestSpec& spec) {
  bool any = false;
  for_each_list(spec, [&](const auto&, const Bytes& encrypted) { any |= !encrypted.empty(); });
  return any;
}

bool decrypt_env(GuestSpec& spec, ByteView key) {
  if (key.size() != kEnvKeySize || sha256(key) != spec.env_key_hash.value) return false;
  GuestSpec plain = spec;
  plain.env_key = {Bytes(key)};
  bool is_whole = true;
  for_each_list(plain, [&]<class T>(std::vector<T>& list, Bytes& encrypted) {
    if (encrypted.empty()) return;
    auto decrypted = decrypt_list<T>(key, std::exchange(encrypted, {}));
    is_whole &= decrypted.has_value();
    if (decrypted) list = std::move(*decrypted);
  });
  if (is_whole) spec = std::move(plain);
  return is_whole;
}

Bytes encrypt_for_backup(const std::vector<GuestSecret>& secrets, ByteView cluster_key,
                         ByteView tenant) {
  if (secrets.empty() || cluster_key.empty()) return {};
  return encrypt_list(key_of_backups(cluster_key, tenant), secrets);
}

std::vector<GuestSecret> decrypt_from_backup(Bytes encrypted, ByteView cluster_key,
                                             ByteView tenant) {
  if (cluster_key.empty()) return {};
  return decrypt_list<GuestSecret>(key_of_backups(cluster_key, tenant), std::move(encrypted))
      .value_or(std::vector<GuestSecret>());
}

}  // namespace tercet::cluster
