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
#include "common/model/lifecycle.h"
#include "guest/replica/checked_tokens.h"
#include "guest/replica/exported_core.h"
#include "guest/replica/inbox.h"
#include "guest/replica/kept_requests.h"
#include "guest/replica/key_table.h"
#include "guest/replica/log_tail.h"
#include "guest/replica/memories.h"
#include "guest/replica/open_calls.h"
#include "guest/replica/open_requests.h"
#include "guest/replica/output_arena.h"
#include "guest/replica/random_streams.h"
#include "guest/replica/supervisor.h"
#include "guest/replica/withheld_replies.h"

namespace tercet::replica {

class Engine final : private Supervisor::Effects {
 public:
  // `executables` and `memories` must outlive it. `core` is empty for a new guest; otherwise it
  // comes from save(), and `memories` hold the pages that go with it.
  static Result<std::unique_ptr<Engine>> open(Executables& executables, const GuestSpec& spec,
                                              Memories& memories, ByteView core);
  // One that open() needs first.
  static std::optional<std::string> missing_module(const Executables& executables,
                                                   const GuestSpec& spec, ByteView core);

  // As Replica's.
  void deliver(Index batch, VirtualTime time, SharedBytes inputs);
  void park(Index batch, VirtualTime now, SharedBytes inputs);
  bool has_parked() const { return !parked_.empty(); }
  size_t recall(VirtualTime time);
  bool run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs);
  void skip_to(VirtualTime time);
  std::optional<VirtualTime> oldest_waiting() const;
  void set_clocks(const ClockSetting& clocks);
  void raise_format(Format format);
  std::vector<Output> open_outputs() const;
  // `fits` says whether its limits are allowed.
  void upgrade(Upgrade upgrade, VirtualTime at, const Result<>& fits);
  Lifecycle lifecycle() const;
  Format format() const override { return format_; }
  uint64_t crashes() const { return plain_.crashes.value; }
  const Bytes& inherited_key_seed() const { return keys_.inherited_seed(); }
  const Supervisor& supervisor() const { return supervisor_; }

  uint64_t instructions() const { return process().instructions(); }
  const Inbox& inbox() const { return inbox_; }
  const KeptRequests& kept() const { return kept_; }
  // kNever if there is none, given no more deliveries.
  VirtualTime next_step() const;
  // As the Process's.
  void watch() { process().watch(); }
  void add_to(memory::GuestLines& lines);
  // All of the state that is not paged.
  Bytes save() const;

  // For backups: see state_export.h.
  const KeyTable& keys() const { return keys_; }
  // Only while the supervisor is not busy. Replies that are withheld are remembered, and not sent.
  ExportedCore export_core(std::optional<TimerWork::Forecast> forecast);
  // As Replica's.
  bool is_about_to_crash();
  TimerWork::Forecast forecast(Duration late_by);
  // What open() takes. `exported` has been checked, and its process imported.
  static Bytes core_from(ExportedCore exported, KeyTable::State keys, Format format);
  // Once it has been opened from that. It refuses what only an engine can judge.
  Result<> finish_import();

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
    uint64_t crashed = 0;         // A request that is owed its 500.
    bool has_orphans = false;     // The open requests were taken by a program that has gone,
    uint64_t orphaned_calls = 0;  // and so were the calls up to this one.
    // An upgrade waits for the calls up to this one. Once it has begun, it holds back later ones.
    uint64_t calls_before_upgrade = 0;
    std::string refusal;  // Of the upgrade that has been ordered, if it cannot be tried.
    // The end of the last skip. When an input came before that must not show, for a late median
    // there is no slip.
    VirtualTime resumed_at;
    LogTail log;
    ByteAllowance<VirtualTime> allowance;  // For outputs.
    std::optional<Output> halt;
    std::optional<Output> upgrade_ended;  // The last.
    // Two digests, as how deliveries and outputs interleave depends on real time.
    Digest deliveries;
    Digest outputs;
    Since<Format::kSecond, uint64_t> crashes;
    Since<Format::kThird, std::vector<Bytes>> checked_tokens;  // The last few: see CheckedKey.
    Since<Format::kThird, WithheldReplies> withheld;

    TERCET_FIELDS(calls, owed, crashed, has_orphans, orphaned_calls, calls_before_upgrade, refusal,
                  resumed_at, log, allowance, halt, upgrade_ended, deliveries, outputs, crashes,
                  checked_tokens, withheld)
  };
  struct Core;

  Engine(const GuestSpec& spec, Executables& executables, Memories& memories, Core& core);

  bool reply(uint64_t request, const Response& response) override;
  std::optional<uint64_t> call(const Call& call) override;
  void log(ByteView text) override;
  bool is_ready_to_draw(size_t bytes) override;
  guest::Draw draw() override;
  void tell_tenant(ByteView text, VirtualTime at) override;
  void on_contained(uint64_t request) override;
  void on_memory_lost() override;
  void on_halted(ByteView reason, VirtualTime at) override;
  void on_upgrade_ended(const UpgradeOutcome& outcome, VirtualTime at) override;

  guest::Process& process() const { return supervisor_.process(); }
  bool is_halted() const { return plain_.halt.has_value(); }
  bool is_trial() const { return supervisor_.plain().is_trial; }
  // The inbox, and behind it what is parked.
  Inbox::State untaken() const;
  // Whether a restore could repeat a timer's call, so that TimerWork must be told of timers.
  bool keys_timers() const {
    return format_ >= Format::kThird && !supervisor_.spec().allowed_calls.empty();
  }
  bool has_answers_due() const;
  bool withholds_replies() const;
  bool has_withheld_due() const;
  bool has_input_in_time() const;
  bool takes_requests() const;
  bool takes_input_next() const;
  bool takes_up_aside() const;
  bool takes_up_kept() const;

  // False if others should have the thread now, whatever is left of the budget.
  bool step(VirtualTime time, VirtualTime horizon, uint64_t limit);
  void give_due_answer(VirtualTime now);
  bool withhold(uint64_t request, const Response& response);
  void release_withheld(VirtualTime now);
  // While an upgrade waits for the old program to finish.
  [[gnu::cold]] VirtualTime next_step_to_finish() const;
  [[gnu::cold]] void step_to_finish(VirtualTime time, VirtualTime horizon, uint64_t limit);
  bool has_finished() const;
  bool looks_for_results() const;
  void conclude_finishing(VirtualTime time);
  void wake(VirtualTime time);
  void run_guest(VirtualTime horizon, uint64_t limit);
  [[gnu::cold]] void rehearse(uint64_t budget);
  void begin_rehearsal(std::optional<uint64_t> varied);
  void conclude_rehearsal(Rehearsal::Outcome outcome);
  void look_ahead();
  void take_input(VirtualTime now);
  void take_result_or_set_aside(VirtualTime now);
  void take_request(InputId id, const std::optional<Key>& key, SharedBytes encoded,
                    VirtualTime now);
  void take_kept(VirtualTime now);
  void refuse_other_caller(InputId id, ByteView encoded, VirtualTime now);
  void settle_tried(InputId id, const Key& key, ByteView encoded, VirtualTime now);
  std::optional<Key> kept_as(Key key, ByteView encoded) const;
  bool repeats_an_untried(const Key& key, ByteView encoded) const;
  void dismiss(InputId first, InputId last, VirtualTime now);
  void take_result(const CallResult& result, InputId id, SharedBytes encoded, VirtualTime now);
  RandomStreams::Likeness likeness_of(const Request& call) const;
  std::vector<RandomStreams::Interrupted> export_interrupted(const RandomStreams& streams) const;
  void export_inbox(RandomStreams streams, ExportedCore& core) const;
  CheckedTokens checked(std::vector<Bytes>& tokens) const { return {tokens, keys_, key_hasher_}; }
  void note_checked_token(ByteView token);
  KeyTable::Finding look_up(const Key& key, VirtualTime now, Bytes& response) const;
  bool settle_by_key(InputId id, const Key& key, ByteView encoded, bool is_judged, VirtualTime now);

  bool answer(uint64_t request, const Response& response, VirtualTime at);
  void send(InputId id, const Response& response, VirtualTime at);
  void replay(InputId id, ByteView response, VirtualTime at);
  void emit_reply(InputId id, VirtualTime at);
  void emit(OutputKind kind, uint64_t id, VirtualTime at, ByteView payload);
  void emit(const Output& output) {
    emit(output.kind, output.id, output.at, output.payload.view());
  }

  Format format_;
  const memory::PageHasher& hasher_;
  uint32_t bandwidth_mib_;
  KeyHasher key_hasher_;
  Supervisor supervisor_;
  Inbox inbox_;
  std::vector<Inbox::Batch> parked_;  // Each has the time at which it was parked.
  KeptRequests kept_;
  OpenRequests requests_;
  KeyTable keys_;
  RandomStreams streams_;
  Plain plain_;

  std::optional<Key> next_key_;  // Of the input that is next in the inbox, if it has one.
  // These take no virtual time, and so are empty at every snapshot.
  std::unique_ptr<Rehearsal> rehearsal_;
  uint64_t rehearsed_site_ = 0;
  std::vector<Rehearsal::Outcome> rehearsed_;  // For the same draw, before that one.
  OutputArena arena_;
  std::vector<Output>* outputs_ = nullptr;  // During run().
  Bytes payload_;                           // Scratch space: the last Reply that was sent.
  Memories& memories_;
};

}  // namespace tercet::replica
