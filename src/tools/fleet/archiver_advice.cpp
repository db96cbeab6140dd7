#include "tools/fleet/archiver_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tercet::fleet {
namespace {

struct ArchiverSet {
  size_t size = 0;
  std::vector<std::string> members;
  std::vector<std::string> down;
};

std::map<std::string, ArchiverSet> archiver_sets_of(const api::ClusterView& status) {
  std::map<std::string, ArchiverSet> sets;
  for (const api::ArchiverView& archiver : status.archivers) {
    ArchiverSet& set = sets[archiver.set];
    set.size = std::max<size_t>(set.size, archiver.set_size);
    set.members.push_back(archiver.id);
    if (archiver.state == "down") set.down.push_back(archiver.id);
  }
  return sets;
}

std::string start_or_forget(const std::string& archiver) {
  return fmt::format("Start {0}, or if it is lost for good, run `tercet forget {0} --force`.",
                     archiver);
}

std::string start_more(const std::string& name, const ArchiverSet& set) {
  return fmt::format("Start more with `tercet archiver --set {} --set-size {}`.", name, set.size);
}

}  // namespace

std::string advise_on_restarted(const api::ClusterView& status, const api::ArchiverView& archiver) {
  const ArchiverSet set = archiver_sets_of(status).at(archiver.set);
  if (set.members.size() > set.size) {
    return fmt::format(
        "The archiver {} does not count, since its set has more than {}. Stop one of {}, and run "
        "`tercet forget` on it.",
        archiver.id, set.size, fmt::join(set.members, ", "));
  }
  if (archiver.unheard.empty()) {
    return fmt::format("The archiver {} counts only once it has met most of its set. {}",
                       archiver.id, start_more(archiver.set, set));
  }
  const auto is_up = [&](const std::string& id) {
    return std::ranges::count(set.members, id) > std::ranges::count(set.down, id);
  };
  const auto silent = std::ranges::find_if_not(archiver.unheard, is_up);
  return fmt::format("The archiver {} has started, and counts only once it has heard {}. {}",
                     archiver.id, fmt::join(archiver.unheard, " and "),
                     silent == archiver.unheard.end() ? "They must be able to reach each other."
                                                      : start_or_forget(*silent));
}

std::vector<std::string> advise_on_archivers(const api::ClusterView& status) {
  std::vector<std::string> advice;
  for (const auto& [name, set] : archiver_sets_of(status)) {
    if (set.size == 1) {
      advice.push_back(fmt::format(
          "The archiver {} is alone, so nothing checks guests while it is down. Add two more, with "
          "`tercet up --archivers 3` or `tercet archiver --set {} --set-size 3`.",
          set.members.front(), name));
    }
    if (set.size < 2 || 2 * (set.members.size() - set.down.size()) > set.size) continue;
    advice.push_back(fmt::format(
        "Guests wait for most of the archivers of set {}. {}", name,
        set.down.empty() ? start_more(name, set)
                         : fmt::format("Start {} with `tercet up` or `tercet archiver`. To replace "
                                       "one, run `tercet forget --force` on it, and start another.",
                                       fmt::join(set.down, " and "))));
  }
  for (const api::ArchiverView& archiver : status.archivers) {
    if (archiver.state != "down" && !archiver.counts)
      advice.push_back(advise_on_restarted(status, archiver));
  }
  return advice;
}

Result<> check_archivers_may_restart(const api::ClusterView& status,
                                     const MachineSelection& selection) {
  for (const api::ArchiverView& archiver : status.archivers) {
    if (!selection.has(archiver) || archiver.state == "down") continue;
    for (const api::ArchiverView& peer : status.archivers) {
      if (peer.set != archiver.set || peer.id == archiver.id || peer.state != "down") continue;
      return fail(
          "the archiver {} is there, and would not count after a restart, since {} is down. Start "
          "{} first, or replace it after `tercet forget {}`",
          archiver.id, peer.id, peer.id, peer.id);
    }
  }
  return {};
}

}  // namespace tercet::fleet
