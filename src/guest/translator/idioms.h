// The words in which the lists of idioms are written: the runs of steps that are worth a handler of
// their own. Any list is correct. Each handler adds some milliseconds to the build.
#pragma once

#include "guest/translator/fusion_table.h"
#include "guest/wasm/call_steps.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm::idioms {

using namespace numeric;
using namespace steps;

template <class... Alternatives>
struct AnyOf {};

template <class... Parts>
struct Each {};

template <class... Steps>
struct Chosen {};

template <class... Steps>
constexpr Handler kHandlers[] = {handler<Steps...>, handler<Steps>...};

// Adds every run that a pattern stands for. Each place in a pattern is a step, an AnyOf, or an
// Each, whose parts follow one another.
template <class Prefix, class... Pattern>
struct Expand;

template <class... Steps>
struct Expand<Chosen<Steps...>> {
  TERCET_INLINE static void into(FusionTable& table) { table.add(kHandlers<Steps...>); }
};

template <class... Steps, class Step, class... Rest>
struct Expand<Chosen<Steps...>, Step, Rest...> : Expand<Chosen<Steps..., Step>, Rest...> {};

template <class... Steps, class... Parts, class... Rest>
struct Expand<Chosen<Steps...>, Each<Parts...>, Rest...>
    : Expand<Chosen<Steps...>, Parts..., Rest...> {};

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

using NearJump = Jump<Reach::kNear>;
using FarJump = Jump<Reach::kFar>;
using Moves = AnyOf<Add<S, I>, Copy<S>, Copy<I>>;
using Leaves = AnyOf<NearJump, CallDirect, Return>;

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

}  // namespace tercet::wasm::idioms
