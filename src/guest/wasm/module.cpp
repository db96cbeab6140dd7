#include "guest/wasm/module.h"

#include "guest/wasm/decoder.h"
#include "guest/wasm/definition.h"

namespace tercet::wasm {

Result<Module> Module::load(ByteView binary) {
  Result<Definition> definition = decode_module(binary);
  TERCET_TRY(definition);
  return Module(std::make_shared<const Definition>(std::move(*definition)));
}

std::span<const Import> Module::imports() const { return definition_->imports; }

std::span<const Export> Module::exports() const { return definition_->exports; }

std::optional<uint32_t> Module::find_export(std::string_view name, ExternalKind kind) const {
  for (const Export& item : exports()) {
    if (item.name == name && item.kind == kind) return item.index;
  }
  return std::nullopt;
}

const Signature& Module::signature(uint32_t function) const {
  return definition_->signature_of(function);
}

const TableType& Module::table(uint32_t index) const { return definition_->tables.at(index); }

const GlobalType& Module::global(uint32_t index) const {
  return definition_->globals.at(index).type;
}

const std::optional<Extent>& Module::memory() const { return definition_->memory; }

std::optional<uint32_t> Module::start_function() const { return definition_->start_function; }

}  // namespace tercet::wasm
