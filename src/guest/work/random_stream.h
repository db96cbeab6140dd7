// A guest's random bytes, and the keys that Tercet gives its calls. Both follow from its seed,
// which no backup holds. So a restored guest shares neither with its original.
// The bytes also follow from the entropy in its log, which a former host lacks.
#pragma once

#include "common/base/hash.h"
#include "guest/process/outside.h"

namespace tercet::replica {

class RandomStream {
 public:
  RandomStream(ByteView guest_seed, uint64_t draws, Bytes entropy);

  void reseed(const Digest& fresh);
  // A hash of all that reseed() has been given. Empty until then.
  const Bytes& entropy() const { return entropy_; }
  uint64_t draws() const { return draws_; }
  guest::Draw draw() { return {draw_secret_, draws_++}; }
  Digest key_of_call(uint64_t number) const;

 private:
  Secret derive_draw_secret() const;

  Bytes guest_seed_;
  Bytes entropy_;
  Secret draw_secret_;
  Secret key_secret_;
  uint64_t draws_;
};

}  // namespace tercet::replica
