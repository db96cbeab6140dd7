// Checks the promises against what the nodes recorded. It shares no code with the protocol.
//
// Traces are incomplete: recording starts mid-run, and a killed node loses its tail. So that an
// event is missing counts against a node only where its trace covers the time in question.
// Whatever could not be checked is counted, with the reason.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "platform/trace/trace.h"

namespace tercet::audit {

enum class Promise {
  kSameDelivery,
  kMedian,
  kSavedBeforeAcknowledged,
  kExactlyOnce,
  kTwoCopies,
  kReleaseTime,
  kDivergenceRebuilt,
  kBoundedPause,
};
constexpr size_t kPromises = static_cast<size_t>(Promise::kBoundedPause) + 1;

struct Finding {
  std::string promise;  // In words.
  uint64_t checked = 0;
  uint64_t violated = 0;
  std::map<std::string, uint64_t> unchecked;  // By reason.
  std::vector<std::string> examples;          // The first few violations.

  TERCET_FIELDS(promise, checked, violated, unchecked, examples)
};

struct AuditReport {
  uint64_t guests = 0;
  uint64_t events = 0;
  uint64_t late_medians = 0;
  uint64_t divergences = 0;
  Duration longest_pause{};       // From a batch's sealing to its decision.
  std::vector<Finding> findings;  // In the order of Promise.

  const Finding& of(Promise promise) const { return findings[static_cast<size_t>(promise)]; }
  uint64_t checked() const;
  uint64_t violated() const;
  TERCET_FIELDS(guests, events, late_medians, divergences, longest_pause, findings)
};

struct AuditOptions {
  // How far apart two machines' calendars may be.
  Duration skew = 250ms;
  // The traces cannot tell whether a host was free to take a replica, so a long pause is a
  // violation only for a caller who knows that one was.
  std::optional<Duration> max_pause;
  // How much faster a gateway's own clock may run than the one that stamps its trace, in parts per
  // million. On a real machine the two are slewed alike.
  int64_t drift = 0;
};

AuditReport check(std::span<const trace::Trace> traces, const AuditOptions& options = {});

// A table for a person.
std::string describe(const AuditReport& report);

}  // namespace tercet::audit
