#include "cluster/records/packed_module.h"

#include "common/base/hash.h"
#include "common/spec/spec.h"

namespace tercet::cluster {

PackedModule hash_module(SharedBytes file) {
  return {to_hex(sha256(file.view())), std::move(file)};
}

}  // namespace tercet::cluster
