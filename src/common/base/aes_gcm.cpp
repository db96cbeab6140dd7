#include "common/base/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "common/base/check.h"

#ifdef TERCET_HAS_IPSEC_MB
#include <cpuid.h>
#include <intel-ipsec-mb.h>

// The library has these too, but its header offers them only through a manager that links in, and
// touches, 12 MB of other ciphers.
extern "C" {
decltype(aes_gcm_pre_128_avx_gen4) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_enc_128_avx_gen4) aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512;
}

namespace tercet {
namespace {

struct Routines {
  aes_gcm_pre_t expand;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// Clang 14 has no name for it.
bool has_vaes() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) && (ecx & bit_VAES);
}

Routines choose_routines() {
  if (has_vaes() && __builtin_cpu_supports("vpclmulqdq") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) {
    return {aes_gcm_pre_128_vaes_avx512, aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512};
  }
  return {aes_gcm_pre_128_avx_gen4, aes_gcm_enc_128_avx_gen4, aes_gcm_dec_128_avx_gen4};
}

const Routines& routines() {
  static const Routines chosen = choose_routines();
  return chosen;
}

}  // namespace

bool AesGcm::can_be_fast() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
}

void AesGcm::expand(const Key& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof expanded_key_);
  routines().expand(key.data(), reinterpret_cast<gcm_key_data*>(expanded_key_.data()));
}

AesGcm::Tag AesGcm::run_fast(bool seals, const Nonce& nonce, ByteView header, ByteView in,
                             char* out) const {
  Tag tag{};
  gcm_context_data context;
  (seals ? routines().encrypt : routines().decrypt)(
      reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context,
      reinterpret_cast<uint8_t*>(out), reinterpret_cast<const uint8_t*>(in.data()), in.size(),
      nonce.data(), reinterpret_cast<const uint8_t*>(header.data()), header.size(), tag.data(),
      tag.size());
  return tag;
}

}  // namespace tercet

#else

namespace tercet {

bool AesGcm::can_be_fast() { return false; }
void AesGcm::expand(const Key&) { TERCET_CHECK(can_be_fast()); }
AesGcm::Tag AesGcm::run_fast(bool, const Nonce&, ByteView, ByteView, char*) const { return {}; }

}  // namespace tercet

#endif

namespace tercet {

AesGcm::AesGcm(const Key& key, bool is_fast) : is_fast_(is_fast) {
  std::ranges::copy(key, expanded_key_.begin());
  if (is_fast_) expand(key);
}

AesGcm::~AesGcm() { OPENSSL_cleanse(expanded_key_.data(), expanded_key_.size()); }

bool AesGcm::run_openssl(bool seals, const Nonce& nonce, ByteView header, ByteView in, char* out,
                         Tag& tag) const {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owned(EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owned.get();
  int size = 0;
  const auto update = [&](char* to, ByteView from) {
    return from.empty() ||
           EVP_CipherUpdate(cipher, reinterpret_cast<uint8_t*>(to), &size,
                            reinterpret_cast<const uint8_t*>(from.data()), from.size());
  };
  TERCET_CHECK(cipher && EVP_CipherInit_ex2(cipher, EVP_aes_128_gcm(), expanded_key_.data(),
                                            nonce.data(), seals, nullptr));
  TERCET_CHECK(update(nullptr, header) && update(out, in));
  return (seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, kTagSize, tag.data()) > 0) &&
         EVP_CipherFinal_ex(cipher, tag.data(), &size) > 0 &&
         (!seals || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kTagSize, tag.data()) > 0);
}

void AesGcm::seal(const Nonce& nonce, ByteView header, std::span<char> sealed) const {
  const ByteView text(sealed.data(), sealed.size() - kTagSize);
  Tag tag{};
  if (is_fast_) {
    tag = run_fast(/*seals=*/true, nonce, header, text, sealed.data());
  } else {
    TERCET_CHECK(run_openssl(/*seals=*/true, nonce, header, text, sealed.data(), tag));
  }
  std::memcpy(&sealed[text.size()], tag.data(), kTagSize);
}

bool AesGcm::open(const Nonce& nonce, ByteView header, ByteView sealed, char* plain) const {
  const ByteView text = sealed.substr(0, sealed.size() - kTagSize);
  Tag given{};
  std::memcpy(given.data(), &sealed[text.size()], kTagSize);
  if (!is_fast_) return run_openssl(/*seals=*/false, nonce, header, text, plain, given);
  const Tag tag = run_fast(/*seals=*/false, nonce, header, text, plain);
  return CRYPTO_memcmp(tag.data(), given.data(), kTagSize) == 0;
}

}  // namespace tercet
