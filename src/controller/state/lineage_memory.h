// What a controller remembers on its own disk: the latest lineage that etcd has shown it of each
// guest. See common/model/replica_config.h.
//
// Two seats that were replaced while they were down hold a whole, stale ledger. Under an old copy
// of etcd they are the seats again, and only the later seats could say otherwise. If those are
// switched off, the copy and the former seats are just as they were when the copy was made. So
// somebody else must remember.
//
// The leader suspends a guest of which any controller remembers more than etcd does: see
// KeptReplicas. Nothing waits for the disk, and a controller works on without it.
//
// It also remembers which guest had each name last. The disks may keep two of one name, and a
// rebuild must not serve the one that was abandoned.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/membership/mirror.h"
#include "controller/state/memory_file.h"

namespace tercet::controller {

class LineageMemory {
 public:
  struct Bearer {
    GuestId guest;
    WallTime born;

    bool operator==(const Bearer&) const = default;
  };

  // Blocks, to read `disk`. That may be null.
  LineageMemory(const cluster::Context& context, const cluster::Mirror& mirror, std::string id,
                std::shared_ptr<Disk> disk);

  // The record under this key of keys::kGuests has changed.
  void note(const std::string& key) { unread_.insert(key); }
  // With this controller's own record under keys::kRemembered, which is written again if damaged.
  void check_published(const Store::Item& item) {
    is_published_ &= !context_.read<cluster::KeptRecord>(item).is_damaged();
  }
  void tick();

  const std::string& controller() const { return id_; }
  const std::map<GuestId, Lineage>& lineages() const { return lineages_; }
  // The guest that etcd last listed under that name, unless it was seen to be stopped.
  std::optional<Bearer> bearer_of(const std::string& name) const;

 private:
  void read(const std::string& key);
  void forget_the_oldest_unlisted();
  void save();
  void publish();

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  const std::string id_;
  MemoryFile file_;
  std::map<GuestId, Lineage> lineages_;
  std::map<std::string, Bearer> bearers_;  // By name. Each is among `lineages_`.
  std::set<std::string> unread_;
  std::map<std::string, GuestId> listed_;  // By key.
  std::set<GuestId> ahead_;                // Those that etcd lists with an older lineage.
  bool is_published_ = false;
  RealTime publish_at_;
};

}  // namespace tercet::controller
