// Joins the imports of sdk/tercet_crypto.h and sdk/tercet_json.h to the libraries guest/crypto and
// guest/json: it reads the arguments, charges by their sizes, and writes the result. A result is
// complete before any of it is written, so it may overlap an argument.
#include <algorithm>

#include "guest/crypto/aes_gcm.h"
#include "guest/crypto/costs.h"
#include "guest/crypto/hash.h"
#include "guest/crypto/key_reader.h"
#include "guest/crypto/signature.h"
#include "guest/json/costs.h"
#include "guest/json/scanner.h"
#include "guest/process/host_functions.h"
#include "guest/process/process_context.h"

namespace tercet::guest {
namespace {

class CryptoCall {
 public:
  using Size = crypto::Outcome<size_t>;

  CryptoCall(ProcessContext& context, Arguments arguments)
      : context_(context), arguments_(arguments) {}

  Size hash() { return hash_step(std::nullopt); }

  Size hmac() {
    const ByteView key = input(4, crypto::kMaxHashedAtOnce);
    if (key.size() > crypto::kMaxHashedAtOnce) return crypto::kTooLarge;
    charge(crypto::cost::of_hmac_key(key.size()));
    return hash_step(key);
  }

  Size hash_blocks() {
    const crypto::HashFunction* const function = crypto::find_hash(arguments_[0]);
    const ByteView blocks = input(2, crypto::kMaxHashedAtOnce);
    if (!function || blocks.size() % function->block_size != 0) return crypto::kBadArgument;
    if (blocks.size() > crypto::kMaxHashedAtOnce) return crypto::kTooLarge;
    charge(crypto::cost::of_hashing(blocks.size()));
    crypto::HashProgress progress{.done = function->block_size};  // So that it takes the state.
    const size_t size = function->state_size;
    std::ranges::copy(context_.view(arguments_[1], size), progress.state.begin());
    function->add_blocks(progress, blocks);
    return write(ByteView(progress.state.data(), size), arguments_[1]);
  }

  Size aes_gcm_seal() { return aes_gcm(crypto::aes_gcm_seal); }
  Size aes_gcm_open() { return aes_gcm(crypto::aes_gcm_open); }

  Size read_key() {
    const ByteView text = input(1, crypto::kMaxKeyText);
    charge(crypto::cost::of_reading_key(std::min(text.size(), crypto::kMaxKeyText)));
    return output(crypto::read_key(static_cast<crypto::KeyFormat>(arguments_[0]), text), 3);
  }

  Size public_key() {
    charge(crypto::cost::kKeyCheck);
    return output(key(0).and_then(crypto::public_key_of), 2);
  }

  Size sign() {
    const auto signer = key(2);
    TERCET_TRY(signer);
    const crypto::SignedInput signed_input = charged_input(*signer);
    return output(crypto::sign(*signer, signed_input, input(6)), 8);
  }

  Size verify() {
    const auto verifier = key(2);
    TERCET_TRY(verifier);
    const auto salt_size = static_cast<int32_t>(arguments_[8]);
    if (salt_size < -1) return crypto::kBadArgument;
    const crypto::SignedInput signed_input = charged_input(*verifier);
    TERCET_TRY(crypto::verify(*verifier, signed_input, input(6),
                              salt_size < 0 ? std::nullopt : std::optional<size_t>(salt_size)));
    return 0;
  }

 private:
  // No key, nonce, salt or signature is longer.
  static constexpr size_t kSmallInput = 4096;

  void charge(uint64_t instructions) { context_.charge_at_default_speed(instructions); }

  // The bytes whose address and size begin at argument `first`. No more than `most` will be read.
  // This changes the model of the cache, so the order of two calls must not be left to the
  // compiler.
  ByteView input(size_t first, size_t most = kSmallInput) {
    const ByteView bytes = context_.view(arguments_[first], arguments_[first + 1]);
    context_.instance.charge_for_access(arguments_[first], std::min(bytes.size(), most));
    return bytes;
  }

  size_t write(ByteView bytes, uint64_t address) {
    bytes.copy(context_.writable(address, bytes.size()), bytes.size());
    return bytes.size();
  }

  // To the buffer whose address and capacity begin at argument `first`.
  Size output(const crypto::Outcome<Bytes>& result, size_t first) {
    TERCET_TRY(result);
    if (result->size() > arguments_[first + 1]) return crypto::kTooLarge;
    return write(*result, arguments_[first]);
  }

  crypto::Outcome<crypto::AsymmetricKey> key(size_t first) {
    charge(crypto::cost::kKeyParsing);
    return crypto::AsymmetricKey::parse(input(first));
  }

  crypto::SignedInput charged_input(const crypto::AsymmetricKey& used) {
    const ByteView bytes = input(4, crypto::kMaxMessage);
    charge(crypto::cost::of_using(used, std::min(bytes.size(), crypto::kMaxMessage)));
    return {static_cast<crypto::SignatureScheme>(arguments_[0]),
            static_cast<uint32_t>(arguments_[1]), bytes};
  }

  Size hash_step(std::optional<ByteView> hmac_key) {
    const crypto::HashFunction* const function = crypto::find_hash(arguments_[0]);
    if (!function) return crypto::kBadArgument;
    auto progress = context_.load<crypto::HashProgress>(arguments_[1]);
    const ByteView message = context_.view(arguments_[2], arguments_[3]);
    const auto piece = crypto::next_piece(progress, message);
    TERCET_TRY(piece);
    context_.instance.charge_for_access(arguments_[2] + progress.done, piece->size());
    charge(crypto::cost::kDigest + crypto::cost::of_hashing(piece->size()));
    const bool is_done = crypto::hash_step(*function, hmac_key, message, progress);
    context_.store(arguments_[1], progress);
    return is_done ? function->digest_size : 0;
  }

  Size aes_gcm(decltype(crypto::aes_gcm_seal) apply) {
    using crypto::kMaxMessage;
    const crypto::GcmParameters parameters{input(0), input(2), input(4, kMaxMessage),
                                           arguments_[8]};
    const ByteView text = input(6, kMaxMessage);
    charge(crypto::cost::of_aes_gcm(std::min(parameters.associated.size(), kMaxMessage) +
                                    std::min(text.size(), kMaxMessage)));
    const auto result = apply(parameters, text);
    TERCET_TRY(result);
    return write(*result, arguments_[9]);
  }

  ProcessContext& context_;
  Arguments arguments_;
};

template <CryptoCall::Size (CryptoCall::*method)()>
constexpr HostFunction crypto_function(std::string_view name, std::string_view parameters) {
  const auto serve = [](ProcessContext& context, Arguments arguments) -> wasm::Value {
    const CryptoCall::Size size = (CryptoCall(context, arguments).*method)();
    return size ? *size : static_cast<uint32_t>(size.error());
  };
  return {name, parameters, "i", serve, Format::kFourth};
}

constexpr HostFunction kCryptoFunctions[] = {
    crypto_function<&CryptoCall::hash>("hash", "iiii"),
    crypto_function<&CryptoCall::hmac>("hmac", "iiiiii"),
    crypto_function<&CryptoCall::hash_blocks>("hash_blocks", "iiii"),
    crypto_function<&CryptoCall::aes_gcm_seal>("aes_gcm_seal", "iiiiiiiiii"),
    crypto_function<&CryptoCall::aes_gcm_open>("aes_gcm_open", "iiiiiiiiii"),
    crypto_function<&CryptoCall::read_key>("read_key", "iiiii"),
    crypto_function<&CryptoCall::public_key>("public_key", "iiii"),
    crypto_function<&CryptoCall::sign>("sign", "iiiiiiiiii"),
    crypto_function<&CryptoCall::verify>("verify", "iiiiiiiii"),
};

wasm::Value json_scan(ProcessContext& context, Arguments arguments) {
  constexpr wasm::Value kDeclined = static_cast<uint32_t>(-1);
  const ByteView text = context.view(arguments[0], arguments[1]);
  if (text.size() > kMaxScannedJson) return kDeclined;
  context.instance.charge_for_access(arguments[0], text.size());
  thread_local JsonScan scan;
  if (!scan_json(text, scan)) {
    context.charge_at_default_speed(cost::of_declined_json(text.size()));
    return kDeclined;
  }
  context.charge_at_default_speed(cost::of_json_scan(text.size(), scan.tokens.size()));

  static_assert(std::has_unique_object_representations_v<JsonToken>);
  const size_t tokens_size = scan.tokens.size() * sizeof(JsonToken);
  const size_t size = tokens_size + scan.strings.size();
  if (size <= arguments[3]) {
    char* const out = context.writable(arguments[2], size);
    std::memcpy(out, scan.tokens.data(), tokens_size);
    scan.strings.copy(out + tokens_size, scan.strings.size());
  }
  return size;
}

constexpr HostFunction kJsonFunctions[] = {{"json_scan", "iiii", "i", json_scan, Format::kFourth}};

}  // namespace

std::span<const HostFunction> crypto_functions() { return kCryptoFunctions; }
std::span<const HostFunction> json_functions() { return kJsonFunctions; }

}  // namespace tercet::guest
