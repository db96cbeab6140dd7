#include "wasm_kit/sandbox.h"

#include <algorithm>
#include <bit>
#include <random>

#include "common/base/codec.h"

namespace tercet::wasm::kit {
namespace {

Value awkward_value(ValueType type, std::mt19937_64& random) {
  const int64_t number = static_cast<int64_t>(random()) >> random() % 64;
  switch (type) {
    case ValueType::kI32:
      return static_cast<uint32_t>(number);
    case ValueType::kI64:
      return number;
    case ValueType::kF32:
      return std::bit_cast<uint32_t>(static_cast<float>(number) / 4);
    case ValueType::kF64:
      return std::bit_cast<uint64_t>(static_cast<double>(number) / 4);
    default:
      return 0;
  }
}

}  // namespace

std::vector<Invocation> invoke_all(const Module& module, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Invocation> plan;
  for (const Export& item : module.exports()) {
    if (item.kind != ExternalKind::kFunction) continue;
    plan.push_back({item.name});
    for (const ValueType type : module.signature(item.index).parameters) {
      plan.back().arguments.push_back(awkward_value(type, random));
    }
  }
  return plan;
}

std::unique_ptr<memory::PagedMemory> fresh_memory(size_t capacity) {
  static const memory::PageHasher hasher("sandbox");
  return memory::PagedMemory::reserve(capacity, 0, hasher).value();
}

Sandbox::Sandbox(const Module& module, std::vector<Invocation> plan)
    : module_(module), plan_(std::move(plan)), memory_(fresh_memory()) {}

Result<Sandbox> Sandbox::start(const Module& module, std::vector<Invocation> plan,
                               bool has_format3_cache) {
  Sandbox sandbox(module, std::move(plan));
  Result<Instance> instance = Instance::create(module, *sandbox.memory_);
  TERCET_TRY(instance);
  if (has_format3_cache) instance->use_format3_cache();
  sandbox.instance_ = std::move(*instance);
  sandbox.begin_next();
  return sandbox;
}

bool Sandbox::run_to(uint64_t limit) {
  while (current_ < plan_.size()) {
    const Stop stop = instance_->run(limit);
    if (stop == Stop::kLimit) return false;
    if (stop == Stop::kHostCall) {
      const HostCall call = instance_->host_call();
      note(fmt::format("import {}", call.function), call.arguments);
      const size_t results = module_.signature(call.function).results.size();
      instance_->finish_host_call(std::vector<Value>(results, events_.size()));
      continue;
    }
    stop == Stop::kTrapped ? note("trap", {}) : note("return", instance_->results());
    ++current_;
    begin_next();
  }
  return true;
}

void Sandbox::migrate(const Module& module) {
  module_ = module;
  memory_->commit(history_);
  const Bytes core = instance_->save();
  instance_.reset();
  memory_ = fresh_memory();
  memory_->apply(history_).value();
  instance_ = Instance::restore(module_, *memory_, core).value();
}

void Sandbox::survey() {
  memory::GuestLines lines;
  instance_->add_to(lines);
  std::move(lines.code).build().prefetch();
  std::move(lines.data).build().prefetch();
  instance_->watch();
}

Bytes Sandbox::fingerprint() {
  memory_->commit(history_);
  return encode(instance_->save(), memory_->strong_hash());
}

void Sandbox::note(std::string what, std::span<const Value> values) {
  events_.push_back({std::move(what),
                     {values.begin(), values.end()},
                     instance_->instructions(),
                     instance_->surcharges()});
}

void Sandbox::begin_next() {
  if (current_ == plan_.size()) return;
  const Invocation& next = plan_[current_];
  instance_->begin_call(module_.find_export(next.name, ExternalKind::kFunction).value(),
                        next.arguments);
}

Result<> check_slicing(const Module& module, const std::vector<Invocation>& plan, uint64_t budget,
                       uint64_t seed) {
  constexpr int kComparisons = 4;
  constexpr uint64_t kMigrations = 3;  // About this many before each comparison.
  std::mt19937_64 random(seed);
  Sandbox sliced = Sandbox::start(module, plan).value();
  uint64_t limit = 0;
  for (int comparison = 1; comparison <= kComparisons; ++comparison) {
    const uint64_t stride = budget / kComparisons + 1;
    limit = stride * comparison - (comparison < kComparisons ? random() % stride : 0);
    Sandbox straight = Sandbox::start(module, plan).value();
    straight.run_to(limit);

    const uint64_t longest_slice = 1 + (stride >> random() % 10);
    for (bool done = false; !done && sliced.instructions() < limit;) {
      const uint64_t slice = 1 + random() % longest_slice;
      done = sliced.run_to(std::min(limit, sliced.instructions() + slice));
      if (random() % stride < slice * kMigrations) sliced.migrate(module);
      if (random() % stride < slice * kMigrations) sliced.survey();
    }
    if (sliced.events() != straight.events()) return fail("the events differ by {}", limit);
    if (sliced.fingerprint() != straight.fingerprint())
      return fail("the states differ at {}", limit);
    if (sliced.memory() != straight.memory()) return fail("the memories differ at {}", limit);
    if (!straight.memory_is_intact()) return fail("a write before {} was not marked", limit);
  }
  return {};
}

}  // namespace tercet::wasm::kit
