#include "guest/crypto/hash.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "guest/crypto/openssl.h"

namespace tercet::crypto {
namespace {

using namespace std::string_view_literals;

static_assert(std::endian::native == std::endian::little, "a guest sees the state's words");

// Each of OpenSSL's contexts begins with the state, and then counts bits in Nl and Nh.
template <class Context, auto init, auto update, auto final, size_t kDigestSize>
struct OpenSslHash {
  static constexpr size_t kStateSize = offsetof(Context, Nl);

  static Context resume(const HashProgress& progress, ByteView bytes) {
    Context context;
    TERCET_CHECK(init(&context));
    if (progress.done > 0) std::memcpy(&context, progress.state.data(), kStateSize);
    context.Nl = 8 * progress.done;
    if (sizeof context.Nl == 4) context.Nh = 8 * progress.done >> 32;
    TERCET_CHECK(update(&context, bytes.data(), bytes.size()));
    return context;
  }
  static void add_blocks(HashProgress& progress, ByteView blocks) {
    const Context context = resume(progress, blocks);
    TERCET_CHECK(context.num == 0);
    std::memcpy(progress.state.data(), &context, kStateSize);
    progress.done += blocks.size();
  }
  static Bytes finish(const HashProgress& progress, ByteView rest) {
    Context context = resume(progress, rest);
    Bytes digest(kDigestSize, '\0');
    TERCET_CHECK(final(writable_octets(digest), &context));
    return digest;
  }
  static constexpr HashFunction function(uint32_t number, ByteView digest_info) {
    return {number,     kDigestSize, 16 * sizeof(Context::Nl), kStateSize, digest_info,
            add_blocks, finish};
  }
};

constexpr HashFunction kHashFunctions[] = {
    OpenSslHash<SHA256_CTX, SHA256_Init, SHA256_Update, SHA256_Final, 32>::function(
        256, "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"sv),
    OpenSslHash<SHA512_CTX, SHA512_Init, SHA512_Update, SHA512_Final, 64>::function(
        512, "\x30\x51\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x03\x05\x00\x04\x40"sv),
    OpenSslHash<SHA512_CTX, SHA384_Init, SHA384_Update, SHA384_Final, 48>::function(
        384, "\x30\x41\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02\x05\x00\x04\x30"sv),
    OpenSslHash<SHA256_CTX, SHA224_Init, SHA224_Update, SHA224_Final, 28>::function(
        224, "\x30\x2d\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x04\x05\x00\x04\x1c"sv),
    OpenSslHash<SHA_CTX, SHA1_Init, SHA1_Update, SHA1_Final, 20>::function(
        1, "\x30\x21\x30\x09\x06\x05\x2b\x0e\x03\x02\x1a\x05\x00\x04\x14"sv),
};

// By RFC 2104. OpenSSL's own HMAC cannot be suspended.
class HmacKey {
 public:
  HmacKey(const HashFunction& hash, ByteView key)
      : hash_(hash), block_(key.size() > hash.block_size ? hash(key) : Bytes(key)) {
    block_.resize(hash.block_size);
  }

  HashProgress begin() const { return after_pad(0x36); }
  Bytes end(ByteView inner_digest) const { return hash_.finish(after_pad(0x5c), inner_digest); }

 private:
  HashProgress after_pad(char pad) const {
    Bytes padded = block_;
    for (char& byte : padded) byte = static_cast<char>(byte ^ pad);
    HashProgress progress;
    hash_.add_blocks(progress, padded);
    return progress;
  }

  const HashFunction& hash_;
  Bytes block_;
};

}  // namespace

const HashFunction* find_hash(uint64_t number) {
  const auto* found = std::ranges::find(kHashFunctions, number, &HashFunction::number);
  return found == std::end(kHashFunctions) ? nullptr : found;
}

Bytes hmac(const HashFunction& hash, ByteView key, ByteView message) {
  const HmacKey prepared(hash, key);
  return prepared.end(hash.finish(prepared.begin(), message));
}

Outcome<ByteView> next_piece(const HashProgress& progress, ByteView message) {
  if (progress.done > message.size() || progress.done % kMaxHashedAtOnce != 0) return kBadArgument;
  return message.substr(progress.done, kMaxHashedAtOnce);
}

bool hash_step(const HashFunction& hash, std::optional<ByteView> key, ByteView message,
               HashProgress& progress) {
  const ByteView piece = next_piece(progress, message).value();
  const auto prepared = key ? std::make_optional<HmacKey>(hash, *key) : std::nullopt;
  // Unlike `progress`, it counts the key's block.
  HashProgress inner = progress;
  if (prepared) inner.done += hash.block_size;
  if (prepared && progress.done == 0) inner = prepared->begin();

  progress.done += piece.size();
  if (progress.done < message.size()) {
    hash.add_blocks(inner, piece);
    progress.state = inner.state;
    return false;
  }
  const Bytes digest = hash.finish(inner, piece);
  std::ranges::copy(prepared ? prepared->end(digest) : digest, progress.state.begin());
  return true;
}

}  // namespace tercet::crypto
