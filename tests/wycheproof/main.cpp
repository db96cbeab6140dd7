// Runs each of Project Wycheproof's vectors whose algorithm a guest can ask the host for.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "guest/crypto/aes_gcm.h"
#include "guest/crypto/hash.h"
#include "guest/crypto/key_reader.h"
#include "guest/crypto/signature.h"

namespace tercet::crypto {
namespace {

using Json = nlohmann::json;
// Whether the host takes the vector as right. Empty if it does not have that variant.
using Verdict = std::optional<bool>;

Bytes hex(const Json& object, const char* name) { return from_hex(object.at(name).get<Bytes>()); }

const HashFunction* hash_named(const std::string& name) {
  for (const uint32_t number : {1, 224, 256, 384, 512}) {
    if (name == fmt::format("SHA-{}", number) || name == fmt::format("HMACSHA{}", number)) {
      return find_hash(number);
    }
  }
  return nullptr;
}

Verdict judge_hmac(const Json& vector) {
  const HashFunction* const hash = hash_named(vector["algorithm"]);
  if (!hash) return {};
  HashProgress progress;
  hash_step(*hash, hex(vector, "key"), hex(vector, "msg"), progress);
  return ByteView(progress.state.data(), vector["tagSize"].get<size_t>() / 8) == hex(vector, "tag");
}

Verdict judge_aes_gcm(const Json& vector) {
  const Bytes key = hex(vector, "key"), nonce = hex(vector, "iv"), associated = hex(vector, "aad");
  if (nonce.size() > 128) return {};
  const GcmParameters parameters{key, nonce, associated, vector["tagSize"].get<size_t>() / 8};
  const Bytes plain = hex(vector, "msg"), sealed = hex(vector, "ct") + hex(vector, "tag");
  const auto opened = aes_gcm_open(parameters, sealed);
  if (vector["result"] == "invalid") return opened.has_value();
  return opened == plain && aes_gcm_seal(parameters, plain) == sealed;
}

template <SignatureScheme kScheme>
Verdict judge_signature(const Json& vector) {
  const HashFunction* const hash = hash_named(vector.value("sha", "SHA-512"));
  const bool is_pss = kScheme == SignatureScheme::kRsaPss;
  if (!hash || (is_pss && vector["mgfSha"] != vector["sha"])) return {};
  const Bytes message = hex(vector, "msg"), digest = (*hash)(message);
  const auto key = read_key(KeyFormat::kSpki, hex(vector, "publicKeyDer"));
  return key &&
         verify(AsymmetricKey::parse(*key).value(),
                {kScheme, hash->number, kScheme == SignatureScheme::kEd25519 ? message : digest},
                hex(vector, "sig"), vector.value("sLen", 0));
}

Verdict judge_rsa_signing(const Json& vector) {
  const HashFunction* const hash = hash_named(vector["sha"]);
  if (!hash) return {};
  const auto key = read_key(KeyFormat::kPkcs8, hex(vector, "privateKeyPkcs8"));
  return key && sign(AsymmetricKey::parse(*key).value(),
                     {SignatureScheme::kRsaPkcs1, hash->number, (*hash)(hex(vector, "msg"))}) ==
                    hex(vector, "sig");
}

using Judge = Verdict (*)(const Json&);

Judge judge_for(const std::string& file) {
  if (file.starts_with("hmac_sha")) return judge_hmac;
  if (file == "aes_gcm_test") return judge_aes_gcm;
  if (file == "ed25519_test") return judge_signature<SignatureScheme::kEd25519>;
  if (file.starts_with("ecdsa_secp256r1_") && file.ends_with("p1363_test"))
    return judge_signature<SignatureScheme::kEcdsa>;
  if (file.starts_with("rsa_signature_")) return judge_signature<SignatureScheme::kRsaPkcs1>;
  if (file.starts_with("rsa_pss_") && !file.ends_with("params_test"))
    return judge_signature<SignatureScheme::kRsaPss>;
  if (file.starts_with("rsa_pkcs1_") && file.ends_with("sig_gen_test")) return judge_rsa_signing;
  return nullptr;
}

int run_vectors(const std::filesystem::path& folder) {
  int passed = 0, failed = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    const Judge judge = judge_for(file.path().stem());
    if (!judge) continue;
    const Json document = Json::parse(std::ifstream(file.path()));
    for (Json group : document["testGroups"]) {
      const Json vectors = std::move(group["tests"]);
      group["algorithm"] = document["algorithm"];
      for (Json vector : vectors) {
        vector.update(group);
        const Verdict verdict = judge(vector);
        if (!verdict) continue;
        const bool is_right = vector["result"] != (*verdict ? "invalid" : "valid");
        ++(is_right ? passed : failed);
        if (!is_right)
          fmt::print("FAILED: {} {}\n", file.path().stem().string(), vector["tcId"].dump());
      }
    }
  }
  fmt::print("{} passed, {} failed\n", passed, failed);
  return passed > 0 && failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tercet::crypto

int main(int argc, char** argv) {
  if (argc == 2 && std::filesystem::is_directory(argv[1]))
    return tercet::crypto::run_vectors(argv[1]);
  fmt::print("Skipped: there is no checkout of Wycheproof.\n");
  return 77;
}
