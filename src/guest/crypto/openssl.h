// Owners for OpenSSL's objects. Its calls fail only for lack of memory, which a guest must never
// see, so that stops the process.
#pragma once

// The deprecated functions are the only ones that show a hash's state or take an ECDSA nonce.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/bn.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <memory>

#include "common/base/bytes.h"
#include "common/base/check.h"

namespace tercet::crypto {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

template <class T>
Owned<T> own(T* object, void (*release)(T*)) {
  TERCET_CHECK(object != nullptr);
  return {object, release};
}

inline const uint8_t* octets(ByteView bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.empty() ? "" : bytes.data());
}
inline uint8_t* writable_octets(Bytes& bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); }

// It reads no configuration, so a machine's policy, such as FIPS, changes nothing.
inline OSSL_LIB_CTX* library() {
  static OSSL_LIB_CTX* const context = OSSL_LIB_CTX_new();
  TERCET_CHECK(context != nullptr);
  return context;
}

// Of a call that checks a tag or a signature. It leaves no error queued, since TLS on this thread
// would take that for its own.
inline bool is_verified(int result) {
  while (const auto error = ERR_get_error()) {
    TERCET_CHECK(ERR_GET_REASON(error) != ERR_R_MALLOC_FAILURE);
  }
  return result == 1;
}

// The big numbers of one calculation. Their bytes are big-endian.
class BigNumbers {
 public:
  BigNumbers() { BN_CTX_start(context()); }
  BigNumbers(const BigNumbers&) = delete;
  ~BigNumbers() { BN_CTX_end(context()); }

  BN_CTX* context() const { return context_.get(); }
  BIGNUM* make(ByteView bytes = {}) {
    BIGNUM* const number = BN_CTX_get(context());
    TERCET_CHECK(number && BN_bin2bn(octets(bytes), static_cast<int>(bytes.size()), number));
    return number;
  }
  BIGNUM* make_secret(ByteView bytes = {}) {
    BIGNUM* const number = make(bytes);
    BN_set_flags(number, BN_FLG_CONSTTIME);
    return number;
  }

 private:
  Owned<BN_CTX> context_ = own(BN_CTX_new_ex(library()), BN_CTX_free);
};

// Requires: the number fits.
inline Bytes bytes_of(const BIGNUM* number, size_t size) {
  Bytes bytes(size, '\0');
  TERCET_CHECK(BN_bn2binpad(number, writable_octets(bytes), static_cast<int>(size)) >= 0);
  return bytes;
}

}  // namespace tercet::crypto
