// Runs any module at all: calls its exports in turn, answers its imports, and notes what it sees.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "guest/wasm/instance.h"

namespace tercet::wasm::kit {

struct Invocation {
  std::string name;
  std::vector<Value> arguments;
};

// Every exported function once, with awkward numbers as arguments.
std::vector<Invocation> invoke_all(const Module& module, uint64_t seed);

struct Event {
  std::string what;  // "return", "trap" or "import N".
  std::vector<Value> values;
  uint64_t instructions = 0;
  uint64_t surcharges = 0;

  bool operator==(const Event&) const = default;
};

class Sandbox {
 public:
  static constexpr size_t kMemoryLimit = 4 << 20;

  static Result<Sandbox> start(const Module& module, std::vector<Invocation> plan,
                               bool has_format3_cache = false);

  // As Instance::run(). Every import returns the number of events so far. True once the plan is
  // done.
  bool run_to(uint64_t limit);

  // Goes on in a new instance and memory, made only from the saved core and the deltas so far.
  // `module` is of the same file.
  void migrate(const Module& module);
  // Concludes any survey, and begins another.
  void survey();
  Bytes core() const { return instance_->save(); }
  // The core and the memory's hash.
  Bytes fingerprint();
  // Whether a write has gone unmarked.
  bool memory_is_intact() { return memory_->scrub(1); }

  const std::vector<Event>& events() const { return events_; }
  uint64_t instructions() const { return instance_->instructions(); }
  ByteView memory() const { return memory_->read(0, memory_->size()); }

 private:
  Sandbox(const Module& module, std::vector<Invocation> plan);

  void note(std::string what, std::span<const Value> values);
  void begin_next();

  Module module_;
  std::vector<Invocation> plan_;
  size_t current_ = 0;
  std::unique_ptr<memory::PagedMemory> memory_;
  std::optional<Instance> instance_;
  Delta history_;
  std::vector<Event> events_;
};

std::unique_ptr<memory::PagedMemory> fresh_memory(size_t capacity = Sandbox::kMemoryLimit);

// Runs the plan to each of a few random counts below `budget`, in one go and also in random slices
// with migrations and surveys between some. An error says how the two differed.
Result<> check_slicing(const Module& module, const std::vector<Invocation>& plan, uint64_t budget,
                       uint64_t seed);

}  // namespace tercet::wasm::kit
