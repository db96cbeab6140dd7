// Stands between a guest and its inputs: decides what happens next and when, gives every request
// exactly one reply, and keeps repeats from the guest.
//
// It moves in steps, each of which begins at next_step() and is carried out whole. A horizon or a
// budget only decides whether the next step is taken yet, so neither leaves a trace in the state.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/base/byte_allowance.h"
#include "guest/process/process.h"
#include "guest/replica/inbox.h"
#include "guest/replica/key_table.h"
#include "guest/replica/memories.h"
#include "guest/replica/open_calls.h"
#include "guest/replica/open_requests.h"
#include "guest/replica/output_arena.h"

namespace tercet::replica {

class Engine final : private guest::Outside {
 public:
  // `executable` and `memories` must outlive it. `core` is empty for a new guest; otherwise it
  // comes from save(), and `memories` hold the pages that go with it.
  static Result<std::unique_ptr<Engine>> open(const guest::Executable& executable,
                                              const GuestSpec& spec, Memories& memories,
                                              ByteView core);

  // As Replica's.
  void deliver(Index batch, VirtualTime time, SharedBytes inputs);
  bool run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs);
  void skip_to(VirtualTime time) { process_->jump_to(time); }
  void set_clocks(const ClockSetting& clocks);
  std::vector<Output> open_outputs() const;
  Lifecycle lifecycle() const { return process_->lifecycle(); }

  uint64_t instructions() const { return process_->instructions(); }
  const Inbox& inbox() const { return inbox_; }
  // guest::kNever if there is none, given no more deliveries.
  VirtualTime next_step() const;
  // As the Process's.
  void watch() { process_->watch(); }
  void add_to(memory::GuestLines& lines);
  // All of the state that is not paged.
  Bytes save() const;

 private:
  // A reply that repeats were waiting for. They get it one to a step, as it may be large.
  struct Owed {
    std::vector<InputId> repeats;
    Bytes response;

    TERCET_FIELDS(repeats, response)
  };
  // The state that needs no rebuilding after a restore.
  struct Plain {
    OpenCalls calls;
    Owed owed;
    uint64_t log_writes = 0;
    ByteAllowance<VirtualTime> allowance;  // For outputs.
    std::optional<Output> halt;
    // Two digests, as how deliveries and outputs interleave depends on real time.
    Digest deliveries;
    Digest outputs;

    TERCET_FIELDS(calls, owed, log_writes, allowance, halt, deliveries, outputs)
  };
  struct Core;

  Engine(const GuestSpec& spec, Memories& memories, Core core);

  bool reply(uint64_t request, const Response& response) override;
  std::optional<uint64_t> call(const Call& call) override;
  void log(ByteView text) override;

  bool is_halted() const { return process_->phase() == guest::Phase::kHalted; }
  bool has_answers_due() const;
  bool takes_input_next() const;

  void step(VirtualTime time, VirtualTime horizon, uint64_t limit);
  void give_due_answer(VirtualTime now);
  [[gnu::cold]] void note_halt();
  void look_ahead();
  void take_input(VirtualTime now);
  void take_request(InputId id, const std::optional<Key>& key, SharedBytes encoded,
                    VirtualTime now);
  bool settle_by_key(InputId id, const Key& key, VirtualTime now);

  bool answer(uint64_t request, const Response& response, VirtualTime at);
  void send(InputId id, const Response& response, VirtualTime at);
  void replay(InputId id, ByteView response, VirtualTime at);
  void emit(OutputKind kind, uint64_t id, VirtualTime at, ByteView payload);

  const uint32_t mips_;
  const memory::PageHasher& hasher_;
  const uint32_t bandwidth_mib_;
  KeyHasher key_hasher_;
  std::unique_ptr<guest::Process> process_;
  Inbox inbox_;
  OpenRequests requests_;
  KeyTable keys_;
  Plain plain_;

  std::optional<Key> next_key_;  // Of the input that is next in the inbox, if it has one.
  OutputArena arena_;
  std::vector<Output>* outputs_ = nullptr;  // During run().
  Bytes payload_;                           // Scratch space: the last Reply that was sent.
};

}  // namespace tercet::replica
