// The checks of one guest's history, and the tally that they keep.
#pragma once

#include "lab/audit/audit.h"
#include "lab/audit/history.h"

namespace tercet::audit {

class Tally {
 public:
  Tally(GuestId guest, AuditReport& report) : guest_(guest), report_(report) {}

  void held(Promise promise) { ++finding(promise).checked; }
  void unchecked(Promise promise, const char* reason, uint64_t count = 1) {
    if (count > 0) finding(promise).unchecked[reason] += count;
  }
  template <class... Arguments>
  void violated(Promise promise, fmt::format_string<Arguments...> what, Arguments&&... arguments) {
    Finding& found = finding(promise);
    ++found.checked;
    if (++found.violated > kExamples) return;
    found.examples.push_back(fmt::format("guest {}: ", guest_) +
                             fmt::format(what, std::forward<Arguments>(arguments)...));
  }

  AuditReport& report() { return report_; }

 private:
  static constexpr uint64_t kExamples = 5;

  Finding& finding(Promise promise) { return report_.findings[static_cast<size_t>(promise)]; }

  GuestId guest_;
  AuditReport& report_;
};

void check_decisions(const History& history, const Timeline& timeline, const AuditOptions& options,
                     Tally& tally);
void check_deliveries(const History& history, Tally& tally);
void check_releases(const History& history, const Timeline& timeline, const AuditOptions& options,
                    Tally& tally);
void check_divergence(const History& history, Tally& tally);

inline std::string name_of(trace::EntryId batch) {
  return fmt::format("batch {} of epoch {}", batch.index, batch.epoch);
}

inline std::string name_of(const trace::Produced& output) {
  return fmt::format("output {} of kind {}", output.id, static_cast<int>(output.kind));
}

inline double milliseconds(VirtualTime time) { return to_milliseconds(time.time_since_epoch()); }

}  // namespace tercet::audit
