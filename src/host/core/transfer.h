// A snapshot's way from one host's disk to another's. It never touches the supplier's replica, so
// the supplier's timing is not disturbed.
//
// After the receiver's HostHello, the supplier sends a header, then the parts of each piece, then
// an empty message. The receiver acknowledges each part that it has dealt with: by an empty
// message, or by one byte while the transfer is urgent. Each end keeps to its own machine's budget,
// the supplier by delaying parts and the receiver by delaying acknowledgements.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "common/runtime/lifetime.h"
#include "common/runtime/network.h"
#include "host/core/snapshot_parts.h"
#include "host/core/snapshot_store.h"
#include "host/core/transfer_budget.h"
#include "protocol/core/messages.h"

namespace tercet::host {

class Upload {
 public:
  // The snapshot proved to be damaged. It may destroy the upload.
  using OnUnreadable = std::function<void(const Error&)>;

  Upload(Loop& loop, Link& link, TransferBudget& budget, storage::SnapshotReader reader,
         uint64_t& bytes_sent, OnUnreadable on_unreadable);

  void on_acknowledgement(const SharedBytes& message);

 private:
  void read_next();

  Loop& loop_;
  Link& link_;
  std::shared_ptr<PartReader> reader_;
  uint64_t& bytes_sent_;
  OnUnreadable on_unreadable_;
  TransferBudget::Share share_;
  const std::unique_ptr<Timer> pace_;
  size_t in_flight_ = 0;
  bool reading_ = false;  // Or waiting for the budget. Stays set after the last part.
  Lifetime lifetime_;
};

// Tries each supplier in turn. Any callback may destroy it.
//
// Nothing of a snapshot can be checked until all of it is here, so a liar could send pages until
// the disk or the memory was full. A supplier is therefore given up when it has sent more than the
// guest's limits allow. It could also dole its pages out for ever, so one that is too slow is given
// up too, if there is another.
class Download {
 public:
  // A true snapshot may be larger, from an earlier revision's limits, and every supplier may be
  // slow. A Download that comes to nothing doubles, for the next, each limit at which it gave one
  // up.
  struct Leniency {
    unsigned of_size = 0;
    unsigned of_time = 0;
  };
  Leniency next_leniency() const;

  struct Handler {
    std::function<void(const Checkpoint&, std::unique_ptr<replica::Replica>)> on_done;
    std::function<void(size_t bytes)> on_received;  // This one may not.
    Task on_no_supplier;
    std::function<void(const Error&)> on_disk_failure;
  };

  // Calls back once the guest's module is loaded, which goes on while the snapshot comes.
  using AwaitProgram = std::function<void(std::function<void(SharedProgram)>)>;

  Download(Loop& loop, Network& network, TransferBudget& budget, SnapshotStore& snapshots,
           AwaitProgram await_program, const GuestSpec& spec, protocol::Rebuild order,
           Handler handler, Leniency leniency = {0, 0});

  void set_urgent(bool is_urgent) { share_.set_urgent(is_urgent); }
  // Before it is destroyed unfinished, has what it has received freed off the loop.
  void abandon_import();

 private:
  void try_next_supplier();
  void on_message(SharedBytes message);
  bool is_too_slow();
  void refuse_as_too_large();
  void on_part_imported(size_t size);
  void acknowledge_what_is_due();
  void finish(SharedProgram program);
  void on_error(const SnapshotStore::ImportError& error);
  void expect_message(Duration extra_patience = 0ns);

  Loop& loop_;
  Network& network_;
  SnapshotStore& snapshots_;
  const AwaitProgram await_program_;
  const GuestSpec& spec_;
  const protocol::Rebuild order_;
  const Handler handler_;
  const Leniency leniency_;
  const uint64_t room_;
  bool was_too_large_ = false;
  bool was_too_slow_ = false;
  const std::unique_ptr<Timer> patience_;
  TransferBudget::Share share_;
  const std::unique_ptr<Timer> pace_;

  size_t next_supplier_ = 0;
  std::unique_ptr<Link> link_;
  std::optional<Checkpoint> checkpoint_;
  std::shared_ptr<SnapshotStore::Import> import_;
  uint64_t received_ = 0;
  std::optional<RealTime> waiting_since_;
  Duration waited_{};  // For this supplier, beyond what its core may take.
  size_t parts_queued_ = 0;
  std::deque<RealTime> acknowledgements_due_;
  Lifetime attempt_;
};

}  // namespace tercet::host
