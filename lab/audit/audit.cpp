#include "lab/audit/audit.h"

#include <array>

#include "lab/audit/checks.h"

namespace tercet::audit {
namespace {

constexpr std::array<const char*, kPromises> kWords = {
    "replicas deliver in the same order at the same time",
    "delivery is at the median of three",
    "an input is on two logs before it is acknowledged",
    "a saved input is delivered exactly once",
    "an output leaves only on two identical copies",
    "an output leaves at its second copy, or on schedule",
    "a divergent replica is found and rebuilt",
    "inbound delivery pauses only briefly",
};

}  // namespace

uint64_t AuditReport::checked() const {
  uint64_t sum = 0;
  for (const Finding& finding : findings) sum += finding.checked;
  return sum;
}

uint64_t AuditReport::violated() const {
  uint64_t sum = 0;
  for (const Finding& finding : findings) sum += finding.violated;
  return sum;
}

AuditReport check(std::span<const trace::Trace> traces, const AuditOptions& options) {
  AuditReport report;
  for (const char* words : kWords) report.findings.push_back({.promise = words});

  const Timeline timeline(traces, options.skew);
  std::map<GuestId, std::vector<const trace::Trace*>> by_guest;
  for (const trace::Trace* trace : timeline.in_order()) {
    for (const GuestId guest : trace->guests()) by_guest[guest].push_back(trace);
  }
  for (const auto& [guest, sources] : by_guest) {
    const History history = gather_history(guest, sources, timeline);
    Tally tally(guest, report);
    ++report.guests;
    report.events += history.events;
    check_decisions(history, timeline, options, tally);
    check_deliveries(history, tally);
    check_releases(history, timeline, options, tally);
    check_divergence(history, tally);
  }
  return report;
}

std::string describe(const AuditReport& report) {
  std::string text = fmt::format("{} events of {} guests\n\n{:<54}{:>11}{:>10}\n", report.events,
                                 report.guests, "promise", "checked", "violated");
  for (const Finding& finding : report.findings) {
    text += fmt::format("{:<54}{:>11}{:>10}\n", finding.promise, finding.checked, finding.violated);
    for (const auto& [reason, count] : finding.unchecked) {
      text += fmt::format("    {} not checked: {}\n", count, reason);
    }
    for (const std::string& example : finding.examples) text += "    VIOLATED " + example + "\n";
  }
  return text + fmt::format("\nlate medians {}, divergences {}, longest pause {:.1f} ms\n",
                            report.late_medians, report.divergences,
                            to_milliseconds(report.longest_pause));
}

}  // namespace tercet::audit
