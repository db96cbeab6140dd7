// A WebAssembly file, validated and translated for the interpreter.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "guest/binary/types.h"

namespace tercet::wasm {

struct Definition;
class NativeCode;

// Immutable, cheap to copy, and safe to share between threads.
class Module {
 public:
  // See load_module() in guest/translator/decoder.h.
  explicit Module(std::shared_ptr<const Definition> definition)
      : definition_(std::move(definition)) {}

  std::span<const Import> imports() const;
  std::span<const Export> exports() const;
  // The index of what is exported under `name`, if it is of that kind.
  std::optional<uint32_t> find_export(std::string_view name, ExternalKind kind) const;

  const Signature& signature(uint32_t function) const;
  const TableType& table(uint32_t index) const;
  const GlobalType& global(uint32_t index) const;
  // Empty if it has no memory.
  const std::optional<Extent>& memory() const;
  // The function of the start section. The embedder calls it before any other.
  std::optional<uint32_t> start_function() const;

  // In all its element segments. Each new instance may copy them to its tables.
  size_t element_count() const;

  // For people to read.
  std::string name_of(uint32_t function) const;

  // What it holds on the heap, but for the allocator's own overhead.
  size_t size_in_memory() const;

  // Once, and by any thread. It changes only how fast the instances run.
  void set_native_code(std::shared_ptr<const NativeCode> code) const;
  // Null until then.
  const NativeCode* native_code() const;

  const Definition& definition() const { return *definition_; }

 private:
  std::shared_ptr<const Definition> definition_;
};

}  // namespace tercet::wasm
