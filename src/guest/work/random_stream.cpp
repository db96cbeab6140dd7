#include "guest/work/random_stream.h"

#include <sodium.h>

#include "common/base/codec.h"

namespace tercet::replica {

RandomStream::RandomStream(ByteView guest_seed, uint64_t draws, Bytes entropy)
    : guest_seed_(guest_seed),
      entropy_(std::move(entropy)),
      draw_secret_(derive_draw_secret()),
      key_secret_(derive_secret(guest_seed, "call keys")),
      draws_(draws) {}

Secret RandomStream::derive_draw_secret() const {
  return derive_secret(guest_seed_ + entropy_, "random bytes");
}

void RandomStream::reseed(const Digest& fresh) {
  entropy_ = sha256(encode(entropy_, fresh));
  draw_secret_ = derive_draw_secret();
}

Digest RandomStream::key_of_call(uint64_t number) const {
  Digest key;
  static_assert(sizeof number == crypto_stream_chacha20_NONCEBYTES);
  crypto_stream_chacha20(reinterpret_cast<unsigned char*>(&key), sizeof key,
                         reinterpret_cast<const unsigned char*>(&number), key_secret_.data());
  return key;
}

}  // namespace tercet::replica
