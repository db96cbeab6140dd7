#include "host/core/resident.h"

#include <algorithm>
#include <numeric>

namespace tercet::host {
namespace {

// Every page that the guest has not written is reread this often, a little at a time.
constexpr Duration kScrubCycle = 4s;
constexpr Duration kScrubStep = 50ms;
constexpr Duration kIdleScrubStep = 500ms;
constexpr double kMaxScrubFraction = 0.25;

}  // namespace

Resident::Resident(const Premises& premises, const GuestSpec& spec, Epoch epoch,
                   protocol::SeatLog log, std::shared_ptr<Vault> vault)
    : premises_(premises),
      spec_(spec),
      vault_(std::move(vault)),
      seat_(spec, epoch, std::move(log), vault_->checkpoint(), *this) {}

// The gateway.

void Resident::receive(Uplink& from, protocol::Session session, protocol::ToSeat message,
                       const protocol::Seat::Arrival& arrival) {
  if (const auto lost = seat_.refusal(session, message)) return from.send(spec_.id, session, *lost);
  uplink_ = &from;
  seat_.receive(session, std::move(message), arrival);
}

void Resident::on_uplink_closed(const Uplink& uplink) {
  if (uplink_ != &uplink) return;
  uplink_ = nullptr;
  seat_.end_session();
}

void Resident::send(protocol::Session session, const protocol::ToGateway& message) {
  uplink_->send(spec_.id, session, message);
}

protocol::Ticket Resident::write(const protocol::LogRecord& record) {
  return premises_.log.write(spec_.id, record);
}

std::optional<RealTime> Resident::attend(RealTime now) {
  start_slice(now);
  std::optional<RealTime> due = seat_.next_report();
  for (; due && *due <= now; due = seat_.next_report()) seat_.report(now);
  const std::optional<RealTime> work_due = work_reporter_.poll(seat_, now);
  return due && work_due ? std::min(due, work_due) : due ? due : work_due;
}

protocol::Work Resident::measure_work() {
  const protocol::Work module = premises_.programs.work_on(spec_.module);
  loading_ = {std::max(loading_.bytes_fetched, module.bytes_fetched),
              std::max(loading_.cpu_time, module.cpu_time)};
  return {.bytes_fetched = loading_.bytes_fetched + downloaded_,
          .cpu_time = loading_.cpu_time + vault_->cpu_time() + replay_cpu_->used()};
}

// Running the replica.

// A guest can change its memory faster than a disk takes it. Its replica then waits, and is slow
// like any other, for otherwise its snapshots would fill the host's memory.
bool Resident::outruns_its_disk() const {
  return storing_.size() > 1 &&
         std::reduce(storing_.begin(), storing_.end()) > size_t{spec_.memory_mib} << 20;
}

void Resident::start_slice(RealTime now) {
  if (!executor_ || running_) return;
  if (!unfinished_ && !outruns_its_disk()) order_.passage = seat_.next_passage();
  if (!unfinished_ && !order_.passage && !order_.repeat_standing_outputs &&
      order_.scrub_fraction == 0 && !order_.corrupt_with) {
    return;
  }
  schedule_scrub(now, kScrubStep);
  running_ = true;
  // Metering costs system calls. Rereading memory is no progress.
  const bool replays = !seat_.admitted() && (unfinished_ || order_.passage);
  auto [work, done] = make_job(
      [executor = executor_, order = std::exchange(order_, {})]() mutable {
        return executor->run(std::move(order));
      },
      replica_lifetime_.guard([this](Executor::Slice slice) { on_slice(std::move(slice)); }));
  if (replays) return replay_cpu_->offload(Lane::kGuest, std::move(work), std::move(done));
  premises_.loop.offload(Lane::kGuest, std::move(work), std::move(done));
}

void Resident::on_slice(Executor::Slice slice) {
  running_ = false;
  unfinished_ = slice.unfinished;
  premises_.stir();
  if (slice.memory_corrupt) {
    premises_.warn(fmt::format("the memory of guest {} changed by itself", spec_.name));
    return seat_.on_memory_corrupt();
  }
  for (size_t i = 0; i < slice.deltas.size(); ++i) {
    deltas_.emplace_back(slice.outcome.hashes[i].index, std::move(slice.deltas[i]));
  }
  seat_.on_outcome(std::move(slice.outcome));
}

void Resident::schedule_scrub(RealTime now, Duration at_least_every) {
  if (now - scrubbed_at_ < at_least_every) return;
  const double owed = to_seconds(now - std::exchange(scrubbed_at_, now)) / to_seconds(kScrubCycle);
  order_.scrub_fraction = std::min(kMaxScrubFraction, order_.scrub_fraction + owed);
}

void Resident::patrol(RealTime now) { schedule_scrub(now, kIdleScrubStep); }

bool Resident::corrupt(uint64_t entropy) {
  if (executor_) order_.corrupt_with = entropy;
  return executor_ != nullptr;
}

// Making and unmaking it.

void Resident::discard_replica() {
  replica_lifetime_.renew();
  if (executor_ && !running_) {
    premises_.loop.offload(
        Lane::kBulk, [executor = executor_] { executor->dispose(); }, [] {});
  }
  executor_.reset();
  order_ = {};
  running_ = unfinished_ = false;
  deltas_.clear();
}

void Resident::when_loaded(Task task) {
  if (program_) return task();
  premises_.programs.get(spec_.module, lifetime_.guard([this, task](Result<SharedProgram> program) {
    if (!program) {
      return premises_.warn(
          fmt::format("cannot load guest {}: {}", spec_.name, program.error().message));
    }
    program_ = *program;
    task();
  }));
}

void Resident::restore_replica() {
  when_loaded(replica_lifetime_.guard([this] {
    vault_->restore(program_, spec_, replica_lifetime_.guard([this](Vault::Restored replica) {
      if (!replica) return lose_snapshot(replica.error());
      adopt(std::move(*replica));
    }));
  }));
}

void Resident::adopt(std::unique_ptr<replica::Replica> replica) {
  executor_ = std::make_shared<Executor>(std::move(replica));
  scrubbed_at_ = premises_.loop.now();
  seat_.on_replica_ready();
  premises_.stir();
}

// Its snapshot.

void Resident::store(const Checkpoint& checkpoint) {
  std::vector<Delta> deltas;
  size_t& size = storing_.emplace_back();
  for (; !deltas_.empty() && deltas_.front().first <= checkpoint.index; deltas_.pop_front()) {
    const Delta& delta = deltas.emplace_back(std::move(deltas_.front().second));
    size += delta.core.size() + delta.data.size();
  }
  vault_->store(checkpoint, std::move(deltas), lifetime_.guard([this, checkpoint](Result<> stored) {
    storing_.pop_front();
    if (!stored) return premises_.on_disk_failure(stored.error());
    seat_.on_stored(checkpoint);
    premises_.stir();
  }));
}

void Resident::lose_snapshot(const Error& error) {
  premises_.warn(fmt::format("lost the snapshot of guest {}: {}", spec_.name, error.message));
  seat_.on_snapshot_lost();
  premises_.stir();
}

void Resident::install_snapshot(const protocol::Rebuild& order) {
  if (installing_ || (order.suppliers.empty() && order.at_least > Checkpoint{}.index)) return;
  installing_ = true;
  if (!order.suppliers.empty()) return download(order);

  vault_->erase(lifetime_.guard([this](Result<> erased) {
    if (!erased) return premises_.on_disk_failure(erased.error());
    installing_ = false;
    seat_.on_installed(Checkpoint{});
    restore_replica();
    premises_.stir();
  }));
}

void Resident::download(const protocol::Rebuild& order) {
  const auto end = [this] {
    installing_ = false;
    download_.reset();
  };
  Download::Handler handler{.on_no_supplier = end, .on_disk_failure = premises_.on_disk_failure};
  handler.on_received = [this](size_t bytes) { downloaded_ += bytes; };
  handler.on_done = [this, end](const Checkpoint& checkpoint, auto replica) {
    end();
    seat_.on_installed(checkpoint);
    adopt(std::move(replica));
  };
  const auto await_program = [this](const std::function<void(SharedProgram)>& take) {
    when_loaded([this, take] { take(program_); });
  };
  when_loaded([] {});  // So that it loads meanwhile.
  download_ = std::make_unique<Download>(premises_.loop, premises_.network, *vault_, await_program,
                                         spec_, order, std::move(handler));
}

}  // namespace tercet::host
