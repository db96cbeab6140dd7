// Runs one Machine on its module's image, keeps its marks, and has the helpers of abi.h.
#pragma once

#include <vector>

#include "guest/compiler/abi.h"
#include "guest/wasm/machine.h"

namespace tercet::wasm::compiler {

class CompiledRunner final : public NativeRunner {
 public:
  // Both must outlive it.
  CompiledRunner(Machine& machine, const char* image);
  CompiledRunner(const CompiledRunner&) = delete;
  ~CompiledRunner() override;

  void resume(int64_t fuel) override;
  void add_to(memory::WorkingSet::Builder& set) const override;
  void add_line(uint32_t line, memory::WorkingSet::Builder& set) const override;
  void add_code(uint32_t safe_point, size_t cells, memory::WorkingSet::Builder& set) const override;

 private:
  using Stack = const char* const*;

  const uint32_t& offset_of(uint32_t safe_point) const;
  Value* frame() const { return context_.frame - kFrameBias; }
  void read_table(size_t table);
  // Gives the machine the calls on the native stack, down to `end`.
  void take_calls(Stack end);
  // To the next safe point.
  void interpret_from(const Cell* cell, int32_t position);

  bool hand_over(const Site& site, Stack stack);
  bool refuse_call(Stack stack);
  bool load(const Site& site, Stack stack);
  bool store(const Site& site, Stack stack);
  bool fetch_code(const Site& site, Stack stack);
  bool arrive(const Site& site, Stack stack);
  bool interpret(const Site& site, Stack stack);
  bool run_bulk(const Site& site, Stack stack);

  void charge_for_line();
  bool is_writable(size_t page) const { return page < is_writable_.size() && is_writable_[page]; }
  LineMark mark_for(uint64_t line) const;
  void make_writable(size_t page);
  void make_all_read_only();

  Machine& machine_;
  uint8_t* const marks_;
  CompiledContext& context_;
  // The pages whose lines may be marked as writable, as of so many of the memory's closings.
  std::vector<uint32_t> writable_pages_;
  std::vector<bool> is_writable_;
  uint64_t closings_ = 0;
};

}  // namespace tercet::wasm::compiler
