#include "guest/wasm/module.h"

#include <atomic>

#include "common/base/check.h"
#include "guest/binary/definition.h"

namespace tercet::wasm {
namespace {

template <class... Vectors>
size_t capacity_of(const Vectors&... vectors) {
  return (... + (vectors.capacity() * sizeof(typename Vectors::value_type)));
}

// For those whose spare room has never been touched.
template <class... Vectors>
size_t size_of(const Vectors&... vectors) {
  return (... + std::span(vectors).size_bytes());
}

}  // namespace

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

size_t Module::element_count() const {
  size_t count = 0;
  for (const ElementSegment& one : definition_->element_segments) count += one.elements.size();
  return count;
}

std::string Module::name_of(uint32_t function) const { return definition_->names.of(function); }

void Module::set_native_code(std::shared_ptr<const NativeCode> code) const {
  TERCET_CHECK(!native_code());
  definition_->owned_native_code = std::move(code);
  std::atomic_ref(definition_->native_code).store(definition_->owned_native_code.get());
}

const NativeCode* Module::native_code() const {
  return std::atomic_ref(definition_->native_code).load();
}

size_t Module::size_in_memory() const {
  const Definition& all = *definition_;
  size_t size =
      size_of(all.code.cells, all.code.positions, all.code.spans, all.code.safe_points) +
      capacity_of(all.code.prologues, all.signatures, all.function_signatures, all.tables,
                  all.globals, all.imports, all.exports, all.element_segments, all.data_segments);
  for (const Signature& one : all.signatures) size += capacity_of(one.parameters, one.results);
  for (const Import& one : all.imports) size += capacity_of(one.module, one.name);
  for (const Export& one : all.exports) size += capacity_of(one.name);
  for (const ElementSegment& one : all.element_segments) size += capacity_of(one.elements);
  for (const DataSegment& one : all.data_segments) size += capacity_of(one.bytes);
  return size + all.names.size_in_memory();
}

}  // namespace tercet::wasm
