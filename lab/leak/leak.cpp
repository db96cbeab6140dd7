#include "lab/leak/leak.h"

#include <atomic>

#include "lab/load/side_by_side.h"
#include "lab/load/waiting.h"

namespace tercet::leak {

const TrialResult* LeakReport::find(std::string_view sender, std::string_view variant) const {
  for (const TrialResult& trial : trials) {
    if (trial.sender == sender && trial.variant == variant) return &trial;
  }
  return nullptr;
}

std::vector<std::string> LeakReport::senders() const {
  std::vector<std::string> names;
  for (const TrialResult& trial : trials) {
    if (std::ranges::count(names, trial.sender) == 0) names.push_back(trial.sender);
  }
  return names;
}

std::vector<Trial> plan_trials(std::span<const Attack* const> chosen,
                               const std::vector<std::string>& releases) {
  std::vector<Trial> trials;
  if (!std::ranges::all_of(chosen, &Attack::by_guest)) {
    trials.push_back({&kNoSender, releases.front()});
  }
  if (std::ranges::count(chosen, "guests", &Attack::group) > 0) {
    for (const Attack& control : distant_senders()) {
      for (const std::string& release : releases) trials.push_back({&control, release});
    }
  }
  for (const Attack* attack : chosen) {
    if (attack->sends_key) {
      trials.push_back({attack, "scheduled"});  // It listens for slips.
      continue;
    }
    if (attack->sharing == Sharing::kOneHost) {
      trials.push_back({attack, "none"});
      if (!attack->by_guest()) trials.push_back({attack, "paper"});
    }
    for (const std::string& release : releases) trials.push_back({attack, release});
  }
  return trials;
}

std::vector<Trial> part_of(const std::vector<Trial>& trials, size_t part, size_t parts) {
  std::vector<Trial> share;
  size_t sender = 0;
  for (size_t at = 0; at < trials.size(); ++at) {
    if (at > 0 && trials[at].attack != trials[at - 1].attack) ++sender;
    if (sender % parts + 1 == part) share.push_back(trials[at]);
  }
  return share;
}

LeakReport run(std::span<const client::Cluster> clusters, const LeakSettings& settings,
               const std::vector<Trial>& trials) {
  std::vector<LeakReport> parts(trials.size());
  std::atomic<size_t> next = 0;
  load::side_by_side(clusters.size(), clusters.size(), [&](size_t cluster) -> Result<> {
    for (size_t at = next++; at < trials.size(); at = next++) {
      const std::string name =
          fmt::format("{} against {}", trials[at].attack->name, trials[at].variant);
      settings.on_progress(fmt::format("Trial {} of {}: {}", at + 1, trials.size(), name));
      if (Result<TrialResult> result = run_trial(clusters[cluster], settings, trials[at])) {
        parts[at].trials = {std::move(*result)};
      } else {
        parts[at].failures = {fmt::format("{}: {}", name, result.error().message)};
        settings.on_progress(parts[at].failures.front());
        TERCET_TRY(load::wait_until(real_now()));
      }
    }
    return {};
  });
  return merge(parts);
}

LeakReport merge(std::span<const LeakReport> reports) {
  LeakReport all;
  for (const LeakReport& report : reports) {
    for (const TrialResult& trial : report.trials) {
      std::erase_if(all.trials, [&](const TrialResult& earlier) {
        return earlier.sender == trial.sender && earlier.variant == trial.variant;
      });
      all.trials.push_back(trial);
    }
    all.failures.insert(all.failures.end(), report.failures.begin(), report.failures.end());
  }
  all.claims = judge(all);
  return all;
}

}  // namespace tercet::leak
