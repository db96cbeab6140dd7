// Instances that share tables, globals and functions, as the specification allows.
//
// A guest stands alone and needs none of this, but the specification's tests do. An instance that
// is linked to others cannot be saved.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "guest/wasm/instance.h"

namespace tercet::wasm {

// Zero is null. A function's is its index plus its instance's `first_reference`.
using Reference = uint32_t;

struct Table {
  std::vector<Reference> entries;
  uint32_t maximum = 0;
  bool modified = false;  // Since instantiation. A table that is not needs no saving.
};

// What a module imports, in the order of its imports of each kind, with types already matched.
// An imported memory is simply the PagedMemory that the exporter has.
struct Linkage {
  static constexpr Reference kAlone = 1;

  // Must leave room for each instance's functions. An indirect call to another instance's function
  // is reported as a host call whose `function` is the reference.
  Reference first_reference = kAlone;
  std::vector<Reference> functions;
  std::vector<std::shared_ptr<Table>> tables;
  std::vector<Value*> globals;

  // Stops short of the active segments, since an instance whose initialize() has failed may
  // already have put its functions in a shared table.
  Result<Instance> instantiate(const Module& module, memory::PagedMemory& memory) const;
  static Result<> initialize(Instance& instance);

  // All of the instance's functions, tables and globals, for others to import.
  static Linkage offered_by(Instance& instance);
  // What the waiting host call takes its callee to be.
  static const Signature& expected_signature(const Instance& instance);
};

}  // namespace tercet::wasm
