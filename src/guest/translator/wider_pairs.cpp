// In a large C program, such as SQLite or QuickJS, few runs of steps are common, and nearly every
// jump between handlers is mispredicted. More pairs help there. See journal/large-programs.md.
#include "guest/translator/idioms.h"

namespace tercet::wasm {
namespace {

using namespace idioms;

template <Source kLeft>
using High = Binary<shift_right<u64>, kLeft, I>;

using RarerBegins =
    AnyOf<Wrap<S>, High<S>, ShiftRight<S>, WideConstant, MemoryLoad<uint16_t, u32, S>>;
using RarerContinues = AnyOf<High<L>, Wrap<L>, Binary<multiply<u32>, L, I>, Xor<L, I>,
                             MemoryLoad<uint16_t, u32, L>, Binary<subtract<u32>, S, L>>;
using RarerTests = AnyOf<Branch<less<i32>, L, I>, Branch<greater<i32>, L, I>,
                         Branch<greater<i32>, L, S>, Branch<less<i32>, L, S>>;
using RarerStores =
    AnyOf<MemoryStore<u32, S, I>, MemoryStore<u64, S, S>, MemoryStore<uint8_t, S, I>>;
using Exits = AnyOf<Leaves, FarJump, CallIndirect>;

using Open = Each<GetGlobal, Add<L, I>, SetGlobal<L>>;
using Close = Each<Add<S, I>, SetGlobal<L>>;
using Usual = AnyOf<Moves, Load32<S>, Load8<S>>;
using Matches = AnyOf<IfEqual<L, I>, IfUnequal<L, I>>;

void add_rarer_pairs(FusionTable& table) {
  using Common = AnyOf<Usual, Load32<L>, Load64<S>, Add<L, I>, Add<L, S>, And<L, I>>;
  fuse<Common, AnyOf<RarerBegins, RarerContinues, RarerTests, RarerStores, OtherTests, Exits>>(
      table);
  fuse<AnyOf<RarerBegins, RarerContinues>, AnyOf<Common, Matches, IfLess<L, I>, Wrap<L>>>(table);
  fuse<AnyOf<RarerTests, RarerStores>, Usual>(table);
  fuse<AnyOf<Stores, RarerStores, Matches, OtherTests>,
       AnyOf<Exits, RarerStores, Load64<S>, Wrap<S>, MemoryStore<u32, S, S>>>(table);
  fuse<AnyOf<Add<L, I>, Load8<S>, Load8<L>, And<L, I>>, BranchTable<L, Reach::kFar>>(table);
}

void add_triples(FusionTable& table) {
  using Field = AnyOf<Load32<S>, Load32<L>>;
  fuse<Field, Add<L, I>, MemoryStore<u32, S, L>>(table);
  fuse<Field, Load32<L>, AnyOf<Matches, Load32<L>, Add<L, I>, MemoryStore<u32, S, L>>>(table);
  fuse<AnyOf<Load32<S>, Load8<S>>, Matches, AnyOf<Usual, Exits>>(table);
  fuse<Usual, Usual, AnyOf<Usual, FarJump, CallDirect, Matches>>(table);
  fuse<Copy<S>, Copy<S>, Moves, AnyOf<CallDirect, CallIndirect>>(table);
  fuse<AnyOf<ShiftLeft<S>, ShiftLeft<L>>, Add<L, S>, AnyOf<Load32<L>, Load64<L>>>(table);
  fuse<Load8<S>, Add<L, I>, BranchTable<L, Reach::kFar>>(table);
  // The tag of a value that is boxed in 64 bits.
  fuse<AnyOf<High<S>, High<L>, Each<Load64<S>, High<L>>>, IfLess<L, I>, Wrap<S>, Load32<L>>(table);
}

// Beyond the first of its code, functions and many labels begin with a FetchCode.
void add_fetches(FusionTable& table) {
  fuse<FetchCode, AnyOf<Begins, RarerBegins, OtherTests, Open, Return, MemoryStore<u32, S, S>>>(
      table);
  fuse<FetchCode, Usual, AnyOf<Usual, Matches, Load32<L>, Add<L, I>, And<L, I>, FetchCode>>(table);
  fuse<FetchCode, AnyOf<Each<>, Close>, AnyOf<Copy<S>, Copy<I>>, Return>(table);
  fuse<FetchCode, Close, Return>(table);
  fuse<AnyOf<Moves, Stores>, FetchCode>(table);
}

}  // namespace

void add_wider_pairs(FusionTable& table) {
  add_rarer_pairs(table);
  add_triples(table);
  add_fetches(table);
}

}  // namespace tercet::wasm
