// What a controller or an archiver remembers on its own disk: the latest lineage that etcd has
// shown it of each guest. See common/model/replica_config.h.
//
// Two seats that were replaced while they were down hold a whole, stale ledger. Under an old copy
// of etcd they are the seats again, and only the later seats could say otherwise. If those are
// switched off, the copy and the former seats are just as they were when the copy was made. So
// somebody else must remember.
//
// The leader suspends a guest of which any of them remembers more than etcd does: see
// KeptReplicas.
//
// It also remembers which guest had each name last. The disks may keep two of one name, and a
// rebuild must not serve the one that was abandoned.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/membership/memory_file.h"
#include "cluster/membership/mirror.h"

namespace tercet::cluster {

class LineageMemory {
 public:
  struct Bearer {
    GuestId guest;
    WallTime born;

    bool operator==(const Bearer&) const = default;
  };

  struct Recollection {
    std::map<GuestId, Lineage> lineages;
    // By name, the guest that etcd last listed, unless it was seen to be stopped. Each is among
    // `lineages`.
    std::map<std::string, Bearer> bearers;

    std::optional<Bearer> bearer_of(const std::string& name) const;
    // Where the two differ, it keeps what is later.
    void add(const Recollection& other);
  };

  // What a node has told under keys::kRecalled, while guests may be missing from etcd.
  static Recollection recalled_in(const Store::Item& item);

  // Blocks, to read the disk.
  LineageMemory(const Context& context, const Mirror& mirror, std::string id, MemoryPlace place);

  // With each change that the mirror has taken.
  void follow(const Store::Item& item);
  void tick();

  const std::string& controller() const { return id_; }
  const Recollection& recollection() const { return own_; }

 private:
  void read(const std::string& key);
  void forget_the_oldest_unlisted();
  Bytes print(size_t most_guests) const;
  void recall();
  void publish();

  const Context& context_;
  const Mirror& mirror_;
  const std::string id_;
  MemoryFile file_;
  Recollection own_;
  std::set<std::string> unread_;
  std::map<std::string, GuestId> listed_;  // By key.
  std::set<GuestId> ahead_;                // Those that etcd lists with an older lineage.
  bool is_published_ = false;
  RealTime publish_at_;
  RealTime recall_at_;
};

}  // namespace tercet::cluster
