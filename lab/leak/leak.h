// The whole attack: every sender against every timing rule, and the verdicts. See docs/timing.md.
#pragma once

#include "lab/leak/trial.h"

namespace tercet::leak {

// Fixed here, before any run. Failing to find a leak shows nothing; a bound inside these does.
constexpr double kKsMargin = 0.01;
constexpr double kAccuracyMargin = 0.60;
constexpr double kControlAccuracy = 0.90;
constexpr double kShareOfUnprotected = 0.1;
// Bits per second, on any channel, from a sender that is a guest.
constexpr double kOneHostMargin = 0.1;
constexpr double kSecondHostMargin = 1;
constexpr double kGatewayMargin = 0.5;
// The key attack must not get 128 bits through one host in this time.
constexpr Duration kKeyMargin = 1h;
// With nothing shared it gets a digit or two right by chance.
constexpr uint64_t kKeyBitsByChance = 24;

struct Claim {
  std::string sender;
  std::string text;
  // "held": its bound is inside the margin. "missed": the evidence is against it. "open": neither.
  std::string verdict;
  bool required = false;  // The rest are aims, whose true figures are published.

  TERCET_FIELDS(sender, text, verdict, required)
};

struct LeakReport {
  std::vector<TrialResult> trials;
  std::vector<Claim> claims;
  std::vector<std::string> failures;  // Of trials that could not be finished.

  const TrialResult* find(std::string_view sender, std::string_view variant) const;
  // In the order in which they first appear.
  std::vector<std::string> senders() const;
  TERCET_FIELDS(trials, claims, failures)
};

// The trials of these attacks under these release rules, with their controls.
std::vector<Trial> plan_trials(std::span<const Attack* const> chosen,
                               const std::vector<std::string>& releases);

// One of `parts` shares of a plan, counted from 1. A sender's trials stay together.
std::vector<Trial> part_of(const std::vector<Trial>& trials, size_t part, size_t parts);

// Each cluster takes one trial at a time.
LeakReport run(std::span<const client::Cluster> clusters, const LeakSettings& settings,
               const std::vector<Trial>& trials);

// Where two have the same trial, the later counts.
LeakReport merge(std::span<const LeakReport> reports);

std::vector<Claim> judge(const LeakReport& report);

// A table for a person.
std::string describe(const LeakReport& report);
// The distributions on one channel: a row for each sender and a column for each variant.
std::string plot_svg(const LeakReport& report, Channel channel);
std::string page_html(const LeakReport& report);

}  // namespace tercet::leak
