#include "guest/wasm/linkage.h"

#include "common/base/check.h"
#include "guest/wasm/machine.h"

namespace tercet::wasm {

Result<Instance> Linkage::instantiate(const Module& module, memory::PagedMemory& memory) const {
  const uint64_t initial = module.memory().value_or(Extent{}).initial * kWasmPageSize;
  if (initial > memory.capacity()) {
    return fail("the module starts with {} KiB of memory, but its limit is {} KiB", initial >> 10,
                memory.capacity() >> 10);
  }
  TERCET_TRY(memory.reserve_for_masking());
  memory.grow_to(initial);
  return Instance(std::make_unique<Machine>(module, memory, *this));
}

Result<> Linkage::initialize(Instance& instance) {
  TERCET_TRY(instance.machine_->initialize_tables());
  return instance.machine_->initialize_memory();
}

Linkage Linkage::offered_by(Instance& instance) {
  const Machine& machine = *instance.machine_;
  Linkage offer{machine.first_reference, {}, machine.tables, machine.globals};
  for (uint32_t function = 0; function < machine.definition.code.prologues.size(); ++function) {
    offer.functions.push_back(machine.reference_to(function));
  }
  return offer;
}

const Signature& Linkage::expected_signature(const Instance& instance) {
  const Machine& machine = *instance.machine_;
  TERCET_CHECK(machine.status == Stop::kHostCall);
  return machine.definition.signatures[machine.host_signature];
}

}  // namespace tercet::wasm
