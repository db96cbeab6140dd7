// The whole attack: every sender against every timing rule, and the verdicts. See docs/timing.md.
#pragma once

#include "tools/lab/leak/trial.h"

namespace tercet::leak {

// Fixed here, before any run. Failing to find a leak shows nothing; a bound inside these does.
constexpr double kKsMargin = 0.01;
constexpr double kAccuracyMargin = 0.60;
constexpr double kControlAccuracy = 0.90;
constexpr double kShareOfUnprotected = 0.1;

struct Claim {
  std::string sender;
  std::string text;
  // "held": its bound is inside the margin. "missed": the evidence is against it. "open": neither.
  std::string verdict;
  bool required = false;  // The rest are aims, whose true figures are published.

  TERCET_FIELDS(sender, text, verdict, required)
};

struct Report {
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

// Each cluster takes one trial at a time.
Report run(std::span<const client::Cluster> clusters, const Settings& settings,
           const std::vector<Trial>& trials,
           const std::function<void(const std::string&)>& on_progress);

// Where two have the same trial, the later counts.
Report merge(std::span<const Report> reports);

std::vector<Claim> judge(const Report& report);

// A table for a person.
std::string describe(const Report& report);
// The distributions on one channel: a row for each sender and a column for each variant.
std::string plot_svg(const Report& report, Channel channel);
std::string page_html(const Report& report);

}  // namespace tercet::leak
