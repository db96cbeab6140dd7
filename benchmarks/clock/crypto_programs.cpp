#include "guest/crypto/signature.h"
#include "programs.h"
#include "support/crypto_caller.h"
#include "support/openssl_keys.h"

namespace tercet::benchmark {
namespace {

using crypto::AsymmetricKey;
using crypto::kFreeMemory;
using crypto::OpenSslKey;
using crypto::SignatureScheme;

constexpr int32_t kMessage = 2 * kFreeMemory;
constexpr int32_t kOutput = 4 * kFreeMemory;
constexpr int32_t kRoom = 4096;

class CryptoPrograms {
 public:
  void add(const std::string& function, const std::string& what,
           const std::vector<crypto::CallArgument>& arguments) {
    all.push_back({fmt::format("crypto {} {}", function, what),
                   [=] { return crypto::caller_of(function, arguments, /*repeats=*/true); }});
  }

  void add_symmetric() {
    for (const int32_t hash : {1, 256, 512}) {
      for (const int32_t size : {0, 120, 256 << 10}) {
        const std::string what = fmt::format("SHA-{} {}", hash, size);
        add("hash", what, {hash, kFreeMemory, kMessage, size});
        add("hmac", what, {hash, kFreeMemory, kMessage, size, kMessage, size});
        add("hash_blocks", what, {hash, kOutput, kMessage, (size + 127) / 128 * 128});
      }
    }
    for (const int32_t size : {0, 1 << 20}) {
      for (const char* function : {"aes_gcm_seal", "aes_gcm_open"}) {
        add(function, std::to_string(size),
            {Bytes(32, 'k'), Bytes(128, 'n'), kMessage, size, kMessage, std::max(size, 16), 16,
             kOutput});
      }
    }
  }

  void add_key(const std::string& name, const OpenSslKey& pair, SignatureScheme scheme) {
    const Bytes key = pair.private_key(), digest(20, 'd');
    const Bytes signature = sign(AsymmetricKey::parse(key).value(), {scheme, 1, digest}).value();
    const auto number = static_cast<int32_t>(scheme);
    add("sign", name, {number, 1, key, digest, Bytes(), kOutput, kRoom});
    add("verify", name, {number, 1, pair.public_key(), digest, signature, -1});
    add("public_key", name, {key, kOutput, kRoom});
    add("read_key", name, {0, pair.private_pem(), kOutput, kRoom});
    if (scheme != SignatureScheme::kEd25519) return;
    add("sign", name + " 1 MiB", {number, 0, key, kMessage, 1 << 20, Bytes(), kOutput, kRoom});
    add("verify", name + " 1 MiB",
        {number, 0, pair.public_key(), kMessage, 1 << 20, signature, -1});
  }

  // Every bit of their exponents is set.
  void add_dearest_public_keys() {
    for (const size_t size : {129, 256, 504, 1016, 1024}) {
      for (const size_t exponent : {1, 4}) {
        const Bytes key =
            AsymmetricKey{crypto::KeyKind::kRsaPublic, Bytes(size, '\xfd'), Bytes(exponent, '\xff')}
                .print();
        add("verify", fmt::format("RSA-{} e{}", 8 * size, 8 * exponent),
            {2, 1, key, Bytes(20, 'd'), Bytes(size, 's'), -1});
      }
    }
  }

  std::vector<SlowProgram> all;
};

}  // namespace

std::vector<SlowProgram> crypto_programs() {
  CryptoPrograms programs;
  programs.add_symmetric();
  programs.add_key("P-256", OpenSslKey::ec(), SignatureScheme::kEcdsa);
  programs.add_key("Ed25519", OpenSslKey::ed25519(), SignatureScheme::kEd25519);
  // OpenSSL is slower with a size that is not a multiple of 1,024.
  for (const size_t bits : {1024, 1152, 1920, 2048, 3072, 3328, 4096}) {
    programs.add_key(fmt::format("RSA-{}", bits), OpenSslKey::rsa(bits), SignatureScheme::kRsaPss);
  }
  programs.add_dearest_public_keys();
  for (const char filler : {'A', '-', '\\', ' '}) {
    programs.add("read_key", fmt::format("of '{}'", filler),
                 {0, "-----BEGIN PUBLIC KEY-----" + Bytes(32'000, filler), kOutput, kRoom});
  }
  return programs.all;
}

}  // namespace tercet::benchmark
