#include "sim/call_attempts.h"

#include <algorithm>
#include <cstring>

#include "common/base/probe.h"
#include "sim/tally/tally.h"

namespace tercet::sim {
namespace {

constexpr uint16_t kFirstStatus = 200;

}  // namespace

void CallAttempts::observe(const std::string& gateway, GuestId guest, const trace::Event& event) {
  if (const auto* seated = std::get_if<trace::Seated>(&event)) {
    epochs_[{gateway, guest}] = seated->epoch;
  }
}

uint16_t CallAttempts::note_attempt(const std::string& gateway, GuestId guest, uint64_t number) {
  std::vector<Epoch>& attempts = attempts_[{guest, number}];
  if (!attempts.empty()) TERCET_PROBE("outside: a call came again");
  if (!attempts.empty() && forbids_repeats)
    narration_.violation("call {} of guest {} reached a keyless partner twice", number, guest);
  attempts.push_back(epochs_.at({gateway, guest}));
  return kFirstStatus + attempts.size() - 1;
}

// The result that the guest heard was sealed in the epoch of its attempt, and has been in the log
// of every epoch since. So only an earlier epoch had a reason for another attempt.
void CallAttempts::check_report(GuestId guest, ByteView report) {
  reported_.insert(guest);
  for (uint64_t number = 1; !report.empty(); ++number) {
    TallyCallOutcome outcome;
    std::memcpy(&outcome, report.data(), sizeof outcome);
    report.remove_prefix(sizeof outcome);
    if (outcome.lost && outcome.results == 0) continue;
    if (outcome.skipped && !attempts_.contains({guest, number})) continue;
    if (outcome.results != 1 || outcome.lost) {
      narration_.violation("call {} of guest {} got {} results", number, guest, outcome.results);
    }
    if (outcome.status == 0 && allows_unknown) continue;
    const std::vector<Epoch>& attempts = attempts_[{guest, number}];
    const size_t heard = outcome.status - kFirstStatus;
    if (outcome.status < kFirstStatus || heard >= attempts.size()) {
      narration_.violation("call {} of guest {} ended with status {}, which the outside never gave",
                           number, guest, outcome.status);
    }
    if (std::ranges::count_if(attempts, [&](Epoch each) { return each >= attempts[heard]; }) > 1) {
      narration_.violation("call {} of guest {} was sent again, though its result was in the log",
                           number, guest);
    }
  }
}

}  // namespace tercet::sim
