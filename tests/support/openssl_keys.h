// New keys from OpenSSL, which also gives a second opinion on signatures.
#pragma once

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/rsa.h>

#include <memory>
#include <string>

#include "common/base/check.h"
#include "guest/crypto/key_reader.h"

namespace tercet::crypto {

inline Bytes der_of(const Bytes& pem) {
  const size_t start = pem.find('\n');
  Bytes der;
  TERCET_CHECK(absl::Base64Unescape(pem.substr(start, pem.find("-----END") - start), &der));
  return der;
}

class OpenSslKey {
 public:
  static OpenSslKey rsa(size_t bits) {
    return OpenSslKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", bits));
  }
  static OpenSslKey ec(const char* curve = "P-256") {
    return OpenSslKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", curve));
  }
  static OpenSslKey ed25519() { return OpenSslKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")); }

  Bytes public_pem() const {
    return written([&](BIO* out) { return PEM_write_bio_PUBKEY(out, key_.get()); });
  }
  Bytes private_pem(bool is_pkcs8 = true) const {
    const auto write = is_pkcs8 ? PEM_write_bio_PrivateKey : PEM_write_bio_PrivateKey_traditional;
    return written(
        [&](BIO* out) { return write(out, key_.get(), nullptr, nullptr, 0, nullptr, nullptr); });
  }
  // In the host's form.
  Bytes public_key() const { return read_key(KeyFormat::kPem, public_pem()).value(); }
  Bytes private_key() const { return read_key(KeyFormat::kPem, private_pem()).value(); }

  bool verifies_rsa(const char* hash, bool is_pss, ByteView message, ByteView signature) const {
    const std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    EVP_PKEY_CTX* settings = nullptr;
    TERCET_CHECK(EVP_DigestVerifyInit_ex(context.get(), &settings, hash, nullptr, nullptr,
                                         key_.get(), nullptr) == 1);
    TERCET_CHECK(!is_pss || EVP_PKEY_CTX_set_rsa_padding(settings, RSA_PKCS1_PSS_PADDING) == 1);
    return EVP_DigestVerify(context.get(), reinterpret_cast<const uint8_t*>(signature.data()),
                            signature.size(), reinterpret_cast<const uint8_t*>(message.data()),
                            message.size()) == 1;
  }

 private:
  explicit OpenSslKey(EVP_PKEY* key) : key_(key, EVP_PKEY_free) { TERCET_CHECK(key != nullptr); }

  template <class Write>
  static Bytes written(Write write) {
    const std::shared_ptr<BIO> out(BIO_new(BIO_s_mem()), BIO_free);
    TERCET_CHECK(write(out.get()) == 1);
    char* text = nullptr;
    const auto size = static_cast<size_t>(BIO_get_mem_data(out.get(), &text));
    return {text, size};
  }

  std::shared_ptr<EVP_PKEY> key_;
};

}  // namespace tercet::crypto
