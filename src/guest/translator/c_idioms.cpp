// From counting the steps of small C and C++ programs: see journal/superinstructions.md.
#include "guest/translator/idioms.h"

namespace tercet::wasm {
namespace {

using namespace idioms;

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
  fuse<Add<S, I>, Load8<S>, NearJump>(table);
  fuse<Load8<S>, Load8<S>, AnyOf<IfEqual<L, S>, IfUnequal<L, S>>>(table);
  fuse<AnyOf<Load8<S>, Load32<S>>, And<L, I>, Matches>(table);
  // Indexing.
  fuse<ShiftLeft<S>, AnyOf<Add<L, I>, Add<L, S>>, AnyOf<Load32<L>, Load64<L>>>(table);
  // The ends of loops, and the arguments of calls.
  fuse<Moves, Moves, AnyOf<Moves, NearJump, CallDirect, IfUnequal<L, I>, IfUnequal<L, S>>>(table);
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
  fuse<FirstByte, ShiftRight<L>, Add<L, S>>(table);
  fuse<FirstByte, ShiftRight<L>, Add<L, S>, Load8<L>, AnyOf<IfEqual<L, I>, IfUnequal<L, I>>>(table);
  fuse<Add<S, I>, Load8<L>, Add<L, I>, AnyOf<IfLess<L, I>, IfGreater<L, I>>>(table);
  fuse<Multiply64<S>, And64<S, I>, Add64<L, I>, And64<L, I>, Add64<L, S>>(table);
  fuse<Multiply64<L>, Binary<shift_right<u64>, L, I>, And64<L, I>, Multiply64<L>, Add64<L, S>,
       Binary<shift_left<u64>, L, I>, Or64<L, S>>(table);
}

}  // namespace

void add_c_idioms(FusionTable& table) {
  add_pairs(table);
  add_general_idioms(table);
  add_mixing(table);
  add_parsing(table);
}

}  // namespace tercet::wasm
