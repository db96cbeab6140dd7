#include "controller/state/seal.h"

#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::controller {
namespace {

constexpr size_t kBytesInAHalf = ReplicaConfig::kDigitsInAHalfSeal / 2;

Bytes half_of(ByteView key, ByteView sealed) {
  return to_hex(keyed_hash(key, sealed).substr(0, kBytesInAHalf));
}

Bytes place_of(const HostId& host, const KeptReplica& replica) {
  return encode(host, replica.guest, replica.epoch, replica.version, replica.lineage);
}

// Each use has a key of its own, so that no half passes for another.
Bytes first_half(ByteView key, ByteView place) { return half_of(keyed_hash(key, "place"), place); }

}  // namespace

Bytes seal_of(ByteView key, const HostId& host, const ReplicaConfig& config, ByteView spec_hash,
              const std::vector<KnownToken>& tokens) {
  const Bytes place = place_of(host, KeptReplica::under(config));
  const Bytes rest = encode(config.epoch_nonce, config.seats, config.suspended, spec_hash);
  const Bytes carried = tokens.empty() ? Bytes() : to_hex(encode(tokens));
  return first_half(key, place) + half_of(keyed_hash(key, "whole"), place + rest + carried) +
         carried;
}

std::vector<KnownToken> tokens_in(const ReplicaConfig& config) {
  constexpr size_t kStart = 2 * ReplicaConfig::kDigitsInAHalfSeal;
  constexpr size_t kLongest = 256 * KnownToken::kMost;
  if (config.seal.size() <= kStart || config.seal.size() > kLongest) return {};
  const Bytes carried = from_hex(ByteView(config.seal).substr(kStart));
  return decode<std::vector<KnownToken>>(carried).value_or(std::vector<KnownToken>{});
}

bool is_sealed(ByteView key, const HostId& host, const KeptReplica& replica) {
  return replica.seal.starts_with(first_half(key, place_of(host, replica)));
}

bool is_wholly_sealed(ByteView key, const HostId& host, const ReplicaConfig& config) {
  return config.seal ==
         seal_of(key, host, config, sha256(cluster::stored_spec(config.spec)), tokens_in(config));
}

}  // namespace tercet::controller
