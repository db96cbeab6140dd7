// The entries of all directories. Tenants choose the names, so they are kept in order, not hashed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <utility>

#include "common/base/result.h"
#include "guest/files/slot_pool.h"
#include "guest/files/volume.h"

namespace tercet::files {

class NameTable {
 public:
  struct Entry {
    uint32_t slot;  // It keeps this until it is removed.
    NodeId directory;
    NodeId node;
    ByteView name;
  };

  // `volume` must outlive it.
  NameTable(Volume& volume, uint32_t quota_mib)
      : volume_(volume), slots_(Volume::nodes_for(quota_mib)) {}
  // Builds its index from the volume, which need not be trusted. Call it first, and once. It is
  // for the caller to check the entries' nodes.
  Result<> load();

  size_t size() const { return by_name_.size(); }
  bool has_room() const { return size() < slots_; }

  std::optional<NodeId> find(NodeId directory, ByteView name) const;
  // The directory's entry with the lowest slot from `slot` on.
  std::optional<Entry> first_from(NodeId directory, uint32_t slot) const;

  // The name must be new, and there must be room.
  void add(NodeId directory, ByteView name, NodeId node);
  // The name must be there.
  void remove(NodeId directory, ByteView name);

 private:
  bool index(NodeId directory, uint32_t slot);

  Volume& volume_;
  const size_t slots_;
  absl::btree_map<std::pair<NodeId, ByteView>, uint32_t> by_name_;  // The views are the volume's.
  absl::btree_set<std::pair<NodeId, uint32_t>> by_slot_;
  SlotPool pool_;
};

}  // namespace tercet::files
