#include "platform/tls/aes_gcm.h"

#include <openssl/crypto.h>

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

namespace tercet::net {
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

const uint8_t* bytes_of(ByteView view) { return reinterpret_cast<const uint8_t*>(view.data()); }

}  // namespace

bool AesGcm::is_available() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
}

AesGcm::AesGcm(const Key& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof expanded_key_);
  routines().expand(key.data(), reinterpret_cast<gcm_key_data*>(expanded_key_.data()));
}

void AesGcm::seal(const Nonce& nonce, ByteView header, std::span<char> sealed) const {
  auto* const text = reinterpret_cast<uint8_t*>(sealed.data());
  const size_t size = sealed.size() - kTagSize;
  gcm_context_data context;
  routines().encrypt(reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context, text,
                     text, size, nonce.data(), bytes_of(header), header.size(), text + size,
                     kTagSize);
}

bool AesGcm::open(const Nonce& nonce, ByteView header, ByteView sealed, char* plain) const {
  const size_t size = sealed.size() - kTagSize;
  std::array<uint8_t, kTagSize> tag{};
  gcm_context_data context;
  routines().decrypt(reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context,
                     reinterpret_cast<uint8_t*>(plain), bytes_of(sealed), size, nonce.data(),
                     bytes_of(header), header.size(), tag.data(), tag.size());
  return CRYPTO_memcmp(tag.data(), sealed.data() + size, tag.size()) == 0;
}

}  // namespace tercet::net

#else

namespace tercet::net {

bool AesGcm::is_available() { return false; }
AesGcm::AesGcm(const Key&) { TERCET_CHECK(is_available()); }
void AesGcm::seal(const Nonce&, ByteView, std::span<char>) const {}
bool AesGcm::open(const Nonce&, ByteView, ByteView, char*) const { return false; }

}  // namespace tercet::net

#endif

namespace tercet::net {

AesGcm::~AesGcm() { OPENSSL_cleanse(expanded_key_.data(), expanded_key_.size()); }

}  // namespace tercet::net
