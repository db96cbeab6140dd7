// Go's compiler writes few shapes of code, over and over: it keeps its variables on a stack in
// memory, and all its integers have 64 bits. See journal/large-programs.md.
#include "guest/translator/idioms.h"

namespace tercet::wasm {
namespace {

using namespace idioms;

// clang-format off
template <Source kAddress, Source kValue> using Store64 = MemoryStore<u64, kAddress, kValue>;
template <Source kAddress, Source kValue> using Store8 = MemoryStore<uint8_t, kAddress, kValue>;
template <Source kLeft> using IfZero = Branch<equal<u64>, kLeft, I>;
template <Source kLeft> using IfNotZero = Branch<unequal<u64>, kLeft, I>;
template <Source kLeft> using NotNil = Guard<unequal<u64>, kLeft, I>;
template <Source kLeft> using IsZero = Binary<equal<u64>, kLeft, I>;
// clang-format on

using Goto = Each<Copy<I>, FarJump>;
using MoveStack = Each<Add<S, I>, SetGlobal<L>>;
using PushReturnAddress = Each<MoveStack, Copy<I>, Store64<S, L>>;
using Call = Each<PushReturnAddress, Copy<I>, CallDirect>;
using CallValue = Each<SetGlobal<S>, PushReturnAddress, ShiftRight<S>, Copy<I>, CallIndirect>;
using AfterCall = Each<GetGlobal, IfUnequal<S, I>>;  // The goroutine may be unwinding.
using LeafReturn = Each<MoveStack, Copy<I>, Return>;
using FramedReturn = Each<MoveStack, Add<L, I>, SetGlobal<L>, Copy<I>, Return>;
using Ends = AnyOf<Goto, Call, CallValue, LeafReturn, FramedReturn>;

using Variable = Load64<S>;
using Field = Each<Variable, Load64<L>>;
using Result = Each<Add<S, I>, Load64<L>>;
using Values = AnyOf<Variable, Field, Result>;
using Spill = Store64<S, S>;
using Assign = Each<Variable, Store64<S, L>>;
using PassVariable = Each<Add<S, I>, Store64<L, S>>;
using PassConstant = Each<Add<S, I>, Store64<L, I>>;
using CheckedPointer = Each<Variable, NotNil<L>>;

using CommonStatements = AnyOf<Variable, Spill, Assign, PassVariable, CheckedPointer>;
using Statements =
    AnyOf<CommonStatements, Field, Result, PassConstant, Copy<S>, Add<S, I>, Add64<S, I>, Load8<S>,
          NotNil<S>, Store64<S, I>, Each<Add<S, I>, AnyOf<Store8<L, S>, Store8<L, I>>>,
          Each<AnyOf<Copy<I>, Field, Result>, Store64<S, L>>, Each<Variable, Add64<L, I>>,
          Each<Variable, AnyOf<Store64<L, S>, Store64<L, I>>>>;
// What goes on with the last value.
using Uses = AnyOf<Add64<L, I>, Add64<L, S>, And64<L, I>, Load8<L>, Load32<L>, Load64<L>,
                   Store64<S, L>, Store64<L, S>, Store8<S, L>, NotNil<L>, IsZero<L>>;

template <Source kLeft, Source kRight>
using Comparisons = AnyOf<Branch<equal<u64>, kLeft, kRight>, Branch<unequal<u64>, kLeft, kRight>,
                          Branch<less<u64>, kLeft, kRight>, Branch<greater<u64>, kLeft, kRight>,
                          Branch<at_most<u64>, kLeft, kRight>, Branch<less<i64>, kLeft, kRight>,
                          Branch<greater<i64>, kLeft, kRight>>;
// A condition branches round the goto that it stands for.
using LastConditions =
    Each<AnyOf<Comparisons<L, I>, Comparisons<L, S>, IfEqual<L, I>, IfUnequal<L, I>>, Goto>;
using OtherConditions = Each<AnyOf<Comparisons<S, I>, Comparisons<S, S>, IfUnequal<S, I>>, Goto>;
using ZeroConditions = Each<AnyOf<IfZero<L>, IfNotZero<L>>, Goto>;

void add_calls(FusionTable& table) {
  using Entry = Each<AnyOf<Each<FetchCode, GetGlobal>, GetGlobal>, EntryTable>;
  using CheckStack = Each<GetGlobal, Load32<L>, Guard<less<u32>, L, S>>;
  using Opening = AnyOf<Each<>, Load64<L>, Each<Load64<L>, NotNil<L>>, Load8<L>>;
  fuse<Entry, AnyOf<Each<>, Variable, CheckedPointer, Load8<S>>>(table);
  fuse<Entry, AnyOf<Each<>, CheckStack>, MoveStack, Opening>(table);
  fuse<Ends>(table);
  fuse<AfterCall, AnyOf<Each<>, Statements, Ends, Each<Result, AnyOf<Result, ZeroConditions>>>>(
      table);
}

void add_conditions(FusionTable& table) {
  using Flag = AnyOf<IsZero<L>, And64<L, I>>;
  using WriteBarrierIsOff = Each<Load32<I>, IsZero<L>, ZeroConditions>;
  fuse<AnyOf<Each<>, Values, Add64<S, I>, And64<L, I>, And64<S, I>>, LastConditions>(table);
  fuse<AnyOf<Each<>, Variable, Spill, Add64<S, I>, Each<Variable, Add64<L, I>>>, OtherConditions>(
      table);
  fuse<AnyOf<Each<>, Values, Load8<S>, Load8<L>>, Flag, ZeroConditions>(table);
  fuse<AnyOf<IsZero<S>, Load8<L>, Load32<L>, Each<CommonStatements, Variable>>, ZeroConditions>(
      table);
  fuse<AnyOf<Each<>, CommonStatements>, WriteBarrierIsOff>(table);
}

}  // namespace

void add_go_idioms(FusionTable& table) {
  add_calls(table);
  add_conditions(table);
  fuse<Statements, AnyOf<Statements, Ends>>(table);
  fuse<CommonStatements, CommonStatements, AnyOf<CommonStatements, Goto, Call, FramedReturn>>(
      table);
  fuse<AnyOf<Values, Uses, Add64<S, S>, Add64<S, I>, And64<S, I>, Load8<S>,
             Each<Variable, Variable>>,
       Uses>(table);
  fuse<Uses, AnyOf<CommonStatements, Add<S, I>, Goto, Call>>(table);
  fuse<AnyOf<Each<Variable, Add64<S, S>>, Add64<S, S>>, Load8<L>, AnyOf<Each<>, Spill>>(table);
  fuse<AnyOf<Variable, Each<Variable, Field>>, Add64<L, I>, Store64<S, L>>(table);
}

}  // namespace tercet::wasm
