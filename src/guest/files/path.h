// Follows a path to its last name. It never leaves the directory in which it began.
#pragma once

#include <optional>

#include "guest/files/name_table.h"
#include "guest/files/node_table.h"

namespace tercet::files {

constexpr size_t kMaxPath = kBlockSize;

struct Path {
  NodeId start;  // A directory.
  ByteView text;
};

// Where a path leads. All but its last name exist.
struct Location {
  NodeId directory = kRoot;
  Bytes name;  // Empty if the path ends in "." or "..", so that there is no entry to change.
  std::optional<NodeId> node;
  NodeType type = NodeType::kFree;
  bool ends_in_slash = false;
};

// What to do about a symbolic link that is a path's last name.
enum class LastLink : uint8_t {
  kFollow,
  kFollowIfSlash,  // To look at it.
  kKeep,           // To make, rename or remove it.
};

// Whether it could be a path at all.
Outcome<> check_path(ByteView path);

Outcome<Location> locate(const NodeTable& nodes, const NameTable& names, Path path, LastLink last);

// All the bytes of a symbolic link.
Bytes target_of(const NodeTable& nodes, NodeId link);

}  // namespace tercet::files
