// A guest's /data. All that lasts is in one paged memory, so it is hashed, saved and rolled back
// as pages are. This object is only an index over those pages, and can be built again at any time.
//
// What it does and what that costs follow from the pages and the calls alone.
#pragma once

#include <memory>
#include <span>

#include "guest/files/path.h"

namespace tercet::files {

class FileSystem {
 public:
  // `memory` must outlive it, and have a capacity of Volume::memory_for() this quota or a larger
  // one. Neither that nor `held`, the nodes of the descriptors that are open, need be trusted.
  // Nodes that have no name and are not held are deleted.
  static Result<std::unique_ptr<FileSystem>> mount(memory::PagedMemory& memory, uint32_t quota_mib,
                                                   std::span<const NodeId> held);

  // For the attributes and bytes of a node that has a name or is held.
  NodeTable& nodes() { return nodes_; }
  const NameTable& names() const { return names_; }
  uint64_t writes() const { return volume_.writes(); }
  void charge(uint64_t instructions) { volume_.charge(instructions); }
  uint64_t take_cost() { return volume_.take_cost(); }
  void set_inspected(bool is_inspected) { volume_.set_inspected(is_inspected); }

  // A node that is held outlives its last name.
  void hold(NodeId node) { ++nodes_.references(node).descriptors; }
  void release(NodeId node);

  Outcome<NodeId> find(Path path, bool follow_link) const;

  struct OpenMode {
    bool follow_link = false;
    bool create = false;
    bool exclusive = false;
    bool directory = false;  // It must be one.
    bool truncate = false;
    bool write = false;
  };
  // It is for the caller to hold the node.
  Outcome<NodeId> open(Path path, OpenMode mode, Timestamp now);

  Outcome<> make_directory(Path path, Timestamp now);
  Outcome<> make_symbolic_link(Path path, ByteView target, Timestamp now);
  Outcome<> link(NodeId node, Path path, Timestamp now);
  Outcome<> rename(Path from, Path to, Timestamp now);
  Outcome<> unlink(Path path, Timestamp now);
  Outcome<> remove_directory(Path path, Timestamp now);

 private:
  FileSystem(memory::PagedMemory& memory, uint32_t quota_mib)
      : volume_(memory), nodes_(volume_, quota_mib), names_(volume_, quota_mib) {}

  Result<> count_names();
  Outcome<Location> locate_existing(Path path, LastLink last) const;
  Outcome<Location> locate_new(Path path, NodeType type) const;
  Outcome<> check_new(const Location& location, NodeType type) const;
  Outcome<> check_replaceable(const Location& location, NodeType by) const;
  Outcome<NodeId> create(const Location& location, NodeType type, ByteView content, Timestamp now);
  void add_name(const Location& location, NodeId node, Timestamp now);
  void remove_name(const Location& location, Timestamp now);
  bool is_removed(NodeId node) const { return node != kRoot && nodes_.references(node).names == 0; }
  bool is_within(NodeId directory, NodeId ancestor) const;
  void collect(NodeId node);

  Volume volume_;
  NodeTable nodes_;
  NameTable names_;
};

}  // namespace tercet::files
