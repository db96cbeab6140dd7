// All that a host does for one guest. It joins the guest's seat to the log, to its replica on the
// worker threads, and to its snapshot on disk.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "host/core/executor.h"
#include "host/core/group_log.h"
#include "host/core/transfer.h"
#include "host/core/uplink.h"
#include "host/core/vault.h"
#include "host/core/work_reporter.h"
#include "protocol/follower/seat.h"

namespace tercet::host {

// What a host's residents share.
struct Premises {
  Loop& loop;
  Network& network;
  GroupLog& log;
  Programs& programs;
  // Asks for a call of Resident::attend() soon.
  Task stir;
  std::function<void(const Error&)> on_disk_failure;
  std::function<void(const std::string&)> warn;
};

class Resident final : private protocol::Seat::Effects {
 public:
  Resident(const Premises& premises, const GuestSpec& spec, Epoch epoch, protocol::SeatLog log,
           std::shared_ptr<Vault> vault);

  protocol::Seat& seat() { return seat_; }
  Vault& vault() { return *vault_; }

  void receive(Uplink& from, protocol::Session session, protocol::ToSeat message,
               const protocol::Seat::Arrival& arrival);
  void on_uplink_closed(const Uplink& uplink);

  // Reports and runs whatever is due. Returns when it is next to be called, at the latest.
  std::optional<RealTime> attend(RealTime now);
  // Has the memory of a replica that nothing else wakes looked at too.
  void patrol(RealTime now);
  // The snapshot on disk proved to be damaged.
  void lose_snapshot(const Error& error);
  bool corrupt(uint64_t entropy);

 private:
  void send(protocol::Session session, const protocol::ToGateway& message) override;
  protocol::Ticket write(const protocol::LogRecord& record) override;
  void discard_replica() override;
  void restore_replica() override;
  void install_snapshot(const protocol::Rebuild& order) override;
  void store(const Checkpoint& checkpoint) override;
  void repeat_standing_outputs() override { order_.repeat_standing_outputs = true; }

  protocol::Work measure_work();
  void when_loaded(Task task);
  void download(const protocol::Rebuild& order);
  void adopt(std::unique_ptr<replica::Replica> replica);
  bool outruns_its_disk() const;
  void start_slice(RealTime now);
  void on_slice(Executor::Slice slice);
  void schedule_scrub(RealTime now, Duration at_least_every);

  const Premises& premises_;
  const GuestSpec spec_;
  const std::shared_ptr<Vault> vault_;
  Uplink* uplink_ = nullptr;  // Where the session is.
  SharedProgram program_;

  bool installing_ = false;
  std::unique_ptr<Download> download_;

  std::shared_ptr<Executor> executor_;
  Executor::Order order_;  // For the next slice.
  bool running_ = false;
  bool unfinished_ = false;
  RealTime scrubbed_at_;
  std::deque<std::pair<Index, Delta>> deltas_;  // Of checkpoints that are not yet agreed.
  std::deque<size_t> storing_;  // The sizes of those that are on their way to the disk.

  protocol::Work loading_;  // The furthest that its module was seen to have come.
  uint64_t downloaded_ = 0;
  const std::unique_ptr<CpuMeter> replay_cpu_ = premises_.loop.make_cpu_meter();
  WorkReporter work_reporter_{[this] { return measure_work(); }};

  Lifetime lifetime_;
  Lifetime replica_lifetime_;
  protocol::Seat seat_;  // Last, since its constructor has effects.
};

}  // namespace tercet::host
