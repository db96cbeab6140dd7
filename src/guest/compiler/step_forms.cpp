#include "guest/compiler/step_forms.h"

#include <absl/container/flat_hash_map.h>

#include "guest/binary/opcodes.h"
#include "guest/translator/catalog.h"
#include "guest/translator/fusion.h"
#include "guest/translator/fusion_table.h"
#include "guest/translator/jumps.h"
#include "guest/wasm/call_steps.h"
#include "guest/wasm/steps.h"

namespace tercet::wasm::compiler {
namespace {

using steps::handler;
using enum Source;
using enum StepForm::Kind;

void add_catalog(wabt::Opcode opcode, Source left, std::vector<StepForm>& all) {
  using Family = OpcodeTraits::Family;
  const Family family = traits_of(opcode).family;
  const auto add = [&](Handler step, StepForm::Kind kind, Source right = kSlot) {
    if (step) all.push_back({step, kind, left, right, opcode});
  };
  // The translator makes comparisons of those two.
  if (family == Family::kUnary && opcode != wabt::Opcode::I32Eqz && opcode != wabt::Opcode::I64Eqz)
    add(catalog::unary(opcode).value_or(catalog::OneOperand{})[left], kUnary);
  if (family == Family::kLoad) add(catalog::load(opcode)[left], kLoad);
  for (const Source right : {kSlot, kLast, kImmediate}) {
    if (family == Family::kStore) add(catalog::store(opcode)[left][right], kStore, right);
    if (family == Family::kBinary) add(catalog::binary(opcode)[left][right], kBinary, right);
    if (!catalog::negated(opcode)) continue;
    add(catalog::branch(opcode)[left][right], kBranch, right);
    add(guard_for(catalog::branch(opcode)[left][right]), kGuard, right);
  }
}

template <Source kSource>
void add_with_operand(std::vector<StepForm>& all) {
  using namespace steps;
  all.insert(all.end(), {{handler<Copy<kSource>>, kCopy, kSlot, kSource},
                         {handler<steps::Select<kSource>>, kSelect, kSource},
                         {handler<SetGlobal<kSource>>, kSetGlobal, kSource},
                         {handler<BranchTable<kSource, Reach::kNear>>, kBranchTable, kSource},
                         {.handler = handler<BranchTable<kSource, Reach::kFar>>,
                          .kind = kBranchTable,
                          .left = kSource,
                          .is_far = true}});
}

template <bulk::Operation... kOperations>
void add_bulk(std::vector<StepForm>& all) {
  (...,
   all.push_back(
       {.handler = handler<steps::Bulk<kOperations>>, .kind = kBulk, .operation = kOperations}));
}

std::vector<StepForm> list_forms() {
  using namespace steps;
  using namespace bulk;
  std::vector<StepForm> all{{handler<Copy<kImmediate>>, kCopy, kSlot, kImmediate},
                            {handler<WideConstant>, kWideConstant},
                            {handler<MoveSlots>, kOther},
                            {handler<GetGlobal>, kGetGlobal},
                            {handler<FetchCode>, kFetchCode},
                            {handler<Jump<Reach::kNear>>, kJump},
                            {.handler = handler<Jump<Reach::kFar>>, .kind = kJump, .is_far = true},
                            {.handler = handler<EntryTable>, .kind = kEntryTable, .is_far = true},
                            {handler<CallDirect>, kCallDirect},
                            {handler<steps::CallIndirect>, kCallIndirect},
                            {handler<steps::Return>, kReturn},
                            {handler<CallHost>, kStop},
                            {handler<steps::Unreachable>, kStop}};
  add_with_operand<kSlot>(all);
  add_with_operand<kLast>(all);
  add_bulk<memory_size, memory_grow, memory_fill, memory_copy, memory_init, data_drop, table_size,
           table_grow, table_fill, table_copy, table_init, element_drop, table_get, table_set,
           function_reference>(all);
  for (uint32_t opcode = 0; opcode < wabt::Opcode::Invalid; ++opcode) {
    for (const Source left : {kSlot, kLast, kImmediate})
      add_catalog(static_cast<wabt::Opcode::Enum>(opcode), left, all);
  }
  return all;
}

}  // namespace

std::span<const StepForm> step_forms() {
  static const std::vector<StepForm> all = list_forms();
  return all;
}

const StepForm& form_of(Handler step) {
  static const auto by_handler = [] {
    absl::flat_hash_map<Handler, const StepForm*> forms;
    for (const StepForm& form : step_forms()) forms.emplace(form.handler, &form);
    for (const auto& [fused, first] : fusion_table_for(SIZE_MAX).first_steps()) {
      const StepForm* form = forms.at(first);
      forms.emplace(fused, form);
    }
    return forms;
  }();
  return *by_handler.at(step);
}

}  // namespace tercet::wasm::compiler
