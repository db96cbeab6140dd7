// Whether a guest's requests come in bursts. It sees their ticks and nothing of the hosts.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/time.h"

namespace tercet::protocol {

class BurstWatch {
 public:
  // For each request, whether or not it is admitted.
  void note(VirtualTime now) {
    const VirtualTime begins = round_down(now, kSpan);
    if (spans_.empty() || spans_.back().begins < begins) {
      spans_.push_back({begins});
      while (begins - spans_.front().begins >= kMemory) spans_.pop_front();
    }
    ++spans_.back().requests;
  }

  // Most have lately come in crowded spans, and most of the time between those was not crowded.
  bool sees_bursts(VirtualTime now) const {
    const uint64_t all = count(now);
    const uint64_t crowd = std::max(kSmallestCrowd, 2 * all / (kMemory / kSpan));
    uint64_t in_crowds = 0;
    int64_t crowds = 0;
    VirtualTime first, last;
    for (const Span& span : spans_) {
      if (span.requests < crowd || now - span.begins >= kMemory) continue;
      if (crowds++ == 0) first = span.begins;
      last = span.begins;
      in_crowds += span.requests;
    }
    return 4 * in_crowds >= 3 * all && last - first >= std::max<int64_t>(2 * crowds, 6) * kSpan;
  }

  // Requests a second, over several bursts.
  double rate(VirtualTime now) const { return count(now) / to_seconds(kMemory); }

 private:
  static constexpr Duration kSpan = 32ms;
  static constexpr Duration kMemory = 64 * kSpan;
  static constexpr uint64_t kSmallestCrowd = 8;

  struct Span {
    VirtualTime begins;
    uint64_t requests = 0;
  };

  uint64_t count(VirtualTime now) const {
    uint64_t all = 0;
    for (const Span& span : spans_) all += now - span.begins < kMemory ? span.requests : 0;
    return all;
  }

  std::deque<Span> spans_;
};

}  // namespace tercet::protocol
