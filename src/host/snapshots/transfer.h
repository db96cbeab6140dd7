// A snapshot's way from one host's disk to another's. It never touches the supplier's replica, so
// the supplier's timing is not disturbed.
//
// After the receiver's HostHello, the supplier sends a header, then the parts of each piece, then
// an empty message. The receiver acknowledges each part that it has dealt with: by an empty
// message, or by one byte while the transfer is urgent. Each end keeps to its own machine's budget,
// the supplier by delaying parts and the receiver by delaying acknowledgements.
//
// If the state names cold pages, the receiver then fetches those that it lacks, on another link.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "common/runtime/lifetime.h"
#include "common/runtime/network.h"
#include "host/snapshots/snapshot_parts.h"
#include "host/snapshots/snapshot_store.h"
#include "host/snapshots/transfer_budget.h"
#include "protocol/core/messages.h"

namespace tercet::host {

constexpr size_t kPartsInFlight = 32;

struct TransferHeader {
  Checkpoint checkpoint;
  uint32_t core_size = 0;

  TERCET_FIELDS(checkpoint, core_size)
};

// Its pages, and the inputs that can wait in its core.
uint64_t room_for_snapshot(const GuestSpec& spec);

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

// Tries the suppliers in turn, and at most two at once. Any callback may destroy it.
//
// Nothing of a snapshot can be checked until all of it is here, so a liar could send false pages,
// or true ones slowly, for minutes. But an honest supplier may be slow too, and to start over with
// another would lose what it has sent. So a supplier is *doubted* when it has sent more than the
// snapshot should have, or is slow while the guest waits. The next is then asked as well, and the
// first to give a sound snapshot wins.
//
// So that a liar fills neither the disk nor the memory, and a round always ends, a supplier is
// given up when it has sent more than the guest's limits allow, or is very slow and not alone.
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

  struct Hints {
    std::optional<uint64_t> size;  // See protocol::SnapshotSize.
    // Snapshots that were installed since the replica last caught up. A liar could win every race
    // with a small state of its own, which only the gateway can refuse. So after each of these the
    // first supplier is left alone for twice as long.
    unsigned fruitless = 0;
    uint64_t cold_pages = 0;  // The most, in bytes, by later settings than the download's.
  };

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
           Handler handler, Leniency leniency = {0, 0}, Hints hints = {std::nullopt, 0, 0});
  ~Download();

  void set_urgent(bool is_urgent) { share_.set_urgent(is_urgent); }
  // Before it is destroyed unfinished, has what it has received freed off the loop.
  void abandon_import();

 private:
  class Attempt;

  bool has_an_attempt() const;
  void ask_another_if_due();
  void give_up(size_t track);
  void finish_one();
  void finish_when_loaded(size_t track);
  void finish(size_t track, SharedProgram program);
  void fetch_cold_pages(size_t track, const cold::PageHash& root);
  void on_error(size_t track, const SnapshotStore::ImportError& error);

  Loop& loop_;
  Network& network_;
  SnapshotStore& snapshots_;
  const AwaitProgram await_program_;
  const GuestSpec& spec_;
  const protocol::Rebuild order_;
  const Handler handler_;
  const Leniency leniency_;
  const uint64_t room_;
  const uint64_t room_for_cold_pages_;
  const uint64_t doubted_beyond_;
  const RealTime races_from_;
  bool was_too_large_ = false;
  bool was_too_slow_ = false;
  TransferBudget::Share share_;
  const std::unique_ptr<Timer> race_;

  size_t next_supplier_ = 0;
  std::array<std::unique_ptr<Attempt>, storage::SnapshotWriter::kTracks> attempts_;
  // One at a time, or the second would replace the snapshot under the first one's replica.
  std::optional<size_t> finishing_;
};

}  // namespace tercet::host
