// A guest's random bytes, and the keys that Tercet gives its calls. Both follow from its seed,
// which no backup holds. So a restored guest shares neither with its original.
#pragma once

#include "common/base/hash.h"
#include "guest/process/outside.h"

namespace tercet::replica {

class RandomStream {
 public:
  RandomStream(ByteView guest_seed, uint64_t draws)
      : draw_secret_(derive_secret(guest_seed, "random bytes")),
        key_secret_(derive_secret(guest_seed, "call keys")),
        draws_(draws) {}

  uint64_t draws() const { return draws_; }
  guest::Draw draw() { return {draw_secret_, draws_++}; }
  Digest key_of_call(uint64_t number) const;

 private:
  Secret draw_secret_;
  Secret key_secret_;
  uint64_t draws_;
};

}  // namespace tercet::replica
