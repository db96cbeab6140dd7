// Which of a gateway's reports are worth sending this second.
//
// Reading 20,000 reports a second took a third of the leader's time, though most were of idle
// guests and said nothing new. The leader also reviews a guest whenever it is reported, so those
// are only made rarer, and a guest with any trouble is reported every time.
#pragma once

#include <unordered_map>
#include <vector>

#include "common/model/assignment.h"

namespace tercet::cluster {

class ReportFilter {
 public:
  static constexpr size_t kFewGuests = 64;  // A gateway with no more sends them all.
  static constexpr uint64_t kRoundsPerRepeat = 8;

  std::vector<GuestReport> keep_news(std::vector<GuestReport> all);
  // For a leader that may have heard none of the earlier ones.
  void forget() { checksums_.clear(); }
  // Another report of it has been sent meanwhile.
  void forget(GuestId guest) { checksums_.erase(guest); }

 private:
  std::unordered_map<GuestId, uint64_t> checksums_;  // Of the last round's untroubled guests.
  uint64_t round_ = 0;
};

}  // namespace tercet::cluster
