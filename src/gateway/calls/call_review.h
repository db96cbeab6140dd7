// The calls of a guest that awaits review: see ArchiveSettings::awaits_review. Nothing here need
// outlive the epoch, since the replicas offer every open call to the next gateway.

#pragma once

#include <map>

#include "common/exchange/exchange.h"

namespace tercet::gateway {

class CallReview {
 public:
  void hold(const Output& call) { held_.emplace(call.id, call); }

  std::optional<Output> take(uint64_t number) {
    auto node = held_.extract(number);
    return node ? std::optional(std::move(node.mapped())) : std::nullopt;
  }

  // By number. A guest can have only so many open.
  const std::map<uint64_t, Output>& held() const { return held_; }
  std::map<uint64_t, Output> take_all() { return std::exchange(held_, {}); }

 private:
  std::map<uint64_t, Output> held_;
};

struct ReviewStatus {
  bool awaits_review = false;
  bool has_open_work = false;  // A client still waits, or a call has no result.
  std::map<uint64_t, Output> calls;
};

}  // namespace tercet::gateway
