#include "counter.h"

#include <wabt/binary-reader-ir.h>
#include <wabt/binary-reader.h>
#include <wabt/cast.h>
#include <wabt/ir.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "common/base/check.h"
#include "guest/binary/cycles.h"
#include "wasm_kit/text.h"

namespace tercet::wasm::differential {
namespace {

using namespace wabt;

void count_before(ExprList& list, ExprList::iterator place, const Var& counter, uint64_t amount) {
  list.insert(place, std::make_unique<GlobalGetExpr>(counter));
  list.insert(place, std::make_unique<ConstExpr>(Const::I64(amount)));
  list.insert(place, std::make_unique<BinaryExpr>(Opcode::I64Add));
  list.insert(place, std::make_unique<GlobalSetExpr>(counter));
}

// wabt makes NaNs canonical as we do, except in these two, so they are followed by "times one".
void canonicalize_after(ExprList& list, ExprList::iterator& place) {
  const auto* conversion = dyn_cast<ConvertExpr>(&*place);
  if (!conversion) return;
  const bool widens = conversion->opcode == Opcode::F64PromoteF32;
  if (!widens && conversion->opcode != Opcode::F32DemoteF64) return;
  const Const one =
      widens ? Const::F64(std::bit_cast<uint64_t>(1.0)) : Const::F32(std::bit_cast<uint32_t>(1.0f));
  list.insert(++place, std::make_unique<ConstExpr>(one));
  place =
      list.insert(place, std::make_unique<BinaryExpr>(widens ? Opcode::F64Mul : Opcode::F32Mul));
}

template <class... Kinds>
std::optional<Opcode> opcode_if_one_of(const Expr& instruction) {
  std::optional<Opcode> opcode;
  (..., (isa<Kinds>(&instruction) ? opcode = cast<Kinds>(&instruction)->opcode : opcode));
  return opcode;
}

// As our reader has it, or else one that takes as many cycles.
Instruction as_read(const Expr& instruction) {
  using enum ExprType;
  if (const auto opcode =
          opcode_if_one_of<UnaryExpr, ConvertExpr, BinaryExpr, CompareExpr, LoadExpr, StoreExpr>(
              instruction)) {
    return {*opcode};
  }
  // clang-format off
  switch (instruction.type()) {
    case Nop: case Drop: case Const: case RefNull: case LocalGet: case LocalSet: case LocalTee:
      return {Opcode::Nop};
    case GlobalGet: case GlobalSet: case Select: case RefIsNull: case Br: case Return:
    case Unreachable:
      return {Opcode::Br};
    case Call:          return {Opcode::Call};
    case If: case BrIf: return {Opcode::BrIf};
    case CallIndirect:  return {Opcode::CallIndirect};
    case BrTable:       return {Opcode::BrTable, 0, cast<BrTableExpr>(&instruction)->targets.size() + 1};
    case TableGrow:     return {Opcode::TableGrow};
    default:            return {Opcode::MemoryFill};
  }
  // clang-format on
}

// The instructions since the last `loop`, `else` or `end`, by the rule of
// docs/instruction-clock.md.
struct Stretch {
  uint64_t count() const { return std::max(instructions, cycles / 4); }
  // Returns what that adds to the count.
  uint64_t add(const Expr& instruction) {
    const uint64_t before = count();
    ++instructions;
    cycles += cycles_of(as_read(instruction));
    return count() - before;
  }

  uint64_t instructions = 0;
  uint64_t cycles = 0;
};

void count_each(ExprList& list, const Var& counter, Stretch stretch = {}) {
  for (auto it = list.begin(); it != list.end(); ++it) {
    if (auto* block = dyn_cast<BlockExpr>(&*it)) {
      count_each(block->block.exprs, counter, std::exchange(stretch, {}));
    } else if (auto* loop = dyn_cast<LoopExpr>(&*it)) {
      count_each(loop->block.exprs, counter);
      stretch = {};
    } else {
      count_before(list, it, counter, stretch.add(*it));
    }
    if (auto* choice = dyn_cast<IfExpr>(&*it)) {
      count_each(choice->true_.exprs, counter, std::exchange(stretch, {}));
      count_each(choice->false_, counter);
    }
    canonicalize_after(list, it);
  }
}

}  // namespace

Bytes with_counter(ByteView binary) {
  wabt::Module module;
  Errors errors;
  TERCET_CHECK(Succeeded(ReadBinaryIr("", binary.data(), binary.size(), {}, &errors, &module)));

  const Var counter(module.globals.size(), {});
  auto global = std::make_unique<GlobalModuleField>();
  global->global.type = Type::I64;
  global->global.mutable_ = true;
  global->global.init_expr.push_back(std::make_unique<ConstExpr>(Const::I64(0)));
  module.AppendField(std::move(global));
  auto exported = std::make_unique<ExportModuleField>();
  exported->export_ = {"count", wabt::ExternalKind::Global, counter};
  module.AppendField(std::move(exported));

  for (Func* function : module.funcs) {
    count_each(function->exprs, counter);
    count_before(function->exprs, function->exprs.begin(), counter, function->GetNumLocals() / 8);
  }
  return kit::to_binary(module);
}

}  // namespace tercet::wasm::differential
