// Every attempt at a guest's outbound calls, checked against what the guest says that it heard.
// Each attempt is answered with a status of its own, so the guest can tell which one counted.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/model/trace.h"
#include "sim/narration.h"

namespace tercet::sim {

class CallAttempts {
 public:
  explicit CallAttempts(const Narration& narration) : narration_(narration) {}

  void observe(const std::string& gateway, GuestId guest, const trace::Event& event);
  // Returns the status with which to answer it.
  uint16_t note_attempt(const std::string& gateway, GuestId guest, uint64_t number);

  // `report` is the body of a call to TALLY_REPORT_URL.
  void check_report(GuestId guest, ByteView report);
  bool has_reported(GuestId guest) const { return reported_.contains(guest); }

  // For gateways that have a RealCaller.
  bool forbids_repeats = false;
  bool allows_unknown = false;  // A result may have status 0.

 private:
  const Narration& narration_;
  std::map<std::pair<std::string, GuestId>, Epoch> epochs_;  // Of each gateway, for each guest.
  std::map<std::pair<GuestId, uint64_t>, std::vector<Epoch>> attempts_;
  std::set<GuestId> reported_;
};

}  // namespace tercet::sim
