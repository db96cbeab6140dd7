#include "common/base/sha256_stream.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include "common/base/check.h"

namespace tercet {

Sha256Stream::Sha256Stream() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  TERCET_CHECK(context_ && EVP_DigestInit_ex2(context_.get(), EVP_sha256(), nullptr) == 1);
}

void Sha256Stream::add(ByteView part) {
  TERCET_CHECK(EVP_DigestUpdate(context_.get(), part.data(), part.size()) == 1);
}

Bytes Sha256Stream::finish() {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  auto* const place = reinterpret_cast<unsigned char*>(digest.data());
  TERCET_CHECK(EVP_DigestFinal_ex(context_.get(), place, nullptr) == 1);
  TERCET_CHECK(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return digest;
}

}  // namespace tercet
