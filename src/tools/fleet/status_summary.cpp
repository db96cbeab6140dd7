#include "tools/fleet/status_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>

#include "tools/fleet/selection.h"

namespace tercet::fleet {
namespace {

using Phrases = std::vector<std::string>;

// As many as fit on a line, as in "a, b and 7 more".
std::string abridge(const Phrases& phrases) {
  constexpr size_t kRoom = 52;
  std::string text;
  for (size_t at = 0; at < phrases.size(); ++at) {
    if (at > 0 && text.size() + phrases[at].size() > kRoom) {
      return fmt::format("{} and {} more", text, phrases.size() - at);
    }
    text += (at > 0 ? ", " : "") + phrases[at];
  }
  return text;
}

// Such as "594 up, 6 down".
template <class Item>
std::string count_states(const std::vector<Item>& items, const std::string& usual) {
  if (items.empty()) return "";
  std::map<std::string, size_t> counts;
  for (const Item& item : items) ++counts[item.state];
  std::string text = fmt::format("{} {}", counts[usual], usual);
  counts.erase(usual);
  for (const auto& [state, count] : counts) text += fmt::format(", {} {}", count, state);
  return text;
}

// A zone or a machine stands for its nodes, if it has several and all of them match.
std::string name_nodes(const std::vector<api::NodeView>& nodes,
                       const std::function<bool(const api::NodeView&)>& matches) {
  const auto places_of = [](const api::NodeView& node) {
    Phrases places = {"machine " + node.machine};
    if (!node.zone.empty()) places.insert(places.begin(), "zone " + node.zone);
    return places;
  };
  std::map<std::string, std::pair<size_t, size_t>> matching_of_all;
  for (const api::NodeView& node : nodes) {
    for (const std::string& place : places_of(node)) {
      matching_of_all[place].first += matches(node) ? 1 : 0;
      ++matching_of_all[place].second;
    }
  }
  Phrases names;
  for (const api::NodeView& node : nodes) {
    if (!matches(node)) continue;
    const Phrases places = places_of(node);
    const auto whole = std::ranges::find_if(places, [&](const std::string& place) {
      const auto [matching, all] = matching_of_all[place];
      return all > 1 && matching == all;
    });
    const std::string& name = whole == places.end() ? node.id : *whole;
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return abridge(names);
}

std::string name_guests(const api::ClusterView& status,
                        const std::function<bool(const api::GuestView&)>& matches) {
  Phrases names;
  for (const api::GuestView& guest : status.guests) {
    if (matches(guest)) names.push_back(guest.name);
  }
  return abridge(names);
}

std::string describe_hosts(const api::ClusterView& status) {
  uint64_t replicas = 0;
  uint64_t slots = 0;
  for (const api::HostView& host : status.hosts) {
    if (host.state != "up") continue;
    replicas += host.replicas;
    slots += host.slots;
  }
  if (status.hosts.empty()) return "none";
  return fmt::format("{}; {} of {} slots in use", count_states(status.hosts, "up"), replicas,
                     slots);
}

std::string describe_zones(const api::ClusterView& status) {
  std::map<std::string, size_t> hosts_up;
  for (const api::HostView& host : status.hosts) {
    if (!host.zone.empty()) hosts_up[host.zone] += host.state == "up" ? 1 : 0;
  }
  Phrases zones;
  for (const auto& [zone, count] : hosts_up) zones.push_back(fmt::format("{} in {}", count, zone));
  return abridge(zones);
}

std::string describe_controllers(const api::ClusterView& status) {
  const auto leader = std::ranges::find_if(status.controllers, &api::ControllerView::leader);
  return count_states(status.controllers, "up") +
         (leader == status.controllers.end() ? "" : "; " + leader->id + " leads");
}

// Empty unless they differ.
std::string describe_releases(const api::ClusterView& status) {
  std::map<std::string, size_t> counts;
  for (const api::NodeView& node : all_nodes(status)) ++counts[release_of(node)];
  Phrases releases;
  for (const auto& [release, count] : counts)
    releases.push_back(fmt::format("{} on {}", count, release));
  return releases.size() > 1 ? abridge(releases) : "";
}

std::string describe_silence(const api::ClusterView& status) {
  constexpr double kLongestUsualMs = 2000;
  if (status.etcd_silence_ms < kLongestUsualMs) return "";
  return fmt::format("no write for {:.0f} s, so nothing is repaired",
                     status.etcd_silence_ms / 1000);
}

std::string describe_records(const api::ClusterView& status) {
  size_t kept = 0;
  for (const api::HostView& host : status.hosts) kept += host.kept.size();
  if (kept + status.damaged_records.size() == 0) return "";
  return fmt::format("damaged records: {}; replicas that it does not list: {}",
                     status.damaged_records.size(), kept);
}

}  // namespace

std::string release_of(const api::NodeView& node) {
  return node.release.empty() ? "<0.4.0" : node.release;
}

bool lacks_archivers(const api::ClusterView& status, const api::GuestView& guest) {
  return guest.archive.archivers.empty() && guest.state != "quarantined" &&
         !(status.archivers.empty() && guest.archive.behind.empty());
}

Result<std::vector<std::string>> find_etcd_faults(const client::Cluster& cluster) {
  const auto list_faults = [](const auto& members) {
    Phrases faults;
    for (const auto& member : members) {
      if (!member.fault.empty())
        faults.push_back(fmt::format("etcd at {}: {}", member.endpoint, member.fault));
    }
    return faults;
  };
  return cluster.call(api::verbs::kEtcdHealth).map(list_faults);
}

std::string summarize_status(const api::ClusterView& status) {
  using Guest = api::GuestView;
  std::vector<api::ReplicaView> replicas;
  for (const Guest& guest : status.guests) {
    replicas.insert(replicas.end(), guest.replicas.begin(), guest.replicas.end());
  }
  const auto is_down = [](const api::NodeView& node) { return node.state == "down"; };
  const auto drains = [](const api::NodeView& node) { return node.state.starts_with("drain"); };
  const auto is_out = [](const Guest& guest) {
    return guest.awaits_review || (guest.state != "serving" && guest.state != "starting");
  };
  const std::pair<const char*, std::string> lines[] = {
      {"Guests:", count_states(status.guests, "serving")},
      {"Replicas:", count_states(replicas, "voting")},
      {"Hosts:", describe_hosts(status)},
      {"Hosts up:", describe_zones(status)},
      {"Gateways:", status.gateways.empty() ? "none" : count_states(status.gateways, "up")},
      {"Archivers:", count_states(status.archivers, "up")},
      {"Controllers:", describe_controllers(status)},
      {"Releases:", describe_releases(status)},
      {"etcd:", describe_silence(status)},
      {"etcd:", describe_records(status)},
      {"Down:", name_nodes(all_nodes(status), is_down)},
      {"Draining:", name_nodes({status.hosts.begin(), status.hosts.end()}, drains)},
      {"Unavailable:", name_guests(status, is_out)},
      {"Unarchived:", name_guests(status, std::bind_front(lacks_archivers, std::cref(status)))},
      {"On a rung:", name_guests(status, [](const Guest& guest) { return guest.rung > 0; })},
      {"Slowed:", name_guests(status, [](const Guest& guest) { return guest.slowed; })},
      {"Store full:", name_guests(status, [](const Guest& guest) { return guest.store_full; })},
  };
  std::string summary;
  for (const auto& [title, text] : lines) {
    if (!text.empty()) summary += fmt::format("{:13}{}\n", title, text);
  }
  return summary;
}

}  // namespace tercet::fleet
