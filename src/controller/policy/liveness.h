// What the failure detector has found of one node.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/time.h"
#include "controller/policy/node_load.h"

namespace tercet::controller {

enum class Liveness {
  kUp,
  kUnknown,  // Not heard from, but it has not yet had its chance.
  kDown,     // Gone, silent, or not following etcd.
};

// More than chance and a few separate faults would explain.
constexpr bool are_many(size_t in_trouble, size_t all) { return in_trouble > 2 + all / 16; }

struct NodeStatus {
  uint64_t incarnation = 0;  // As registered in etcd.
  Liveness liveness = Liveness::kUnknown;
  // It was heard once, and its heartbeat is late. Alone that is too little to call it down.
  bool overdue = false;
  bool hung_up = false;  // Its link closed, and it has not been heard since.
  bool leaving = false;
  RealTime leaving_changed_at;
  RealTime up_since;
  RealTime heard_at;
  Duration unread_for{};  // Its messages may lately have waited so long for this controller.
  int64_t followed = 0;   // The revision of etcd that its last heartbeat gave.
  // A commit has come after one of those, as it would not after one of a former etcd.
  bool is_of_this_etcd = false;
  NodeLoad load;
  std::optional<WallTime> calendar;  // What it last showed,
  RealTime calendar_heard_at;        // and when.
};

}  // namespace tercet::controller
