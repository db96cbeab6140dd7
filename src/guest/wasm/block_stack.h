// How far translation has come in a function: the blocks that are open, and the place in each.
#pragma once

#include <wabt/ir.h>

#include <vector>

#include "guest/wasm/assembler.h"

namespace tercet::wasm {

class BlockStack {
 public:
  using Cursor = wabt::ExprList::const_iterator;

  // A block, a loop, an if, or the function's body.
  struct Block {
    Cursor next;
    Cursor end;
    Slot height;  // Below its parameters.
    size_t parameters;
    size_t results;
    bool is_loop = false;
    const wabt::ExprList* alternative = nullptr;  // An if's else, until it is begun.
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
  const wabt::Expr* peek(size_t ahead = 0) const {
    const Block& block = blocks_.back();
    Cursor cursor = block.next;
    for (; ahead > 0 && cursor != block.end; --ahead) ++cursor;
    return cursor == block.end ? nullptr : &*cursor;
  }
  const wabt::Expr& take() { return *innermost().next++; }

 private:
  std::vector<Block> blocks_;
};

}  // namespace tercet::wasm
