#include "lab/leak/leak.h"

#include <atomic>

#include "lab/load/side_by_side.h"

namespace tercet::leak {

const TrialResult* Report::find(std::string_view sender, std::string_view variant) const {
  for (const TrialResult& trial : trials) {
    if (trial.sender == sender && trial.variant == variant) return &trial;
  }
  return nullptr;
}

std::vector<std::string> Report::senders() const {
  std::vector<std::string> names;
  for (const TrialResult& trial : trials) {
    if (std::ranges::count(names, trial.sender) == 0) names.push_back(trial.sender);
  }
  return names;
}

std::vector<Trial> plan_trials(std::span<const Attack* const> chosen,
                               const std::vector<std::string>& releases) {
  std::vector<Trial> trials = {{&kNoSender, releases.front()}};
  for (const Attack* attack : chosen) {
    if (attack->single_host()) trials.insert(trials.end(), {{attack, "none"}, {attack, "paper"}});
    for (const std::string& release : releases) trials.push_back({attack, release});
  }
  return trials;
}

Result<Report> run(std::span<const client::Cluster> clusters, const Settings& settings,
                   const std::vector<Trial>& trials,
                   const std::function<void(const std::string&)>& on_progress) {
  Report report{.trials = std::vector<TrialResult>(trials.size())};
  std::atomic<size_t> next = 0;
  TERCET_TRY(load::side_by_side(clusters.size(), clusters.size(), [&](size_t cluster) -> Result<> {
    for (size_t at = next++; at < trials.size(); at = next++) {
      const std::string name =
          fmt::format("{} against {}", trials[at].attack->name, trials[at].variant);
      on_progress(fmt::format("Trial {} of {}: {}", at + 1, trials.size(), name));
      Result<TrialResult> result = run_trial(clusters[cluster], settings, trials[at]);
      if (!result) {
        next = trials.size();
        return fail("{}: {}", name, result.error().message);
      }
      report.trials[at] = std::move(*result);
    }
    return {};
  }));
  report.claims = judge(report);
  return report;
}

}  // namespace tercet::leak
