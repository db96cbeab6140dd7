// A running module that counts its instructions, stops on request and can be saved when stopped.
//
// It stops only at safe points: taken branches, calls, returns, every 8 KiB of a bulk operation
// and every 1,000 instructions of straight code. Those depend on the program alone, so run(N) ends
// in the same state, bit for bit, however the running before it was sliced, saved or restored.
//
// It never calls out. At a call to an import, run() returns, and the embedder answers when it
// likes.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/base/result.h"
#include "guest/memory/paged_memory.h"
#include "guest/memory/working_set.h"
#include "guest/wasm/module.h"

namespace tercet::wasm {

struct Linkage;
struct Machine;

enum class Stop : uint8_t {
  kLimit,     // instructions() has reached the limit.
  kHostCall,  // It waits in host_call(), until finish_host_call().
  kReturned,  // No call is in progress; see results().
  kTrapped,   // See trap().
};

struct HostCall {
  uint32_t function;  // The `index` of the Import.
  std::span<const Value> arguments;
};

class Instance {
 public:
  // `memory` must be empty and outlive the instance; its capacity is the limit of memory.grow.
  // Fails if the module needs more, imports anything but functions, or has a segment out of bounds.
  static Result<Instance> create(const Module& module, memory::PagedMemory& memory);
  // From what save() gave, which need not be trusted. `memory` already holds the pages.
  static Result<Instance> restore(const Module& module, memory::PagedMemory& memory, ByteView core);

  Instance(Instance&&) noexcept;
  Instance& operator=(Instance&&) noexcept;
  ~Instance();

  // Prepares a call for run() to carry out, abandoning any that is in progress.
  void begin_call(uint32_t function, std::span<const Value> arguments = {});

  // Runs to the first safe point at which instructions() is at least `limit`, and does nothing if
  // it is at one. kLimit comes before every other result, so whatever else is reported happened at
  // a count below `limit`. The other results repeat until they are dealt with.
  Stop run(uint64_t limit);

  // Since creation. See docs/instruction-clock.md for what counts.
  uint64_t instructions() const { return *instructions_; }
  // The part of that which depends on the data: for cache misses, subnormal floats and moved
  // values.
  uint64_t surcharges() const;
  // Adds the cost of work that the host did for the guest.
  void charge(uint64_t instructions) { *instructions_ += instructions; }
  // The same for the cache misses of its use of this range, which must lie within the memory.
  void charge_for_access(uint64_t address, uint64_t size);
  // From now on a branch also costs for the values that it moves. That is not saved.
  void charge_for_moves();
  // Before it first runs: misses cost what they did in format 3. That is saved.
  void use_format3_cache();
  // Before it runs: its stack has the lower limits of format 5. That is not saved. Fails if it was
  // restored with a stack beyond them.
  Result<> use_format5_stack();

  // Whether a memory.grow has been refused since this was last asked. That is not saved.
  bool take_refused_growth();

  bool is_in_host_call() const;
  // After kHostCall. `result` is ignored if the import has none.
  HostCall host_call() const;
  void finish_host_call(Value result = 0);
  void finish_host_call(std::span<const Value> results);

  std::span<const Value> results() const;  // After kReturned.
  Trap trap() const;                       // After kTrapped.
  // After kTrapped or kHostCall: the functions of the innermost calls, innermost first.
  std::vector<uint32_t> stack_trace() const;
  // The same for a profile: the calls that ran the last instructions before this stop. Empty if all
  // that has been counted since the last sample was charged.
  std::vector<uint32_t> take_sample(size_t most_calls);

  // Has the next short while of running watched, which makes it slower and changes nothing else.
  void watch();
  // Adds what running uses, going by the watches since the last call.
  void add_to(memory::GuestLines& lines);

  // All of the state but the memory's pages. Equal states give equal bytes on every machine.
  Bytes save() const;

 private:
  friend struct Linkage;
  explicit Instance(std::unique_ptr<Machine> machine);

  std::unique_ptr<Machine> machine_;
  uint64_t* instructions_;  // The machine's, which its embedder reads at every turn.
};

}  // namespace tercet::wasm
