#include "cluster/records/packed_module.h"

#include "common/base/compression.h"
#include "common/base/hash.h"
#include "common/spec/spec.h"

namespace tercet::cluster {
namespace {

std::string hash_of(ByteView file) { return to_hex(sha256(file)); }

}  // namespace

PackedModule hash_module(SharedBytes file) { return {hash_of(file.view()), std::move(file)}; }

PackedModule pack_module(SharedBytes file) {
  PackedModule packed = hash_module(std::move(file));
  if (packed.stored.size() > kMaxModuleSize) return packed;
  Bytes frame = compress(packed.stored.view());
  if (frame.size() < packed.stored.size()) packed.stored = SharedBytes(std::move(frame));
  return packed;
}

std::optional<SharedBytes> unpack_module(const PackedModule& packed) {
  if (hash_of(packed.stored.view()) == packed.hash) return packed.stored;
  Result<Bytes> file = decompress(packed.stored.view(), kMaxModuleSize);
  if (!file || hash_of(*file) != packed.hash) return std::nullopt;
  return SharedBytes(std::move(*file));
}

}  // namespace tercet::cluster
