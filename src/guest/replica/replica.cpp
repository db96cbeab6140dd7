#include "guest/replica/replica.h"

#include "common/base/codec.h"
#include "common/model/caller_identity.h"
#include "common/spec/replica_memory.h"
#include "guest/cold/memory_file.h"
#include "guest/replica/engine.h"
#include "guest/replica/state_export.h"

namespace tercet::replica {

class Program {
 public:
  guest::Executable executable;
};

struct Replica::Parts {
  static Result<std::unique_ptr<Parts>> reserve(const GuestSpec& spec);

  GuestSpec spec;  // As it was given.
  Executables executables;
  Memories memories;
  std::unique_ptr<Engine> engine;  // Null until it has its modules. `core` waits for that.
  // Of a checkpoint that has begun.
  Bytes core;
  bool copying = false;
  PageSum sum = 0;
  bool is_imported = false;
  // Of the core at the last checkpoint or restore, until the guest does something. One that does
  // has another checkpoint soon, at which the seats compare their cores.
  std::optional<Digest> idle_core;
  Digest idle_inputs;   // Of Engine::save_waiting_inputs(), as of then.
  double scrubbed = 0;  // Rounds, since that was compared.

  // Null while it has used none.
  cold::ColdPages* cold() const {
    return memories.files->has_cold_pages() ? &memories.files->cold() : nullptr;
  }
  // So the state's hash covers the cold pages.
  void append_cold_root(Bytes& saved) const {
    if (cold() && !cold()->version()->root.hash.is_zero())
      encode_to(saved, cold()->version()->root.hash);
  }

  // For `idle_core`. It leaves out the inputs and open calls, which can be tens of megabytes: a
  // frozen guest needs this digest several times for each entry.
  Digest digest_of_core() const {
    return memories.hasher.bytes(engine->save(/*with_inputs=*/false));
  }
  // `saved` is the core, if that has just been saved.
  void begin_idling(ByteView saved = {}) {
    const Bytes inputs = engine->save_waiting_inputs();
    idle_inputs = memories.hasher.bytes(inputs);
    const bool is_the_same = !saved.empty() && inputs.empty() && engine->kept().empty();
    idle_core = is_the_same ? memories.hasher.bytes(saved) : digest_of_core();
  }
};

namespace {

constexpr uint32_t kMaxKeyLimit = 4'000'000;
constexpr Duration kMaxKeyLifetime = 24h * 3650;
constexpr size_t kMaxEnvironment = 64 << 10;
constexpr int64_t kTrialInstructions = 100'000;

Result<> check_range(std::string_view name, uint64_t value, uint64_t most) {
  if (value >= 1 && value <= most) return {};
  return fail("{} is {}, but must be from 1 to {}", name, value, most);
}

Result<> check_limits(const GuestSpec& spec) {
  TERCET_TRY(check_range("mips", spec.mips, guest::Clock::kMaxMips));
  TERCET_TRY(check_range("memory-mib", spec.memory_mib, Memories::kMaxGuestMebibytes));
  TERCET_TRY(check_range("data-mib", spec.data_mib, kMaxDataMib));
  if (!spec.data_path.starts_with('/') || spec.data_path.size() > files::kMaxName) {
    return fail("data-path must begin with /, and be {} bytes at most", files::kMaxName);
  }
  TERCET_TRY(check_range("key-limit", spec.key_limit, kMaxKeyLimit));
  TERCET_TRY(check_range("key-history", spec.key_history, kMaxKeyHistory));
  if (spec.key_lifetime <= 0ns || spec.key_lifetime > kMaxKeyLifetime) {
    return fail("key-lifetime must be above zero, and ten years at most");
  }
  TERCET_TRY(check_key_headers(spec));
  size_t environment = 0;
  for (const std::string& variable : spec.env) environment += variable.size() + 1;
  if (environment > kMaxEnvironment) {
    return fail("the environment is {} bytes, but may be {} at most", environment, kMaxEnvironment);
  }
  return {};
}

Result<> check_memory(const wasm::Module& module, const GuestSpec& spec) {
  const uint64_t needed = module.memory() ? module.memory()->initial * wasm::kWasmPageSize : 0;
  if (needed > uint64_t{spec.memory_mib} << 20) {
    return fail(
        "the module starts with {} KiB of memory, over its limit of {} MiB: raise --memory-mib",
        needed >> 10, spec.memory_mib);
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<const Program>> load_program(ByteView wasm) {
  auto executable = guest::Executable::load(wasm);
  TERCET_TRY(executable);
  return std::make_shared<const Program>(Program{std::move(*executable)});
}

const wasm::Module& module_of(const Program& program) { return program.executable.module; }

size_t size_in_memory(const Program& program) { return program.executable.module.size_in_memory(); }

bool accepts_connections(const Program& program) {
  return std::ranges::count(program.executable.module.imports(), "sock_accept",
                            &wasm::Import::name) > 0;
}

Format least_format_for(const Program& program) { return program.executable.least_format; }

Result<> check_fits(const Program& program, const GuestSpec& spec, ByteView origin) {
  const std::shared_ptr<const Program> borrowed(std::shared_ptr<void>(), &program);
  const auto replica = Replica::start(borrowed, spec, origin, cold::make_version_in_memory());
  TERCET_TRY(replica);
  std::vector<Output> ignored;
  const VirtualTime horizon(Duration(1us) * kTrialInstructions / spec.mips);
  while (!(*replica)->run(horizon, UINT64_MAX, ignored)) continue;

  // Piece by piece, since a restored state may take gigabytes.
  constexpr size_t kPagesAtOnce = 256;
  Restorer restorer(spec);
  (*replica)->begin_checkpoint(/*copying=*/true);
  std::optional<Digest> hash;
  while (!hash) {
    std::vector<Delta> pieces;
    hash = (*replica)->continue_checkpoint(kPagesAtOnce, pieces);
    for (const Delta& piece : pieces) TERCET_TRY(restorer.apply(piece));
  }
  TERCET_TRY(restorer.finish(borrowed, *hash, (*replica)->cold_version()));
  return {};
}

GuestSpec largest_spec() {
  return {.memory_mib = Memories::kMaxGuestMebibytes,
          .data_mib = kMaxDataMib,
          .key_limit = kMaxKeyLimit,
          .key_history = kMaxKeyHistory};
}

Result<> check_runs(ByteView core) {
  Decoder decoder(core);
  const auto state = decoder.take<EngineState>();
  return decoder.ok() ? Engine::check_runs(state) : Result<>();
}

size_t address_space_for(const GuestSpec& spec, bool is_restored) {
  const ReplicaMemory memory = is_restored ? ReplicaMemory::at_most(spec) : ReplicaMemory(spec);
  return std::bit_ceil(size_t{spec.memory_mib} << 20) + memory.undo() + KeyTable::memory_for(spec) +
         KeyHistory::memory_for(spec) + memory.key_index +
         files::Volume::memory_for(spec.data_mib) + memory.exported_cold_pages();
}

Result<std::unique_ptr<Replica::Parts>> Replica::Parts::reserve(const GuestSpec& spec) {
  TERCET_TRY(check_limits(spec));
  auto memories = Memories::reserve(spec);
  TERCET_TRY(memories);
  return std::make_unique<Parts>(Parts{.spec = spec, .memories = std::move(*memories)});
}

Result<std::unique_ptr<Replica>> Replica::start(std::shared_ptr<const Program> program,
                                                const GuestSpec& spec, ByteView origin,
                                                cold::SharedVersion cold) {
  if (origin.empty() && !spec.origin.empty())
    return fail("the state that it was restored from is missing");
  const GuestSpec first = Supervisor::spec_in({}, spec);
  auto parts = Parts::reserve(spec);
  TERCET_TRY(parts);
  if (cold_root_of_export(origin) != cold::root_of(cold).hash)
    return fail("the state that it was restored from lacks its pages on disk");
  (*parts)->memories.files->own_cold_pages(std::move(cold));
  if (origin.empty()) return open(std::move(*parts), std::move(program), spec, {});

  Memories& memories = (*parts)->memories;
  TERCET_TRY(memories.prepare_process(first));
  TERCET_TRY(memories.make_room_for_keys(first));
  (*parts)->is_imported = true;
  return read_export(origin, first, memories)
      .and_then([&](const Bytes& core) {
        return open(std::move(*parts), std::move(program), spec, core);
      })
      .map_error([](const Error& error) {
        return Error{"the backup's state is refused: " + error.message};
      });
}

Result<std::unique_ptr<Replica>> Replica::open(std::unique_ptr<Parts> parts,
                                               std::shared_ptr<const Program> program,
                                               const GuestSpec& spec, ByteView core) {
  TERCET_TRY(check_memory(program->executable.module, spec));
  parts->core = core;
  std::unique_ptr<Replica> replica(new Replica(std::move(parts)));
  TERCET_TRY(replica->provide(spec.module, program));
  return replica;
}

Replica::Replica(std::unique_ptr<Parts> parts) : parts_(std::move(parts)), prefetcher_(nullptr) {}

std::optional<std::string> Replica::missing_module() const {
  const Parts& parts = *parts_;
  if (!parts.engine) return Engine::missing_module(parts.executables, parts.spec, parts.core);
  return Supervisor::missing_module(parts.engine->supervisor().plain(), spec(), parts.executables);
}

Result<> Replica::provide(const std::string& module,
                          const std::shared_ptr<const Program>& program) {
  Parts& parts = *parts_;
  parts.executables.try_emplace(module, program, &program->executable);
  prefetcher_ = Prefetcher(program.get());
  if (parts.engine || missing_module()) return {};
  if (cold_fault()) return tl::unexpected(*cold_fault());
  auto engine = Engine::open(parts.executables, parts.spec, parts.memories, parts.core);
  TERCET_TRY(engine);
  if (parts.is_imported) TERCET_TRY((*engine)->finish_import());
  if (parts.is_imported && !is_from_an_archiver(parts.spec))
    TERCET_TRY((*engine)->supervisor().process().check_quota());
  parts.engine = std::move(*engine);
  parts.core = {};
  parts.begin_idling();
  return {};
}

void Replica::upgrade(Upgrade order, VirtualTime time) {
  const Result<> fits = check_limits(revised(spec(), order.to));
  parts_->idle_core.reset();
  parts_->engine->upgrade(std::move(order), time, fits);
}

const GuestSpec& Replica::spec() const { return parts_->engine->supervisor().spec(); }

ClockSetting Replica::clocks() const { return parts_->engine->keys().state().clocks.value(); }

bool Replica::is_upgrading() const {
  return parts_->engine->supervisor().plain().order.has_value();
}

Replica::~Replica() = default;

void Replica::deliver(Index batch, VirtualTime time, SharedBytes inputs) {
  const bool wakes = !std::exchange(is_woken_, true);
  if (wakes) prefetcher_.prefetch_for_intake(inputs.view());
  parts_->idle_core.reset();
  parts_->engine->deliver(batch, time, std::move(inputs));
  if (!wakes) return;
  // The first key's lines arrive meanwhile.
  prefetcher_.prefetch_for_guest();
  if (prefetcher_.is_survey_due()) survey();
}

void Replica::park(Index batch, VirtualTime now, SharedBytes inputs) {
  parts_->idle_core.reset();
  parts_->engine->park(batch, now, std::move(inputs));
}

bool Replica::has_parked() const { return parts_->engine->has_parked(); }

size_t Replica::recall(VirtualTime time) {
  parts_->idle_core.reset();
  return parts_->engine->recall(time);
}

void Replica::survey() {
  if (!prefetcher_.is_survey_complete()) return parts_->engine->watch();
  memory::GuestLines lines;
  lines.intake.add_object(*parts_);
  parts_->engine->add_to(lines);
  prefetcher_.adopt(std::move(lines));
}

bool Replica::run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs) {
  is_woken_ = false;
  if (parts_->idle_core && parts_->engine->next_step() < horizon) parts_->idle_core.reset();
  const bool has_arrived = parts_->engine->run(horizon, budget, outputs);
  if (parts_->cold()) parts_->cold()->trim();
  return has_arrived;
}

void Replica::skip_to(VirtualTime time) {
  change_idly([&] { parts_->engine->skip_to(time); });
}

void Replica::hold(const HeldSpan& span) {
  change_idly([&] { parts_->engine->hold(span); });
}

bool Replica::is_core_unchanged() const { return parts_->idle_core == parts_->digest_of_core(); }

// A core that has gone wrong keeps the old digest, and so is still found.
void Replica::change_idly(const std::function<void()>& change) {
  const bool was_sound = parts_->idle_core && is_core_unchanged();
  change();
  if (was_sound) parts_->idle_core = parts_->digest_of_core();
}

Lifecycle Replica::lifecycle() const { return parts_->engine->lifecycle(); }

bool Replica::has_keys_on_disk() const {
  return parts_->engine && parts_->engine->keys().is_on_disk();
}

uint64_t Replica::crashes() const { return parts_->engine->crashes(); }

void Replica::raise_format(Format format) {
  change_idly([&] { parts_->engine->raise_format(format); });
}

void Replica::reseed(const Digest& entropy) {
  change_idly([&] { parts_->engine->reseed(entropy); });
}

void Replica::set_clocks(const ClockSetting& clocks, VirtualTime at) {
  change_idly([&] { parts_->engine->set_clocks(clocks, at); });
}

std::optional<VirtualTime> Replica::next_activity() const {
  const VirtualTime next = parts_->engine->next_step();
  return next == kNever ? std::nullopt : std::optional(next);
}

size_t Replica::backlog(VirtualTime before) const {
  return parts_->engine->inbox().bytes_before(before) + parts_->engine->kept().bytes();
}

size_t Replica::bytes_set_aside() const {
  return parts_->engine->inbox().aside_bytes() + parts_->engine->kept().bytes();
}

bool Replica::has_most_waiting_results() const {
  return parts_->engine->waiting_results().is_full();
}

std::optional<VirtualTime> Replica::oldest_waiting() const {
  return parts_->engine->oldest_neglected();
}

std::vector<Output> Replica::open_outputs() const { return parts_->engine->open_outputs(); }

Replica::Snapshot Replica::snapshot() {
  Delta delta{.core = parts_->engine->save()};
  parts_->begin_idling(delta.core);
  if (parts_->cold()) parts_->cold()->commit();
  parts_->append_cold_root(delta.core);
  for (memory::PagedMemory* memory : parts_->memories.all()) memory->commit(delta);
  return {parts_->memories.hash(delta.core), std::move(delta)};
}

size_t Replica::begin_checkpoint(bool copying) {
  parts_->core = parts_->engine->save();
  parts_->begin_idling(parts_->core);
  parts_->copying = copying;
  if (parts_->cold()) parts_->cold()->freeze();
  size_t pages = 0;
  for (memory::PagedMemory* memory : parts_->memories.all()) pages += memory->freeze(copying);
  return pages * kPageSize;
}

std::optional<Digest> Replica::continue_checkpoint(size_t most_pages, std::vector<Delta>& pieces) {
  const Memories& memories = parts_->memories;
  bool thawed = true;
  for (memory::PagedMemory* memory : memories.all()) {
    thawed = thawed && memory->thaw(most_pages);
    memory->take_copies(pieces);
  }
  // Each takes four times as long, since it is also encrypted and written.
  size_t cold_pages = (most_pages + 3) / 4;
  if (!thawed || (parts_->cold() && !parts_->cold()->thaw(cold_pages))) return std::nullopt;

  Bytes core = std::exchange(parts_->core, {});
  parts_->append_cold_root(core);
  if (parts_->copying) parts_->sum = memories.sum(core);
  const Digest hash = memories.hash(core);
  if (parts_->copying) pieces.push_back({.core = std::move(core)});
  return hash;
}

PageSum Replica::page_sum() const { return parts_->sum; }

cold::SharedVersion Replica::cold_version() const {
  return parts_->cold() ? parts_->cold()->version() : nullptr;
}

const Error* Replica::cold_fault() const {
  return parts_->cold() && parts_->cold()->fault() ? &*parts_->cold()->fault() : nullptr;
}

Delta Replica::read_pages(std::span<const PageId> pages, bool are_lost) {
  Delta present;
  for (const PageId page : pages) {
    for (memory::PagedMemory* memory : parts_->memories.all()) {
      if (memory->owns(page)) memory->read_page(page, are_lost, present);
    }
  }
  return present;
}

bool Replica::is_settled() const {
  return parts_->engine && !parts_->engine->supervisor().is_busy();
}

std::optional<Bytes> Replica::export_state(bool consuming, VirtualTime keeps_calls_from) {
  TERCET_CHECK(is_settled());
  return write_export(*parts_->engine, parts_->memories, {.consuming = consuming},
                      parts_->engine->export_core(keeps_calls_from));
}

bool Replica::prepare_handover() { return parts_->engine->prepare_handover(); }

Bytes Replica::export_for_successor(VirtualTime keeps_calls_from, ColdExport cold) {
  const ExportOptions options{
      .consuming = true, .names_cold_root = cold == ColdExport::kRoot, .is_bounded = false};
  return write_export(*parts_->engine, parts_->memories, options,
                      parts_->engine->export_core_for_successor(keeps_calls_from))
      .value();
}

std::vector<RetiredModule> Replica::modules_to_hand_over() const {
  const std::optional<Draining>& old = parts_->engine->supervisor().draining();
  if (!old) return {};
  return {{old->revision.module, Supervisor::Handover::kUpgrade}};
}

bool Replica::is_about_to_crash() {
  parts_->idle_core.reset();
  return parts_->engine->is_about_to_crash();
}

uint64_t Replica::instructions() const { return parts_->engine->instructions(); }

bool Replica::runs_machine_code() const {
  return parts_->engine->supervisor().process().executable().module.native_code() != nullptr;
}

std::vector<uint32_t> Replica::take_sample(size_t most_calls) {
  return parts_->engine->supervisor().process().take_sample(most_calls);
}

std::string Replica::name_of(uint32_t function) const {
  return parts_->engine->supervisor().process().name_of(function);
}

size_t Replica::memory_size() const {
  size_t size = parts_->cold() ? parts_->cold()->size_in_memory() : 0;
  for (const memory::PagedMemory* memory : parts_->memories.all()) size += memory->size();
  return size;
}

bool Replica::scrub(double fraction) {
  // At the others' pace, rereading a full history would cost more than all else that it does.
  constexpr double kPaceOfHistory = 1.0 / 16;
  if (parts_->engine && !parts_->engine->scrub_kept_requests(fraction)) return false;
  if (parts_->cold() && !parts_->cold()->scrub(fraction)) return false;
  parts_->scrubbed += fraction;
  if (parts_->idle_core && parts_->scrubbed >= 1) {
    parts_->scrubbed = 0;
    const Digest inputs = parts_->memories.hasher.bytes(parts_->engine->save_waiting_inputs());
    if (!is_core_unchanged() || inputs != parts_->idle_inputs) return false;
  }
  const Memories& memories = parts_->memories;
  return std::ranges::all_of(memories.all(), [&](memory::PagedMemory* memory) {
    return memory->scrub(memory == memories.key_history.get() ? fraction * kPaceOfHistory
                                                              : fraction);
  });
}

bool Replica::handles_large_body(VirtualTime now) const {
  return parts_->engine->handles_large_body(now);
}

void Replica::corrupt(uint64_t entropy) { parts_->memories.guest->corrupt(entropy); }

Restorer::Restorer(const GuestSpec& spec) : spec_(spec), parts_(Replica::Parts::reserve(spec)) {}
Restorer::Restorer(Restorer&&) noexcept = default;
Restorer& Restorer::operator=(Restorer&&) noexcept = default;
Restorer::~Restorer() = default;

Result<> Restorer::apply(const Delta& delta) {
  TERCET_TRY(parts_);
  if (!delta.core.empty()) core_ = delta.core;
  return (*parts_)->memories.apply(delta);
}

bool Restorer::has_hash(const Digest& expected) {
  return parts_ && !core_.empty() && (*parts_)->memories.hash(core_) == expected;
}

cold::PageHash Restorer::cold_root() const {
  Decoder decoder(core_);
  decoder.take<EngineState>();
  return decoder.at_end() ? cold::PageHash{} : decoder.take<cold::PageHash>();
}

Result<std::unique_ptr<Replica>> Restorer::finish(std::shared_ptr<const Program> program,
                                                  const Digest& expected,
                                                  cold::SharedVersion cold) {
  auto parts = std::exchange(parts_, fail("the replica has been restored already"));
  TERCET_TRY(parts);
  // The hash comes first, so that nothing below need doubt what it decodes.
  const Memories& memories = (*parts)->memories;
  (*parts)->sum = memories.sum(core_);
  if (core_.empty() || memories.hash(core_) != expected) {
    had_another_hash_ = true;
    return fail("the snapshot does not have the agreed hash");
  }
  if (const cold::PageHash root = cold::root_of(cold).hash; !root.is_zero()) {
    if (root != cold_root()) return fail("the snapshot has other pages on disk than it names");
    core_.resize(core_.size() - encode(root).size());
  }
  memories.files->own_cold_pages(std::move(cold));
  return Replica::open(std::move(*parts), std::move(program), spec_, core_);
}

}  // namespace tercet::replica
