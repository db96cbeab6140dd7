// The steps that compute, move data and branch. Calls are in call_steps.h.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/model/snapshot.h"
#include "guest/wasm/dispatch.h"

namespace tercet::wasm::steps {

static_assert(std::endian::native == std::endian::little);

using numeric::u32;

template <class Result, class Operand, class... Others>
Operand first_operand(Result (*)(Operand, Others...));

template <auto kFunction>
using OperandOf = decltype(first_operand(kFunction));

// target = right.
template <Source kRight>
struct Copy {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    return produce<Next>(r, read<Value, kRight>(r, r.cell->step.right));
  }
};

// target = the next cell.
struct WideConstant {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    return produce<Next, 2>(r, r.cell[1].constant);
  }
};

// Moves `right` slots from `left` down to `target`.
struct MoveSlots {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const Step& step = r.cell++->step;
    std::memmove(r.frame + step.target, r.frame + step.left, step.right * sizeof(Value));
    if (r.machine->charges_for_moves)
      r.fuel -= r.machine->surcharge(step.right / costs::kMovedValuesPerInstruction);
    return Next::run(r);
  }
};

// Only arithmetic from floats to a float is concerned.
template <class... Numbers>
TERCET_INLINE void charge_for_subnormals(Registers& r, Numbers... numbers) {
  if constexpr ((std::floating_point<Numbers> && ...)) {
    if ((numeric::is_subnormal(numbers) || ...)) [[unlikely]]
      r.fuel -= r.machine->surcharge(costs::kSubnormal);
  }
}

template <auto kFunction, Source kLeft>
struct Unary {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const auto operand = read<OperandOf<kFunction>, kLeft>(r, r.cell->step.left);
    const auto result = kFunction(operand);
    charge_for_subnormals(r, operand, result);
    return produce<Next>(r, result);
  }
};

// target = left op right. An immediate of 64 bits is in the next cell.
template <auto kFunction, Source kLeft, Source kRight>
struct Binary {
  using T = OperandOf<kFunction>;
  static constexpr bool kIsWide = kRight == Source::kImmediate && sizeof(T) == 8;
  static constexpr size_t kCells = kIsWide ? 2 : 1;

  TERCET_INLINE static auto evaluate(Registers& r) {
    const T right = kIsWide ? numeric::from_value<T>(r.cell[1].constant)
                            : read<T, kRight>(r, r.cell->step.right);
    const T left = read<T, kLeft>(r, r.cell->step.left);
    const auto result = kFunction(left, right);
    charge_for_subnormals(r, left, right, result);
    return result;
  }

  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const auto result = evaluate(r);
    return produce<Next, kCells>(r, result);
  }
};

// target = left ? the slot in right's low half : the slot in its high half.
template <Source kLeft>
struct Select {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const Step& step = r.cell->step;
    // By a mask, since a compiler might otherwise branch where the guest's took care not to.
    const Value mask = -Value{read<u32, kLeft>(r, step.left) != 0};
    const Value otherwise = r.frame[step.right >> 16];
    return produce<Next>(r, otherwise ^ ((r.frame[step.right & 0xffff] ^ otherwise) & mask));
  }
};

// target = global number `right`.
struct GetGlobal {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    return produce<Next>(r, *r.machine->globals[r.cell->step.right]);
  }
};

// Global number `right` = left.
template <Source kLeft>
struct SetGlobal {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const Step& step = r.cell++->step;
    *r.machine->globals[step.right] = read<Value, kLeft>(r, step.left);
    return Next::run(r);
  }
};

template <Source kLeft>
TERCET_INLINE uint64_t address(Registers r) {
  return uint64_t{read<u32, kLeft>(r, r.cell->step.left)} + r.cell->step.right;
}

template <class Stored, Source kLeft>
uint64_t last_byte_of(Registers r) {
  return address<kLeft>(r) + (sizeof(Stored) - 1);
}

// target = memory[left + right].
template <class Stored, class Extended, Source kLeft>
struct MemoryLoad {
  using Unaligned [[gnu::aligned(1), gnu::may_alias]] = Stored;

  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const uint64_t last_byte = address<kLeft>(r) + (sizeof(Stored) - 1);
    if (last_byte >= r.machine->memory_size) [[unlikely]]
      return raise(r, Trap::kMemoryOutOfBounds);
    if (!r.machine->cache.hits(last_byte)) [[unlikely]] {
      if constexpr (kLeft != Source::kLast) r.last = 0;  // Unused, so its register is free.
      return miss<last_byte_of<Stored, kLeft>>(r);
    }
    const char* place = r.memory + last_byte - (sizeof(Stored) - 1);
    return produce<Next>(r, static_cast<Extended>(*reinterpret_cast<const Unaligned*>(place)));
  }
};

// Before the first write to a page since a checkpoint. It begins the step again, and costs the
// guest nothing, so checkpoints leave no trace on its clock.
template <class Stored, Source kLeft>
[[gnu::noinline]] void announce_write(const Cell* cell, Value* frame, Value last, int64_t fuel,
                                      char* memory, Machine* machine) {
  const Registers r{cell, frame, last, fuel, memory, machine};
  machine->memory.write(address<kLeft>(r), sizeof(Stored));
  return Dispatch::run(r);
}

// memory[left + right] = target.
template <class Stored, Source kLeft, Source kValue>
struct MemoryStore {
  using Unaligned [[gnu::aligned(1), gnu::may_alias]] = Stored;

  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    const uint64_t first_byte = address<kLeft>(r);
    const uint64_t last_byte = first_byte + (sizeof(Stored) - 1);
    if (last_byte >= r.machine->memory_size) [[unlikely]]
      return raise(r, Trap::kMemoryOutOfBounds);
    if (!r.machine->cache.hits(last_byte)) [[unlikely]]
      return miss<last_byte_of<Stored, kLeft>>(r);
    const uint8_t* states = r.machine->page_states;
    if (!(states[first_byte / kPageSize] & states[last_byte / kPageSize] &
          memory::PagedMemory::kWritten)) [[unlikely]] {
      return announce_write<Stored, kLeft>(r.cell, r.frame, r.last, r.fuel, r.memory, r.machine);
    }
    *reinterpret_cast<Unaligned*>(r.memory + first_byte) =
        static_cast<Stored>(read<Value, kValue>(r, r.cell->step.target));
    ++r.cell;
    return Next::run(r);
  }
};

// Charges for reaching this code from afar. `right` is its offset among all the code's.
struct FetchCode {
  static uint64_t code_address(Registers r) { return CacheModel::of_code(r.cell->step.right); }

  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    if (!r.machine->cache.hits(code_address(r))) [[unlikely]]
      return miss<code_address>(r);
    ++r.cell;
    return Next::run(r);
  }
};

// A far jump is charged for reaching its destination, which therefore needs no FetchCode.
enum class Reach : uint8_t { kNear, kFar };

template <const Edge& (*kEdge)(Registers)>
TERCET_INLINE uint64_t destination_address(Registers r) {
  return CacheModel::of_code((r.cell - r.machine->cells) * sizeof(Cell) + kEdge(r).distance);
}

template <const Edge& (*kEdge)(Registers), Reach kReach, class Next = Dispatch>
TERCET_INLINE void jump(Registers r) {
  if (kReach == Reach::kFar && !r.machine->cache.hits(destination_address<kEdge>(r))) [[unlikely]]
    return miss<destination_address<kEdge>>(r);
  return follow<Next>(r, kEdge(r));
}

// Follows the edge in the next cell.
template <Reach kReach>
struct Jump {
  TERCET_INLINE static const Edge& edge(Registers r) { return r.cell[1].edge; }

  template <class>
  TERCET_INLINE static void run(Registers r) {
    return jump<edge, kReach>(r);
  }
};

// A comparison, laid out as a Binary, and then an edge that is followed if it holds.
template <auto kComparison, Source kLeft, Source kRight>
struct Branch {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    using Test = Binary<kComparison, kLeft, kRight>;
    if (Test::evaluate(r)) return follow(r, r.cell[Test::kCells].edge);
    r.cell += Test::kCells + 1;
    return Next::run(r);
  }
};

// A Branch that is nearly always taken, so it is fused with the steps at its destination.
template <auto kComparison, Source kLeft, Source kRight>
struct Guard {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    using Test = Binary<kComparison, kLeft, kRight>;
    if (Test::evaluate(r)) [[likely]]
      return follow<Next>(r, r.cell[Test::kCells].edge);
    r.cell += Test::kCells + 1;
    return Dispatch::run(r);
  }
};

// Follows edge number `left` of those after it, or the last, which is number `right`.
template <Source kLeft, Reach kReach>
struct BranchTable {
  TERCET_INLINE static const Edge& edge(Registers r) {
    const u32 choice = read<u32, kLeft>(r, r.cell->step.left);
    const u32 last = r.cell->step.right;
    return r.cell[1 + (choice < last ? choice : last)].edge;
  }

  template <class>
  TERCET_INLINE static void run(Registers r) {
    return jump<edge, kReach>(r);
  }
};

// Likewise a BranchTable that nearly always follows its first edge.
struct EntryTable {
  template <class Next>
  TERCET_INLINE static void run(Registers r) {
    if (read<u32, Source::kSlot>(r, r.cell->step.left) == 0) [[likely]]
      return jump<Jump<Reach::kFar>::edge, Reach::kFar, Next>(r);
    return BranchTable<Source::kSlot, Reach::kFar>::run<Dispatch>(r);
  }
};

struct Unreachable {
  template <class>
  TERCET_INLINE static void run(Registers r) {
    return raise(r, Trap::kUnreachable);
  }
};

}  // namespace tercet::wasm::steps
