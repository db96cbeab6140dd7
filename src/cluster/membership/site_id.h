// Tells an etcd from one that has replaced it, at the same addresses and with the same credentials.
// The first leader or archiver to see an etcd draws its id.
#pragma once

#include "cluster/membership/mirror.h"
#include "cluster/records/keys.h"

namespace tercet::cluster {

// Empty until it has been drawn.
inline std::string site_id(const Mirror& mirror) {
  return mirror.get(keys::kSite).value.value_or("");
}

// It changes nothing if etcd has one. Repeat it until site_id() shows one.
inline void draw_site_id(const Context& context) {
  context.store.commit({{{keys::kSite, 0}}, {{keys::kSite, to_hex(context.loop.random_bytes(8))}}},
                       [](const Result<Store::Outcome>&) {});
}

}  // namespace tercet::cluster
