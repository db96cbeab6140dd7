// The outbound calls that have no result yet. They are kept whole: a new gateway must place them.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "common/base/format_rules.h"
#include "common/exchange/exchange.h"
#include "common/spec/server_limits.h"

namespace tercet::replica {

class OpenCalls {
 public:
  struct Limit {
    size_t calls;
    size_t bytes;
  };
  struct Limits {
    Limit many;         // Here requests begin to wait: see RequestBrake.
    Limit nearly_full;  // Here they wait again, if the partner is slow but does not hang.
    Limit most;  // The rest is for the requests that have been taken, which may each need several.
    size_t requests;             // That may be open. Each of the `many` calls may have one waiting.
    Limit waits_after_pauses{};  // From here, though no request awaits the calls.
  };
  static constexpr size_t kMaxCalls = CallSettings::kMostOpenCalls;
  static constexpr Limit kHighestLimit{kMaxCalls, 64 << 20};
  static constexpr size_t kMaxRequests = kMaxCalls / 3;

  // No guest's `requests` is lower, so a step that has fewer open need not work its limits out.
  static constexpr size_t kLeastRequestLimit = 8192;
  static_assert(kLeastRequestLimit <= CallSettings::kUsualOpenCalls / 3);
  static constexpr format_rules::Rule spares_room_after_pauses{Format::kFifth};

  static Limits limits_of(const GuestSpec& spec) {
    constexpr Limit kOfFormat3{256, 4 << 20};
    if (!format_rules::has_partner_settings(spec.format))
      return {kOfFormat3, {SIZE_MAX, SIZE_MAX}, kOfFormat3, kLeastRequestLimit};
    // Placement counts a guest by its memory, so its calls, at 1 KiB each, may take half as much.
    const size_t affordable = std::max<size_t>(1024, size_t{spec.memory_mib} * 512);
    const size_t calls =
        std::min<size_t>({spec.calls.value.open_calls, affordable,
                          spec.listen ? ServerLimits::of(spec).calls() : SIZE_MAX});
    const size_t bytes = std::clamp<size_t>(calls << 10, 16 << 20, kHighestLimit.bytes);
    const size_t quarters = spares_room_after_pauses(spec.format) ? 3 : 0;
    return {{calls / 4, bytes / 4},
            {calls / 4 * 3, bytes / 4 * 3},
            {calls, bytes},
            std::max<size_t>(calls, CallSettings::kUsualOpenCalls) / 3,
            {calls / 4 * quarters, bytes / 4 * quarters}};
  }

  OpenCalls() = default;
  // Of a restored guest. These are never placed: their results must be waiting already.
  OpenCalls(uint64_t last_number, const std::vector<uint64_t>& open) : last_number_(last_number) {
    for (const uint64_t number : open) calls_.push_back({OutputKind::kCall, number});
  }

  const std::deque<Output>& outputs() const { return calls_; }
  bool reaches(Limit limit) const { return calls_.size() >= limit.calls || bytes_ >= limit.bytes; }
  bool is_open(uint64_t number) const {
    return std::ranges::binary_search(calls_, number, {}, &Output::id);
  }
  // Null if it is not open.
  const Output* open_call(uint64_t number) const {
    const auto found = std::ranges::lower_bound(calls_, number, {}, &Output::id);
    return found != calls_.end() && found->id == number ? &*found : nullptr;
  }

  uint64_t last_number() const { return last_number_; }
  size_t count_through(uint64_t number) const {
    return std::ranges::upper_bound(calls_, number, {}, &Output::id) - calls_.begin();
  }

  const Output& open(VirtualTime at, Bytes call) {
    bytes_ += call.size();
    calls_.push_back({OutputKind::kCall, ++last_number_, at, SharedBytes(std::move(call))});
    return calls_.back();
  }

  // For a call that will never leave.
  uint64_t skip_number() { return ++last_number_; }

  // Gives one that came with a restore its payload again, so that it is placed after all.
  void restore(const Output& call) {
    const auto found = find(call.id);
    if (found == calls_.end()) return;
    *found = call;
    bytes_ += call.payload.size();
  }

  // False if it is not open: each gateway that placed it brings a result.
  bool close(uint64_t number) {
    const auto found = find(number);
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

  // For a copy that is only hashed.
  void leave_only_totals() { calls_.clear(); }

  TERCET_FIELDS(last_number_, bytes_, calls_)

 private:
  std::deque<Output>::iterator find(uint64_t number) {
    const auto found = std::ranges::lower_bound(calls_, number, {}, &Output::id);
    return found != calls_.end() && found->id == number ? found : calls_.end();
  }

  uint64_t last_number_ = 0;
  uint64_t bytes_ = 0;
  std::deque<Output> calls_;
};

}  // namespace tercet::replica
