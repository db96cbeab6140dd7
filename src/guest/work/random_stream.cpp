#include "guest/work/random_stream.h"

#include <sodium.h>

namespace tercet::replica {

Digest RandomStream::key_of_call(uint64_t number) const {
  Digest key;
  static_assert(sizeof number == crypto_stream_chacha20_NONCEBYTES);
  crypto_stream_chacha20(reinterpret_cast<unsigned char*>(&key), sizeof key,
                         reinterpret_cast<const unsigned char*>(&number), key_secret_.data());
  return key;
}

}  // namespace tercet::replica
