#include "controller/modules/module_store.h"

#include "common/runtime/offload.h"

namespace tercet::controller {

void ModuleStore::put(const std::string& tenant, SharedBytes wasm, const Lifetime& asker,
                      Done<std::string> done) {
  const auto keep = [this, tenant, &asker,
                     done = std::move(done)](const cluster::PackedModule& packed) {
    done(courier_.hold(tenant, packed, asker).map([&] { return packed.hash; }));
  };
  offload(
      context_.loop, Lane::kBulk, [wasm = std::move(wasm)] { return cluster::hash_module(wasm); },
      asker.guard(keep));
}

}  // namespace tercet::controller
