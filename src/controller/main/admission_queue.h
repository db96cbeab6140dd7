// Whose module is checked next. Only a few are at once, since each may take a core and a gigabyte.
//
// A tenant has one check running at most, and a free place goes to whoever has the fewest running,
// and then to whoever has waited longest. So no tenant or operator can take all the places, and a
// crowd of tenants takes turns.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "common/runtime/loop.h"

namespace tercet::controller {

class AdmissionQueue {
 public:
  using Tenant = std::optional<std::string>;  // Empty for the operator.

  static constexpr size_t kMaxRunning = 4;

  // False if a module of that size is more than `tenant` may have waiting.
  bool has_room(const Tenant& tenant, size_t bytes) const;
  // Calls `start` when the turn has come, which may be at once. finish() must follow it.
  void add(const Tenant& tenant, size_t bytes, Task start);
  void finish(const Tenant& tenant);

 private:
  struct Waiting {
    size_t bytes;
    Task start;
  };

  struct Line {
    std::deque<Waiting> waiting;
    size_t waiting_bytes = 0;
    size_t running = 0;
    uint64_t ticket = 0;  // Drawn when the line forms, and again after each of its checks.
  };

  void start_next();

  std::map<Tenant, Line> lines_;
  size_t running_ = 0;
  uint64_t tickets_ = 0;
};

}  // namespace tercet::controller
