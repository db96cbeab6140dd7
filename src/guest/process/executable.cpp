#include "guest/process/executable.h"
#include "guest/translator/decoder.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace tercet::guest {
namespace {

std::vector<wasm::ValueType> types_of(std::string_view letters) {
  std::vector<wasm::ValueType> types;
  for (const char letter : letters) {
    types.push_back(letter == 'I' ? wasm::ValueType::kI64 : wasm::ValueType::kI32);
  }
  return types;
}

const HostFunction* find_host_function(const wasm::Import& import) {
  const std::pair<std::string_view, std::span<const HostFunction>> tables[] = {
      {"tercet", tercet_functions()},
      {"tercet", crypto_functions()},
      {"tercet", json_functions()},
      {"tercet", store_functions()},
      {"wasi_snapshot_preview1", wasi_functions()},
  };
  for (const auto& [module, functions] : tables) {
    const auto found = std::ranges::find(functions, import.name, &HostFunction::name);
    if (module == import.module && found != functions.end()) return &*found;
  }
  return nullptr;
}

Result<const HostFunction*> bind(const wasm::Module& module, const wasm::Import& import) {
  // The name is the tenant's, and is bound for an operator's terminal.
  const std::string name = absl::CHexEscape((import.module + "." + import.name).substr(0, 200));
  const HostFunction* const found = find_host_function(import);
  if (import.kind != wasm::ExternalKind::kFunction || !found) {
    return fail(
        "the module imports {}, which Tercet does not have: a guest may import only the functions "
        "of sdk/tercet.h and of WASI preview 1",
        name);
  }
  const wasm::Signature wanted{types_of(found->parameters), types_of(found->results)};
  if (module.signature(import.index) != wanted) {
    return fail("the module imports {} as {}, but it is {}", name,
                to_string(module.signature(import.index)), to_string(wanted));
  }
  return found;
}

}  // namespace

Result<Executable> Executable::load(ByteView binary) {
  auto module = wasm::load_module(binary);
  TERCET_TRY(module);
  Executable executable{*module};
  for (const wasm::Import& import : module->imports()) {
    const auto function = bind(*module, import);
    TERCET_TRY(function);
    executable.imports.push_back(*function);
    executable.least_format = std::max(executable.least_format, (*function)->since);
    executable.imports_ready |= import.name == "ready";
    executable.imports_saved |= import.name == "saved";
    executable.imports_check_input |= import.name == "check_input";
    executable.imports_store_commit |= import.name == "store_commit";
    executable.imports_mark_transaction |= import.name == "mark_transaction";
  }
  const auto main = module->find_export("_start", wasm::ExternalKind::kFunction);
  if (!main || module->signature(*main) != wasm::Signature{}) {
    return fail("the module exports no _start(): build it for wasm32-wasi, with a main function");
  }
  executable.main = *main;
  return executable;
}

}  // namespace tercet::guest
