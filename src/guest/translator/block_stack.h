// How far translation has come in a function: the blocks that are open, and the place in each.
#pragma once

#include <vector>

#include "guest/binary/body.h"
#include "guest/translator/assembler.h"

namespace tercet::wasm {

class BlockStack {
 public:
  using Cursor = const Instruction*;

  // A block, a loop, an if, or the function's body.
  struct Block {
    Cursor next;
    Cursor end;   // Its else, or its end.
    Slot height;  // Below its parameters.
    size_t parameters;
    size_t results;
    bool is_loop = false;
    Label label;
    Label else_label;

    size_t branch_arity() const { return is_loop ? parameters : results; }
  };

  size_t size() const { return blocks_.size(); }
  Block& push(Block block) { return blocks_.emplace_back(std::move(block)); }
  void pop() { blocks_.pop_back(); }

  // As a branch counts: the innermost is at depth 0.
  Block& enclosing(uint32_t depth) { return blocks_[blocks_.size() - 1 - depth]; }
  Block& innermost() { return blocks_.back(); }
  const Block& body() const { return blocks_.front(); }

  // The instruction that many after the next one to be taken, if it is in the same block.
  const Instruction* peek(ptrdiff_t ahead = 0) const {
    const Block& block = blocks_.back();
    return ahead < block.end - block.next ? block.next + ahead : nullptr;
  }
  const Instruction& take() { return *innermost().next++; }

 private:
  std::vector<Block> blocks_;
};

}  // namespace tercet::wasm
