// Everything that is replicated for one guest: the guest itself, the inputs that it has yet to
// take, and the idempotency keys with their replies.
//
// Its outputs and its state at any horizon are a function of the module, the spec, the deliveries,
// the skips, the clock settings and the upgrades alone: never of how the running was sliced, or of
// where it was restored. One thread at a time may use it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/base/result.h"
#include "common/exchange/exchange.h"
#include "common/model/clock_setting.h"
#include "common/model/held_span.h"
#include "common/model/lifecycle.h"
#include "common/model/page_sum.h"
#include "common/model/snapshot.h"
#include "common/spec/spec.h"
#include "guest/cold/page_file.h"
#include "guest/replica/prefetcher.h"
#include "guest/wasm/module.h"

namespace tercet::replica {

// A module that is validated, translated and fit to be a guest. Immutable, so replicas share it.
class Program;
Result<std::shared_ptr<const Program>> load_program(ByteView wasm);
const wasm::Module& module_of(const Program& program);
size_t size_in_memory(const Program& program);
// That a cluster must have, for all of its hosts to know the program's imports.
Format least_format_for(const Program& program);
// Without this, a program could take no request under --listen.
bool accepts_connections(const Program& program);
// Whether a guest of this spec could start. It does once whatever a host does: it starts a replica,
// runs its first instructions, takes a snapshot and restores that. The guest itself may halt.
Result<> check_fits(const Program& program, const GuestSpec& spec, ByteView origin = {});
// About how much a replica reserves. It touches only what it uses.
size_t address_space_for(const GuestSpec& spec, bool is_restored);
// With the most memory, files and keys that any guest may have.
GuestSpec largest_spec();
// Refuses the core of a snapshot that only an earlier release can run. A damaged one passes.
Result<> check_runs(ByteView core);

// What an exported state has of a guest's cold pages. With the second, it names cold_version().
enum class ColdExport { kPages, kRoot };

class Replica {
 public:
  // At virtual time zero: before its first instruction, or in the state `origin`, which comes from
  // export_state() and need not be trusted. `cold` has the cold pages that the origin names, or
  // else none, and its file takes the replica's. Without it they stay in memory.
  static Result<std::unique_ptr<Replica>> start(std::shared_ptr<const Program> program,
                                                const GuestSpec& spec, ByteView origin = {},
                                                cold::SharedVersion cold = nullptr);
  ~Replica();

  // Queues a batch, which the guest can take from `time` on. Batches come in order, their times
  // never decrease, and none is earlier than a horizon that was already given to run().
  void deliver(Index batch, VirtualTime time, SharedBytes inputs);
  // Keeps a batch that has no time yet. The guest sees nothing of it. `now` is a reached horizon.
  // No snapshot of a format before the third holds it.
  void park(Index batch, VirtualTime now, SharedBytes inputs);
  bool has_parked() const;
  // Delivers those, and returns their bytes. Only at a reached horizon, and before any later batch.
  size_t recall(VirtualTime time);

  // Runs for about `budget` instructions at most, appending to `outputs` in order of time. The
  // guest sees nothing of what happens at or after `horizon`. True once it has reached `horizon`,
  // that is, when it can do nothing more before it.
  bool run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs);

  // Moves the clock forward without running, as after a suspension. Only at a reached horizon.
  // Inputs that are due by `time` all seem to have come then, and ahead of any timeout.
  void skip_to(VirtualTime time);
  // Its outputs are held in this span: see HeldClock. It must have run to the span's start, or be
  // about to skip there.
  void hold(const HeldSpan& span);
  // Corrects its calendar and the age of its keys. Only at a reached horizon.
  void set_clocks(const ClockSetting& clocks, VirtualTime at = {});
  ClockSetting clocks() const;
  // It does nothing to a state whose format has no room for that.
  void reseed(const Digest& entropy);
  // For its state, from now on. An earlier one than it has changes nothing.
  void raise_format(Format format);

  // From `time` on, the guest finishes what it has taken and is replaced, or else goes on. An
  // output says which. Only at a reached horizon. An order that it has had before does nothing.
  void upgrade(Upgrade order, VirtualTime time);

  // The hash of a module that it needs, after upgrade() or when it has been started or restored:
  // its state may be from before or after the spec's own revision. Until it has been given that
  // module, nothing else may be asked of it.
  std::optional<std::string> missing_module() const;
  Result<> provide(const std::string& module, const std::shared_ptr<const Program>& program);

  // The settings that are in force.
  const GuestSpec& spec() const;
  // Whether an upgrade has been ordered, and has not ended.
  bool is_upgrading() const;
  // Whether the host has had to copy a large body shortly before that time. It is not replicated.
  bool handles_large_body(VirtualTime now) const;
  Lifecycle lifecycle() const;
  // Those that cost only their request.
  uint64_t crashes() const;
  bool has_keys_on_disk() const;
  // When it next has something to do, given no more deliveries. Empty if never.
  std::optional<VirtualTime> next_activity() const;

  // Bytes of delivered inputs that the guest has not taken, of those due before this time.
  size_t backlog(VirtualTime before = VirtualTime::max()) const;
  // Of those, the requests that it has passed over on its way to a call's result, or that
  // found it halted.
  size_t bytes_set_aside() const;
  // Whether as many results wait for the program as may: see WaitingResults.
  bool has_most_waiting_results() const;
  // When the first untaken input was delivered, or the last skip ended. Empty if there is none.
  std::optional<VirtualTime> oldest_waiting() const;

  // The outputs that a new gateway must still hear of: how the last upgrade ended, calls whose
  // results have not been delivered, the end of the log, and the halt.
  std::vector<Output> open_outputs() const;

  // The hash covers the whole state, and every delivery, instruction count and output so far. The
  // delta is what changed since the last snapshot or restore. Only at a reached horizon.
  struct Snapshot {
    Digest hash;
    Delta delta;
  };
  Snapshot snapshot();

  // The same in parts, between which the replica may run. They give the state as it was at the
  // beginning. Without `copying` there is only the hash, and the changes are left for a later
  // delta. Returns how many bytes of pages a delta would have, at most.
  size_t begin_checkpoint(bool copying);
  // Reads some pages, and appends what there is of the delta. The last part gives the hash, and
  // only then may another checkpoint or snapshot begin.
  std::optional<Digest> continue_checkpoint(size_t most_pages, std::vector<Delta>& pieces);
  // Of the last checkpoint that copied and has ended, or of the state that it was restored from.
  PageSum page_sum() const;
  // Of the last checkpoint, right after it has ended. No delta has these. Null stands for none.
  cold::SharedVersion cold_version() const;
  // A cold page could not be read or written. The replica is then of no further use, and all that
  // it has given since this was last null is void.
  const Error* cold_fault() const;
  // Gives these pages of its last snapshot as they are now. If they `are_lost` there, it puts them
  // in its next delta too.
  Delta read_pages(std::span<const PageId> pages, bool are_lost);

  // False while it lacks a module, or is in the middle of an upgrade or of recovering from a crash.
  bool is_settled() const;
  // For a backup, of a replica that is settled. Empty if that would be too large.
  // `consuming` frees the replica's memory as the export grows, and leaves it of no further use.
  // An open call that was made before `keeps_calls_from` ends as unknown after any restore.
  std::optional<Bytes> export_state(bool consuming = false,
                                    VirtualTime keeps_calls_from = VirtualTime::min());
  // These two are for an archiver, and leave the replica of no further use. The first runs to the
  // end of an upgrade or of undoing a crash, and is false if that never comes. The second is as
  // export_state(), but of any size, and with an old program that drains and the way back from a
  // crash.
  bool prepare_handover();
  Bytes export_for_successor(VirtualTime keeps_calls_from, ColdExport cold);
  // What a successor's spec must list, for an old program that drains.
  std::vector<RetiredModule> modules_to_hand_over() const;
  // A backup has no way back to before the request that the guest took last. This runs on for a
  // while, to see whether that request crashes it. The replica is of no further use.
  bool is_about_to_crash();

  // All that its clock has counted.
  uint64_t instructions() const;
  // It differs between replicas.
  bool runs_machine_code() const;
  // For a profile, after each run(): the functions that were running at its end, innermost first.
  // Empty if the host was at work for the guest.
  std::vector<uint32_t> take_sample(size_t most_calls);
  std::string name_of(uint32_t function) const;

  // Rereads the next `fraction` of the pages that have not been written since the last checkpoint.
  // While it is idle, it also rereads the rest of its state once in each round.
  // False if one has changed all the same. Of the keys' fingerprints it reads a sixteenth as much.
  bool scrub(double fraction);
  // Of all its pages, in bytes.
  size_t memory_size() const;

  // Fault injection: flips one bit, chosen by `entropy`, of the guest's memory behind its back.
  void corrupt(uint64_t entropy);

 private:
  friend class Restorer;
  struct Parts;

  static Result<std::unique_ptr<Replica>> open(std::unique_ptr<Parts> parts,
                                               std::shared_ptr<const Program> program,
                                               const GuestSpec& spec, ByteView core);
  explicit Replica(std::unique_ptr<Parts> parts);

  void survey();
  // For a change that no checkpoint need follow.
  void change_idly(const std::function<void()>& change);
  bool is_core_unchanged() const;

  std::unique_ptr<Parts> parts_;
  Prefetcher prefetcher_;
  bool is_woken_ = false;  // It has been given a batch, and has not run since.
};

// Builds a replica from deltas that may come from a damaged disk. It needs the program only at
// the end, so that can be loaded meanwhile.
class Restorer {
 public:
  explicit Restorer(const GuestSpec& spec);
  Restorer(Restorer&&) noexcept;
  Restorer& operator=(Restorer&&) noexcept;
  ~Restorer();

  Result<> apply(const Delta& delta);
  // In place of finish(), for one who only keeps the snapshot. A hash that can be forged never
  // does.
  bool has_hash(const Digest& expected);
  // Of the cold pages that go with the state, once that is known to have its hash.
  cold::PageHash cold_root() const;
  // Fails unless the state hashes to `expected`. `cold` has those pages.
  Result<std::unique_ptr<Replica>> finish(std::shared_ptr<const Program> program,
                                          const Digest& expected,
                                          cold::SharedVersion cold = nullptr);
  // That is why it failed, and not, say, for a lack of memory.
  bool had_another_hash() const { return had_another_hash_; }

 private:
  bool had_another_hash_ = false;
  GuestSpec spec_;
  Result<std::unique_ptr<Replica::Parts>> parts_;
  Bytes core_;
};

}  // namespace tercet::replica
