// The outbound calls that have no result yet. They are kept whole: a new gateway must place them.
#pragma once

#include <algorithm>
#include <vector>

#include "common/exchange/exchange.h"

namespace tercet::replica {

class OpenCalls {
 public:
  struct Limit {
    size_t calls;
    size_t bytes;
  };
  // Here requests begin to wait: see RequestBrake. A guest whose settings are of a format without
  // that can make no more calls.
  static constexpr Limit kMany{256, 4 << 20};
  // The rest is for the requests that have been taken, each of which may need several calls.
  static constexpr Limit kMost{1024, 16 << 20};
  // Here requests wait again, if the partner is slow but does not hang.
  static constexpr Limit kNearlyFull{768, 12 << 20};
  static constexpr size_t kMaxCalls = kMost.calls;

  OpenCalls() = default;
  // Of a restored guest. These are never placed: their results must be waiting already.
  OpenCalls(uint64_t last_number, const std::vector<uint64_t>& open) : last_number_(last_number) {
    for (const uint64_t number : open) calls_.push_back({OutputKind::kCall, number});
  }

  const std::vector<Output>& outputs() const { return calls_; }
  bool reaches(Limit limit) const { return calls_.size() >= limit.calls || bytes_ >= limit.bytes; }
  bool is_open(uint64_t number) const {
    return std::ranges::binary_search(calls_, number, {}, &Output::id);
  }

  uint64_t last_number() const { return last_number_; }
  bool has_any_through(uint64_t number) const {
    return !calls_.empty() && calls_.front().id <= number;
  }

  const Output& open(VirtualTime at, Bytes call) {
    bytes_ += call.size();
    calls_.push_back({OutputKind::kCall, ++last_number_, at, SharedBytes(std::move(call))});
    return calls_.back();
  }

  // Gives one that came with a restore its payload again, so that it is placed after all.
  void restore(const Output& call) {
    const auto found = std::ranges::find(calls_, call.id, &Output::id);
    if (found == calls_.end()) return;
    *found = call;
    bytes_ += call.payload.size();
  }

  // False if it is not open: each gateway that placed it brings a result.
  bool close(uint64_t number) {
    const auto found = std::ranges::find(calls_, number, &Output::id);
    if (found == calls_.end()) return false;
    bytes_ -= found->payload.size();
    calls_.erase(found);
    return true;
  }

  // Their numbers are not used again.
  void close_after(uint64_t number) {
    while (!calls_.empty() && calls_.back().id > number) close(calls_.back().id);
  }
  // They were held back until then.
  void redate_after(uint64_t number, VirtualTime at) {
    for (Output& call : calls_) {
      if (call.id > number) call.at = at;
    }
  }

  TERCET_FIELDS(last_number_, bytes_, calls_)

 private:
  uint64_t last_number_ = 0;
  uint64_t bytes_ = 0;
  std::vector<Output> calls_;
};

}  // namespace tercet::replica
