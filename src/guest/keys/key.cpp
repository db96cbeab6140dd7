#include "guest/keys/key.h"

#include <sodium.h>

namespace tercet::replica {
namespace {

Bytes key_seed(const GuestSpec& spec, ByteView inherited_seed) {
  return inherited_seed.empty() ? first_key_seed(spec) : Bytes(inherited_seed);
}

}  // namespace

KeyHasher::KeyHasher(const GuestSpec& spec, ByteView inherited_seed)
    : name_secret_(derive_secret(key_seed(spec, inherited_seed), "idempotency keys")),
      fingerprinter_(fingerprinter_of_keys(key_seed(spec, inherited_seed))) {}

Digest KeyHasher::name(ByteView key) const {
  Digest name;
  static_assert(sizeof name == crypto_shorthash_siphashx24_BYTES);
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&name),
                              reinterpret_cast<const unsigned char*>(key.data()), key.size(),
                              name_secret_.data());
  return name;
}

uint64_t KeyHasher::fingerprint_again(ByteView label, ByteView hash, LastHash& last) const {
  if (hash != ByteView(last.hash.data(), last.size)) {
    last.size = hash.size() <= last.hash.size() ? hash.copy(last.hash.data(), hash.size()) : 0;
    last.fingerprint = fingerprinter_({label, hash});
  }
  return last.fingerprint;
}

}  // namespace tercet::replica
