// What a guest can give the host's cryptography: damaged keys of every kind, and any arguments.
// Nothing may stop the process, and what is signed or sealed must verify or open, unless it was
// changed.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/base/check.h"
#include "guest/crypto/aes_gcm.h"
#include "guest/crypto/hash.h"
#include "guest/crypto/key_reader.h"
#include "guest/crypto/signature.h"
#include "guest/process/host_functions.h"
#include "guest/replica/replica.h"
#include "support/crypto_caller.h"
#include "support/openssl_keys.h"
#include "wasm_kit/text.h"

namespace tercet::crypto {
namespace {

struct EncodedKey {
  KeyFormat format;
  Bytes text;
};

const std::vector<EncodedKey>& sound_keys() {
  static const auto keys = [] {
    std::vector<EncodedKey> all;
    for (const OpenSslKey& pair :
         {OpenSslKey::rsa(1024), OpenSslKey::rsa(1025), OpenSslKey::ec(), OpenSslKey::ed25519()}) {
      all.push_back({KeyFormat::kPem, pair.private_pem()});
      all.push_back({KeyFormat::kPkcs8, der_of(pair.private_pem())});
      all.push_back({KeyFormat::kSpki, der_of(pair.public_pem())});
    }
    all.push_back({KeyFormat::kPem, OpenSslKey::ec().private_pem(/*is_pkcs8=*/false)});
    return all;
  }();
  return keys;
}

Bytes damaged(Bytes bytes, FuzzedDataProvider& script) {
  while (script.ConsumeBool()) {
    const auto at = script.ConsumeIntegralInRange<size_t>(0, bytes.size());
    const Bytes patch = script.ConsumeRandomLengthString(64);
    bytes.replace(at, script.ConsumeBool() ? script.ConsumeIntegral<uint8_t>() : patch.size(),
                  patch);
  }
  return bytes;
}

void try_key(FuzzedDataProvider& script) {
  const auto& [format, text] =
      sound_keys()[script.ConsumeIntegralInRange<size_t>(0, sound_keys().size() - 1)];
  const auto read = read_key(format, damaged(text, script));
  if (!read) return;
  const Bytes printed = damaged(*read, script);
  const auto key = AsymmetricKey::parse(printed);
  if (!key) return;

  const HashFunction& hash = *find_hash(script.PickValueInArray({1, 224, 256, 384, 512}));
  const Bytes digest = hash(script.ConsumeRandomLengthString(8)),
              salt = script.ConsumeRandomLengthString();
  const SignedInput input{SignatureScheme{script.ConsumeIntegralInRange(1U, 4U)}, hash.number,
                          digest};
  TERCET_CHECK(
      !verify(*key, input, damaged(Bytes(key->n.empty() ? 64 : key->n.size(), '\1'), script)));
  const auto signature = sign(*key, input, salt);
  if (!signature) return;
  TERCET_CHECK(sign(*key, input, salt) == signature);
  const Bytes public_key = public_key_of(*key).value(), shown = damaged(*signature, script);
  TERCET_CHECK(
      verify(AsymmetricKey::parse(public_key).value(), input, shown, salt.size()).has_value() ==
      (shown == *signature));
}

void try_aes_gcm(FuzzedDataProvider& script) {
  const Bytes key(script.ConsumeIntegralInRange<size_t>(0, 40), 'k'),
      nonce = script.ConsumeRandomLengthString();
  const Bytes associated = script.ConsumeRandomLengthString(),
              plain = script.ConsumeRandomLengthString();
  const GcmParameters parameters{key, nonce, associated,
                                 script.ConsumeIntegralInRange<size_t>(0, 17)};
  const auto sealed = aes_gcm_seal(parameters, plain);
  if (!sealed) return;
  TERCET_CHECK(aes_gcm_open(parameters, *sealed) == plain);
  const Bytes shown = damaged(*sealed, script);
  TERCET_CHECK(!aes_gcm_open(parameters, shown) || shown == *sealed || parameters.tag_size == 4);
}

void try_host_call(FuzzedDataProvider& script) {
  const auto functions = guest::crypto_functions();
  const auto& function = functions[script.ConsumeIntegralInRange<size_t>(0, functions.size() - 1)];
  std::vector<CallArgument> arguments;
  for (size_t left = function.parameters.size(); left > 0; --left) {
    const int kind = script.ConsumeIntegralInRange(0, left > 1 ? 3 : 1);
    if (kind == 0)
      arguments.emplace_back(
          script.PickValueInArray({0, 1, 2, 3, 4, 16, 256, 512, kFreeMemory, -1}));
    if (kind == 1) arguments.emplace_back(script.ConsumeIntegral<int32_t>());
    if (kind == 2) arguments.emplace_back(script.ConsumeRandomLengthString());
    if (kind == 3) {
      const auto& [format, text] =
          sound_keys()[script.ConsumeIntegral<uint8_t>() % sound_keys().size()];
      arguments.emplace_back(read_key(format, text).value());
    }
    if (kind >= 2) --left;
  }
  const auto program =
      replica::load_program(wasm::kit::assemble(caller_of(Bytes(function.name), arguments)));
  GuestSpec spec;
  spec.memory_mib = 8;
  spec.data_mib = 1;
  const auto running = replica::Replica::start(program.value(), spec).value();
  std::vector<Output> outputs;
  running->run(VirtualTime(1s), UINT64_MAX, outputs);
  TERCET_CHECK(has_halted(running->lifecycle()));
}

}  // namespace
}  // namespace tercet::crypto

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tercet::crypto;
  FuzzedDataProvider script(data, size);
  script.PickValueInArray({try_key, try_key, try_aes_gcm, try_host_call})(script);
  return 0;
}
