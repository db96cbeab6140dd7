// TLS 1.3 records that no sender of ours would make, up to 256 under one key. It derives its keys
// by OpenSSL's HKDF, and so shares no code with RecordLayer but the cipher.
#pragma once

#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <algorithm>

#include "common/base/aes_gcm.h"
#include "common/base/check.h"

namespace tercet::test {

class HandSealer {
 public:
  explicit HandSealer(Bytes secret) : secret_(std::move(secret)) { derive_key(); }

  Bytes seal(ByteView text, char content) {
    Bytes sealed = Bytes(text) + content + Bytes(AesGcm::kTagSize, '\0');
    const Bytes header{23, 3, 3, static_cast<char>(sealed.size() >> 8),
                       static_cast<char>(sealed.size())};
    AesGcm::Nonce nonce = iv_;
    nonce.back() ^= sequence_++;
    AesGcm(key_).seal(nonce, header, sealed);
    return header + sealed;
  }
  void renew() {
    secret_ = expand("traffic upd", secret_.size());
    derive_key();
  }

 private:
  void derive_key() {
    std::ranges::copy(expand("key", key_.size()), key_.begin());
    std::ranges::copy(expand("iv", iv_.size()), iv_.begin());
    sequence_ = 0;
  }
  Bytes expand(const Bytes& label, size_t size) const {
    const Bytes info = Bytes{0, static_cast<char>(size), static_cast<char>(6 + label.size())} +
                       "tls13 " + label + '\0';
    const auto data = [](const Bytes& bytes) {
      return reinterpret_cast<const uint8_t*>(bytes.data());
    };
    Bytes out(size, '\0');
    EVP_PKEY_CTX* hkdf = EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr);
    EVP_PKEY_derive_init(hkdf);
    EVP_PKEY_CTX_set_hkdf_mode(hkdf, EVP_PKEY_HKDEF_MODE_EXPAND_ONLY);
    EVP_PKEY_CTX_set_hkdf_md(hkdf, EVP_sha256());
    EVP_PKEY_CTX_set1_hkdf_key(hkdf, data(secret_), static_cast<int>(secret_.size()));
    EVP_PKEY_CTX_add1_hkdf_info(hkdf, data(info), static_cast<int>(info.size()));
    TERCET_CHECK(EVP_PKEY_derive(hkdf, reinterpret_cast<uint8_t*>(out.data()), &size) == 1);
    EVP_PKEY_CTX_free(hkdf);
    return out;
  }

  Bytes secret_;
  AesGcm::Key key_{};
  AesGcm::Nonce iv_{};
  uint8_t sequence_ = 0;
};

}  // namespace tercet::test
