#include "guest/wasm/instance.h"

#include <algorithm>

#include "common/base/check.h"
#include "guest/wasm/core.h"
#include "guest/wasm/machine.h"

namespace tercet::wasm {
namespace {

// Steps pass control by tail calls, which C++ does not promise to compile as jumps. Unwinding this
// often bounds the native stack even where one is not.
constexpr uint64_t kLongestBurst = 16'384;

Value narrowed(Value value, ValueType type) {
  const bool is_wide = type == ValueType::kI64 || type == ValueType::kF64;
  return is_wide ? value : static_cast<uint32_t>(value);
}

void write_values(std::span<const Value> values, std::span<const ValueType> types, Value* slots) {
  TERCET_CHECK(values.size() == types.size());
  for (size_t i = 0; i < values.size(); ++i) slots[i] = narrowed(values[i], types[i]);
}

Result<Instance> instantiate_alone(const Module& module, memory::PagedMemory& memory) {
  for (const Import& import : module.imports()) {
    if (import.kind != ExternalKind::kFunction) {
      return fail("the module imports {}.{}, but only functions can be imported", import.module,
                  import.name);
    }
  }
  return Linkage{}.instantiate(module, memory);
}

}  // namespace

Result<Instance> Instance::create(const Module& module, memory::PagedMemory& memory) {
  TERCET_CHECK(memory.size() == 0);
  Result<Instance> instance = instantiate_alone(module, memory);
  if (instance) TERCET_TRY(Linkage::initialize(*instance));
  return instance;
}

Result<Instance> Instance::restore(const Module& module, memory::PagedMemory& memory,
                                   ByteView core) {
  Result<Instance> instance = instantiate_alone(module, memory);
  if (instance) {
    TERCET_TRY(instance->machine_->initialize_tables());
    TERCET_TRY(restore_core(*instance->machine_, core));
  }
  return instance;
}

Instance::Instance(std::unique_ptr<Machine> machine)
    : machine_(std::move(machine)), instructions_(&machine_->instructions) {}
Instance::Instance(Instance&&) noexcept = default;
Instance& Instance::operator=(Instance&&) noexcept = default;
Instance::~Instance() = default;

void Instance::begin_call(uint32_t function, std::span<const Value> arguments) {
  Machine& machine = *machine_;
  const Signature& signature = machine.definition.signature_of(function);
  const Prologue& callee = machine.cells[machine.definition.code.prologues[function]].prologue;

  machine.caller_top = machine.callers.data();
  TERCET_CHECK(machine.reserve_stack(callee.frame_size, 0));
  std::fill_n(machine.stack.begin(), callee.locals, 0);
  write_values(arguments, signature.parameters, machine.stack.data());
  machine.frame = 0;
  machine.safe_point = callee.safe_point;
  machine.result_count = signature.results.size();
  machine.status = Stop::kLimit;
}

Stop Instance::run(uint64_t limit) {
  Machine& machine = *machine_;
  while (machine.instructions < limit) {
    if (machine.status != Stop::kLimit) return machine.status;
    if (machine.survey && machine.survey->is_watching()) [[unlikely]] {
      machine.survey->step(machine);
    } else if (machine.native) {
      machine.native->resume(std::min<uint64_t>(limit - machine.instructions, INT32_MAX));
    } else if (const NativeCode* code = machine.module.native_code()) [[unlikely]] {
      machine.native = code->runner_for(machine);
    } else {
      machine.resume(std::min(limit - machine.instructions, kLongestBurst));
    }
  }
  return Stop::kLimit;
}

bool Instance::take_refused_growth() { return std::exchange(machine_->has_refused_growth, false); }

bool Instance::is_in_host_call() const { return machine_->status == Stop::kHostCall; }

void Instance::charge_for_moves() { machine_->charges_for_moves = true; }

void Instance::use_format3_cache() { machine_->cache.use_format3(); }

Result<> Instance::use_format5_stack() {
  Machine& machine = *machine_;
  machine.most_slots = limits::kFormat5StackSlots;
  machine.most_calls = limits::kFormat5CallDepth;
  if (machine.stack.size() > machine.most_slots + Machine::kStackSlack ||
      machine.callers.size() > machine.most_calls) {
    return fail("the saved machine does not fit the module or its limits");
  }
  return {};
}

uint64_t Instance::surcharges() const { return machine_->surcharges; }

void Instance::charge_for_access(uint64_t address, uint64_t size) {
  charge(machine_->surcharge(machine_->cache.access(address, size)));
}

HostCall Instance::host_call() const {
  const Machine& machine = *machine_;
  TERCET_CHECK(machine.status == Stop::kHostCall);
  const size_t count = machine.definition.signatures[machine.host_signature].parameters.size();
  return {machine.host_function, {machine.stack.data() + machine.host_call_slot(), count}};
}

void Instance::finish_host_call(Value result) {
  Machine& machine = *machine_;
  TERCET_CHECK(machine.status == Stop::kHostCall);
  const std::vector<ValueType>& types =
      machine.definition.signatures[machine.host_signature].results;
  TERCET_CHECK(types.size() <= 1);
  if (!types.empty()) machine.stack[machine.host_call_slot()] = narrowed(result, types[0]);
  machine.status = Stop::kLimit;
}

void Instance::finish_host_call(std::span<const Value> results) {
  const Signature& signature = Linkage::expected_signature(*this);
  write_values(results, signature.results, machine_->stack.data() + machine_->host_call_slot());
  machine_->status = Stop::kLimit;
}

std::span<const Value> Instance::results() const {
  TERCET_CHECK(machine_->status == Stop::kReturned);
  return {machine_->stack.data(), machine_->result_count};
}

Trap Instance::trap() const {
  TERCET_CHECK(machine_->status == Stop::kTrapped);
  return machine_->trap;
}

std::vector<uint32_t> Instance::stack_trace() const {
  const Machine& machine = *machine_;
  if (machine.status != Stop::kHostCall) return machine.trap_trace;
  return machine.trace_from(machine.call_before(machine.place()));
}

// A safe point lies just beyond the call or the return at which the running stopped.
std::vector<uint32_t> Instance::take_sample(size_t most_calls) {
  Machine& machine = *machine_;
  const Cell* step = std::exchange(machine.last_step, machine.cells);
  const SafePoint& place = machine.place();
  if (machine.status == Stop::kHostCall) {
    return machine.trace_from(machine.call_before(place), most_calls);
  }
  if (machine.status != Stop::kLimit || step == machine.cells) return {};
  std::vector<uint32_t> calls = machine.trace_from(machine.cells + place.cell, most_calls);
  const uint32_t function = machine.function_at(step);
  if (place.follows_call) {
    calls.insert(calls.begin(), function);
  } else if (calls.front() != function) {
    calls.erase(calls.begin());
  }
  return calls;
}

void Instance::watch() {
  if (!machine_->survey) machine_->survey = std::make_unique<Survey>();
  machine_->survey->watch(*machine_);
}

void Instance::add_to(memory::GuestLines& lines) {
  machine_->add_to(lines);
  if (const auto survey = std::move(machine_->survey)) survey->conclude(*machine_, lines);
}

Bytes Instance::save() const { return save_core(*machine_); }

}  // namespace tercet::wasm
