// Looks at the disks themselves: is what was acknowledged really durable on two of them?
//
// It also keeps the faults inside the model. Of one guest's disks, only one at a time may lose
// synced data, and it counts as damaged until its replica has caught up.
#pragma once

#include <map>
#include <set>

#include "sim/census.h"
#include "sim/clients.h"
#include "sim/decrypting_reader.h"

namespace tercet::sim {

class Custody {
 public:
  Custody(World& world, const Narration& narration, Fleet& fleet, Census& census, Clients& clients);

  bool may_damage(const Machine& host) const;
  bool has_damaged(const Machine& host) const { return ever_damaged_.contains(host.name); }
  // Rot takes its toll only when the disk is next read.
  enum class Toll { kAtOnce, kAtNextStart };
  // Its current process, if any, proves nothing: only a later one reads the disk again.
  void note_damage(const Machine& host, Toll toll = Toll::kAtOnce);
  // A zone whose hosts are all forgotten is no longer one of the cluster's.
  void note_forgotten(const Machine& host) { ever_forgotten_.insert(host.name); }

  // Until forget_rot(), what this disk holds durably now is taken to be there, although its
  // snapshots are about to rot unseen. What it is yet to be given must be on it as ever.
  void expect_rot(const Machine& host);
  void forget_rot() { before_rot_.clear(); }

  void observe(const Machine& machine, GuestId guest, const trace::Event& event);

  HostId liar;  // Its word is not checked, and counts as it does for the gateway.

 private:
  struct Damage {
    Instant when;
    uint64_t life = 0;
    bool rotten = false;
    std::optional<Index> first_new_batch;  // That a later process has logged.
    bool has_offered = false;              // Only a seat that has caught up does.
    std::optional<Instant> mended;
  };
  using Seat = std::pair<GuestId, std::string>;

  bool damaged(GuestId guest, const HostId& host) const;
  bool holds(GuestId guest, const HostId& host, const Errand& errand) const;
  void check_saved(GuestId guest, const Errand& errand);
  bool has_three_zones() const;
  void check_swap(const cluster::GuestRecord& record);

  const Scheduler& scheduler_;
  const Narration& narration_;
  Fleet& fleet_;
  const Census& census_;
  Clients& clients_;
  mutable DecryptingReader disks_;
  std::map<Seat, Damage> damages_;
  std::set<std::string> ever_damaged_;
  std::set<std::string> ever_forgotten_;
  std::set<std::pair<std::string, uint64_t>> before_rot_;  // Hosts, and requests' tokens.
  std::map<std::pair<GuestId, trace::EntryId>, Instant> sealed_;
};

}  // namespace tercet::sim
