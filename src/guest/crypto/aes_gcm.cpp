#include "guest/crypto/aes_gcm.h"

#include "common/base/result.h"
#include "guest/crypto/openssl.h"

namespace tercet::crypto {
namespace {

Outcome<> check_gcm_sizes(const GcmParameters& parameters, size_t plain_size) {
  const auto& [key, nonce, associated, tag] = parameters;
  if (key.size() != 16 && key.size() != 24 && key.size() != 32) return kBadKey;
  if (nonce.empty() || nonce.size() > 128) return kBadArgument;
  if (tag != 4 && tag != 8 && (tag < 12 || tag > 16)) return kBadArgument;
  if (plain_size > kMaxMessage || associated.size() > kMaxMessage) return kTooLarge;
  return {};
}

// Does all but the tag. `out` has room for the text.
Owned<EVP_CIPHER_CTX> run_gcm(const GcmParameters& parameters, bool seals, ByteView text,
                              Bytes& out) {
  static const EVP_CIPHER* const kCiphers[] = {EVP_CIPHER_fetch(library(), "AES-128-GCM", nullptr),
                                               EVP_CIPHER_fetch(library(), "AES-192-GCM", nullptr),
                                               EVP_CIPHER_fetch(library(), "AES-256-GCM", nullptr)};
  const auto& [key, nonce, associated, tag_size] = parameters;
  auto owned = own(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = owned.get();
  int size = 0;
  TERCET_CHECK(
      EVP_CipherInit_ex2(context, kCiphers[key.size() / 8 - 2], nullptr, nullptr, seals, nullptr) &&
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_IVLEN, nonce.size(), nullptr) > 0 &&
      EVP_CipherInit_ex2(context, nullptr, octets(key), octets(nonce), seals, nullptr) &&
      EVP_CipherUpdate(context, nullptr, &size, octets(associated), associated.size()) &&
      EVP_CipherUpdate(context, writable_octets(out), &size, octets(text), text.size()));
  return owned;
}

}  // namespace

Outcome<Bytes> aes_gcm_seal(const GcmParameters& parameters, ByteView plain) {
  TERCET_TRY(check_gcm_sizes(parameters, plain.size()));
  Bytes sealed(plain.size() + parameters.tag_size, '\0');
  const auto context = run_gcm(parameters, true, plain, sealed);
  uint8_t* const tag = writable_octets(sealed) + plain.size();
  int size = 0;
  TERCET_CHECK(EVP_CipherFinal_ex(context.get(), tag, &size) &&
               EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, parameters.tag_size, tag) >
                   0);
  return sealed;
}

Outcome<Bytes> aes_gcm_open(const GcmParameters& parameters, ByteView sealed) {
  const ByteView text =
      sealed.substr(0, sealed.size() - std::min(sealed.size(), parameters.tag_size));
  TERCET_TRY(check_gcm_sizes(parameters, text.size()));
  Bytes plain(text.size(), '\0'), tag(sealed.substr(text.size()));
  if (tag.size() != parameters.tag_size) return kMismatch;
  const auto context = run_gcm(parameters, false, text, plain);
  TERCET_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, tag.size(), tag.data()) >
               0);
  int size = 0;
  if (!is_verified(EVP_CipherFinal_ex(context.get(), writable_octets(tag), &size)))
    return kMismatch;
  return plain;
}

}  // namespace tercet::crypto
