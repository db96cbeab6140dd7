// Which runs of steps are worth a handler of their own. Any list here is correct; this one comes
// from counting the steps of C and C++ programs (journal/superinstructions.md). Each handler adds
// some milliseconds to the build.
#include "guest/wasm/call_steps.h"
#include "guest/wasm/fusion_table.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm {
namespace {

using namespace numeric;
using namespace steps;

template <class... Alternatives>
struct AnyOf {};

template <class... Steps>
struct Chosen {};

template <class... Steps>
constexpr Handler kHandlers[] = {handler<Steps...>, handler<Steps>...};

// Adds every run that a pattern stands for. Each place in a pattern is a step or an AnyOf.
template <class Prefix, class... Pattern>
struct Expand;

template <class... Steps>
struct Expand<Chosen<Steps...>> {
  TERCET_INLINE static void into(FusionTable& table) { table.add(kHandlers<Steps...>); }
};

template <class... Steps, class Step, class... Rest>
struct Expand<Chosen<Steps...>, Step, Rest...> : Expand<Chosen<Steps..., Step>, Rest...> {};

template <class... Steps, class... Alternatives, class... Rest>
struct Expand<Chosen<Steps...>, AnyOf<Alternatives...>, Rest...> {
  TERCET_INLINE static void into(FusionTable& table) {
    (Expand<Chosen<Steps...>, Alternatives, Rest...>::into(table), ...);
  }
};

template <class... Pattern>
void fuse(FusionTable& table) {
  Expand<Chosen<>, Pattern...>::into(table);
}

constexpr Source S = Source::kSlot, L = Source::kLast, I = Source::kImmediate;

// clang-format off
template <Source kLeft, Source kRight> using Add = Binary<add<u32>, kLeft, kRight>;
template <Source kLeft, Source kRight> using And = Binary<bit_and<u32>, kLeft, kRight>;
template <Source kLeft, Source kRight> using Xor = Binary<bit_xor<u32>, kLeft, kRight>;
template <Source kLeft, Source kRight> using Add64 = Binary<add<u64>, kLeft, kRight>;
template <Source kLeft, Source kRight> using And64 = Binary<bit_and<u64>, kLeft, kRight>;
template <Source kLeft, Source kRight> using Or64 = Binary<bit_or<u64>, kLeft, kRight>;
template <Source kLeft, Source kRight> using Xor64 = Binary<bit_xor<u64>, kLeft, kRight>;
template <Source kLeft, Source kRight> using IfEqual = Branch<equal<u32>, kLeft, kRight>;
template <Source kLeft, Source kRight> using IfUnequal = Branch<unequal<u32>, kLeft, kRight>;
template <Source kLeft, Source kRight> using IfLess = Branch<less<u32>, kLeft, kRight>;
template <Source kLeft, Source kRight> using IfGreater = Branch<greater<u32>, kLeft, kRight>;
template <Source kLeft> using ShiftLeft = Binary<shift_left<u32>, kLeft, I>;
template <Source kLeft> using ShiftRight = Binary<shift_right<u32>, kLeft, I>;
template <Source kLeft> using Rotate = Binary<rotate_left<u32>, kLeft, I>;
template <Source kLeft> using Multiply64 = Binary<multiply<u64>, kLeft, I>;
template <Source kLeft> using Wrap = Unary<convert<u32, u64>, kLeft>;
template <Source kAddress> using Load8 = MemoryLoad<uint8_t, u32, kAddress>;
template <Source kAddress> using Load32 = MemoryLoad<u32, u32, kAddress>;
template <Source kAddress> using Load64 = MemoryLoad<u64, u64, kAddress>;
// clang-format on

using Moves = AnyOf<Add<S, I>, Copy<S>, Copy<I>>;
using Leaves = AnyOf<Jump, CallDirect, Return>;

// Steps that begin an expression, that go on with the last value, and that test it.
using Begins = AnyOf<Moves, Add<S, S>, And<S, I>, ShiftLeft<S>, Binary<subtract<u32>, S, S>,
                     Load8<S>, Load32<S>, Load64<S>>;
using Continues =
    AnyOf<Add<L, I>, Add<L, S>, And<L, I>, And<L, S>, Xor<L, S>, Binary<bit_or<u32>, L, S>,
          ShiftLeft<L>, ShiftRight<L>, Load8<L>, Load32<L>, Load64<L>, Select<L>, Copy<L>>;
using Tests = AnyOf<IfEqual<L, I>, IfUnequal<L, I>, IfEqual<L, S>, IfUnequal<L, S>, IfLess<L, I>,
                    IfLess<L, S>, IfGreater<L, I>, IfGreater<L, S>>;
using OtherTests = AnyOf<IfEqual<S, I>, IfUnequal<S, I>, IfEqual<S, S>, IfLess<S, S>>;
using Stores = AnyOf<MemoryStore<u32, S, L>, MemoryStore<u32, L, S>, MemoryStore<u32, S, S>,
                     MemoryStore<u64, S, L>, MemoryStore<uint8_t, S, L>>;

void add_pairs(FusionTable& table) {
  fuse<AnyOf<Begins, Continues>, AnyOf<Begins, Continues, Tests>>(table);
  fuse<AnyOf<Moves, Load32<S>, Load32<L>, Load64<S>, Load8<S>, Add<L, I>, Add<L, S>>, Stores>(
      table);
  fuse<AnyOf<Moves, Load8<S>, Load32<S>, Copy<L>>, AnyOf<OtherTests, Leaves>>(table);
  fuse<AnyOf<Tests, OtherTests, Stores>, AnyOf<Moves, Load8<S>, Load32<S>>>(table);
}

void add_general_idioms(FusionTable& table) {
  using Matches = AnyOf<IfEqual<L, I>, IfUnequal<L, I>>;
  // Scanning and walking.
  fuse<Add<S, I>, AnyOf<Load8<S>, Load8<L>, Load32<S>, Load32<L>>, Tests>(table);
  fuse<Add<S, I>, Load8<S>, Jump>(table);
  fuse<Load8<S>, Load8<S>, AnyOf<IfEqual<L, S>, IfUnequal<L, S>>>(table);
  fuse<AnyOf<Load8<S>, Load32<S>>, And<L, I>, Matches>(table);
  // Indexing.
  fuse<ShiftLeft<S>, AnyOf<Add<L, I>, Add<L, S>>, AnyOf<Load32<L>, Load64<L>>>(table);
  // The ends of loops, and the arguments of calls.
  fuse<Moves, Moves, AnyOf<Moves, Jump, CallDirect, IfUnequal<L, I>, IfUnequal<L, S>>>(table);
  fuse<Add<S, I>, Add<S, I>, Add<S, I>, Matches>(table);
  // Making and unmaking a frame on the C stack.
  fuse<GetGlobal, Add<L, I>, SetGlobal<L>>(table);
  fuse<Add<S, I>, SetGlobal<L>>(table);
  fuse<Add<S, I>, SetGlobal<L>, Return>(table);
  fuse<Add<S, I>, SetGlobal<L>, Copy<S>, Return>(table);
}

void add_mixing(FusionTable& table) {
  using Continues64 =
      AnyOf<Add64<L, S>, Add64<L, I>, And64<L, I>, Or64<L, S>, Xor64<L, S>, Multiply64<L>,
            Binary<shift_left<u64>, L, I>, Binary<shift_right<u64>, L, I>>;
  fuse<AnyOf<Continues64, Multiply64<S>, Load64<S>, Load64<L>>, Continues64>(table);
  fuse<AnyOf<Rotate<S>, ShiftRight<S>>, Xor<L, S>>(table);
  fuse<AnyOf<Rotate<S>, Rotate<L>>, Rotate<S>, Xor<L, S>>(table);
  fuse<AnyOf<Rotate<S>, ShiftRight<S>>, Xor<L, S>, Add<L, S>>(table);
}

// Reading text a word at a time, and numbers a digit at a time.
void add_parsing(FusionTable& table) {
  using IfNone = AnyOf<Branch<equal<u64>, L, I>, Branch<unequal<u64>, L, I>>;
  using FirstByte = Unary<trailing_zeros<u64>, L>;
  fuse<Add<S, I>, AnyOf<Load64<L>, Load64<S>>, Xor64<L, I>, Add64<L, I>, Xor64<S, I>, Add64<L, I>,
       Or64<L, S>, And64<L, I>, IfNone>(table);
  fuse<FirstByte, Wrap<L>, ShiftRight<L>, Add<L, S>>(table);
  fuse<FirstByte, Wrap<L>, ShiftRight<L>, Add<L, S>, Load8<L>,
       AnyOf<IfEqual<L, I>, IfUnequal<L, I>>>(table);
  fuse<Add<S, I>, Load8<L>, Add<L, I>, AnyOf<IfLess<L, I>, IfGreater<L, I>>>(table);
  fuse<Multiply64<S>, And64<S, I>, Add64<L, I>, And64<L, I>, Add64<L, S>>(table);
  fuse<Multiply64<L>, Binary<shift_right<u64>, L, I>, And64<L, I>, Multiply64<L>, Add64<L, S>,
       Binary<shift_left<u64>, L, I>, Or64<L, S>>(table);
}

}  // namespace

void add_idioms(FusionTable& table) {
  add_pairs(table);
  add_general_idioms(table);
  add_mixing(table);
  add_parsing(table);
}

}  // namespace tercet::wasm
