#include "controller/policy/evidence.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "common/base/probe.h"

namespace tercet::controller {
namespace {

using Hosts = std::vector<HostId>;

// A replica config or a notice, by its place in the guest's history.
auto age_of(const auto& record) { return std::pair(record.epoch, record.version); }

// Null unless the last that any disk knows of the guest is that a swap was about to be asked for.
const SwapNotice* open_swap(const Evidence& evidence) {
  const SwapNotice* newest = nullptr;
  for (const auto& [host, holding] : evidence.holdings) {
    if (holding.notice && (!newest || age_of(*holding.notice) > age_of(*newest))) {
      newest = &*holding.notice;
    }
  }
  return newest && age_of(*newest) >= age_of(newest_config(evidence.holdings)) ? newest : nullptr;
}

Hosts members_of(const Evidence& evidence) {
  const SwapNotice* swap = open_swap(evidence);
  if (!swap) return newest_config(evidence.holdings).seats;
  Hosts members = swap->seats;
  if (swap->learner != HostId{}) members.push_back(swap->learner);
  return members;
}

// Of the leaver and the learner, the one that is further on has all that was saved with the other.
Hosts choose_seats(const Evidence& evidence) {
  const SwapNotice* swap = open_swap(evidence);
  // Whether or not a fourth seat has come or gone, all four together have all that was saved.
  if (!swap || swap->leaver == HostId{} || swap->learner == HostId{}) return members_of(evidence);
  const auto progress_of = [&](const HostId& host) {
    const auto found = evidence.holdings.find(host);
    if (found == evidence.holdings.end()) return std::tuple(false, false, Epoch{}, Index{});
    return std::tuple(true, found->second.whole, found->second.last_epoch, found->second.last);
  };
  Hosts seats = swap->seats;
  if (progress_of(swap->learner) >= progress_of(swap->leaver)) {
    TERCET_PROBE("rebuild: seated a learner");
    std::ranges::replace(seats, swap->leaver, swap->learner);
  }
  return seats;
}

Revival revival_of(const Evidence& evidence, WallTime now) {
  const ReplicaConfig& newest = newest_config(evidence.holdings);
  Revival revival{.spec = newest.spec, .seats = choose_seats(evidence), .lineage = newest.lineage};
  for (const auto& [host, holding] : evidence.holdings) {
    const SwapNotice notice = holding.notice.value_or(SwapNotice{});
    revival.epoch =
        std::max({revival.epoch, holding.config.epoch, holding.last_epoch, notice.epoch});
    revival.version = std::max({revival.version, holding.config.version, notice.version});
  }
  // An earlier rebuild that no disk heard of has leapt from the same place, and a gateway may hold
  // its epoch. The calendar has moved on since.
  const auto calendar = static_cast<uint64_t>(std::max<int64_t>(now.time_since_epoch() / 1ms, 0));
  revival.epoch = {std::max(revival.epoch.value + kLeap, calendar)};
  revival.version += kLeap;
  revival.lineage.swaps += kLeap;
  const auto has_answered = [&](const HostId& seat) { return evidence.holdings.contains(seat); };
  if (std::ranges::all_of(newest.seats, has_answered)) revival.rebuilt_from = newest.lineage;
  return revival;
}

Result<> check_one_history(const Evidence& evidence) {
  const ReplicaConfig& newest = newest_config(evidence.holdings);
  if (newest.lineage.is_fresh()) {
    return fail(
        "it was still starting when its hosts last heard from etcd, so its seats may have "
        "changed without a trace. Deploy or restore it again");
  }
  for (const auto& [host, holding] : evidence.holdings) {
    const ReplicaConfig& other = holding.config;
    const bool forked = other.lineage == newest.lineage && other.seats != newest.seats;
    if (forked || !newest.lineage.continues(other.lineage)) {
      return fail(
          "{} and its other hosts have served it under different copies of etcd, and "
          "each may have inputs that the other lacks",
          host);
    }
  }
  return {};
}

Result<> check_members(const Evidence& evidence) {
  const Hosts members = members_of(evidence);
  Hosts away, without, faulty;
  for (const HostId& host : members) {
    const auto held = evidence.holdings.find(host);
    if (held != evidence.holdings.end()) {
      if (!held->second.whole) faulty.push_back(host);
    } else if (evidence.lost.contains(host)) {
      faulty.push_back(host);
    } else {
      (evidence.answered.contains(host) ? without : away).push_back(host);
    }
  }
  if (!without.empty()) {
    TERCET_PROBE("rebuild: refused what may be stopped or replaced");
    return fail(
        "its last known hosts are {}, but there is no replica on {}. So it may have been "
        "stopped, or have moved to hosts that are away: start those. If instead a disk was "
        "lost, add --lost {}",
        fmt::join(members, ", "), fmt::join(without, " or "), without.front());
  }
  if (!away.empty()) {
    TERCET_PROBE("rebuild: waited for a host");
    return fail(
        "there is no answer from {}, whose disk may know more than the others. Start it, "
        "or if it is gone for good, add --lost {}",
        fmt::join(away, " or "), away.front());
  }
  if (faulty.size() > (members.size() > 2 ? 1 : 0)) {
    TERCET_PROBE("rebuild: refused for want of disks");
    return fail(
        "of its hosts {}, there is no complete replica on {}, so acknowledged inputs may "
        "be missing",
        fmt::join(members, ", "), fmt::join(faulty, " or "));
  }
  return {};
}

}  // namespace

const ReplicaConfig& newest_config(const std::map<HostId, ReplicaOnDisk>& holdings) {
  const auto age = [](const auto& item) { return age_of(item.second.config); };
  return std::ranges::max_element(holdings, {}, age)->second.config;
}

Result<Revival> prove(const Evidence& evidence, WallTime now) {
  TERCET_TRY(check_one_history(evidence));
  TERCET_TRY(check_members(evidence));
  return revival_of(evidence, now);
}

Result<Revival> guess(const Evidence& evidence, WallTime now) {
  Revival revival = revival_of(evidence, now);
  const auto has_log = [&](const HostId& seat) {
    return evidence.holdings.contains(seat) && evidence.holdings.at(seat).last != 0;
  };
  if (std::ranges::none_of(revival.seats, has_log)) {
    return fail("none of its last known hosts, {}, has any of its log. Start them",
                fmt::join(revival.seats, ", "));
  }
  revival.forced = true;
  Lineage& lineage = revival.lineage;
  if (lineage.is_fresh()) lineage.first_seats = revival.seats;
  for (const auto& [host, holding] : evidence.holdings) {
    lineage.forced_recoveries =
        std::max(lineage.forced_recoveries, holding.config.lineage.forced_recoveries + 1);
  }
  return revival;
}

}  // namespace tercet::controller
