#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "cluster/api/names.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/fleet/archiver_advice.h"
#include "tools/fleet/status_summary.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

// Such as "h1 h2(slow, 140 ms) h3 +h7(catching-up)".
std::string describe_replicas(const api::GuestView& guest) {
  std::vector<std::string> words;
  for (const api::ReplicaView& replica : guest.replicas) {
    std::string& word = words.emplace_back((replica.learner ? "+" : "") + replica.host);
    if (replica.state == "slow") {
      word += fmt::format("(slow, {:.0f} ms)", replica.lag_ms);
    } else if (replica.state != "voting") {
      word += fmt::format("({})", replica.state);
    } else if (replica.late) {
      word += "(late)";
    }
  }
  if (guest.seats == kMostSeats) {
    words.push_back(guest.standby_state == "ready"
                        ? guest.standby
                        : fmt::format("{}({})", guest.standby, guest.standby_state));
  } else if (!guest.standby.empty()) {
    words.push_back(
        fmt::format("[{} {}]", guest.standby,
                    guest.standby_state == "ready" ? "stands by" : guest.standby_state));
  }
  if (!guest.reserve.empty()) {
    words.push_back(
        fmt::format("[{} {}]", guest.reserve,
                    guest.reserve_state == "ready" ? "in reserve" : guest.reserve_state));
  }
  return fmt::to_string(fmt::join(words, " "));
}

void print_nodes(const api::ClusterView& status) {
  Table table = {{"NODE", "ROLE", "MACHINE", "PID", "RELEASE", "STATE", "WORK"}};
  const auto add = [&](const api::NodeView& node, const char* role, std::string work) {
    table.push_back(
        {node.id, role, node.zone.empty() ? node.machine : node.zone + "/" + node.machine,
         std::to_string(node.pid), fleet::release_of(node), node.state, std::move(work)});
  };
  for (const auto& node : status.controllers) {
    add(node, "controller", node.leader ? "leader" : "standby");
  }
  for (const auto& node : status.gateways) {
    add(node, "gateway",
        fmt::format("{} at {}{}", counted(node.guests, "guest", "guests"), node.url,
                    node.tenant.empty() ? "" : ", only for " + node.tenant));
  }
  for (const auto& node : status.archivers) {
    add(node, "archiver",
        fmt::format("{} in {} MiB, of set {}", counted(node.guests, "guest", "guests"),
                    node.bytes >> 20, node.set));
  }
  for (const auto& node : status.hosts) {
    add(node, "host", fmt::format("{} of {} slots", node.replicas, node.slots));
  }
  print_table(table);
}

std::string describe(const std::optional<LeakBound>& bound) {
  if (!bound) return "no bound";
  return fmt::format("{:.0f} bits + {:.3g} bit/s", bound->burst_bits, bound->bits_per_second);
}

// One guest's need may come from its own work, and a need that leads to no debt does no harm.
void warn_of_a_short_deadline(const api::ClusterView& status) {
  constexpr double kBitsOfADebtor = kDebtBands.front().bits / 2.0;
  std::vector<double> needs;
  size_t measured = 0;
  bool is_paid_for = false;
  for (const api::GuestView& guest : status.guests) {
    measured += guest.deadline_needed_ms > 0;
    if (guest.deadline_needed_ms <= guest.deadline_ms) continue;
    needs.push_back(guest.deadline_needed_ms);
    is_paid_for |= guest.bits_owed > kBitsOfADebtor || guest.rung > 0;
  }
  if (!is_paid_for || 2 * needs.size() <= measured) return;
  std::ranges::sort(needs);
  fmt::print(
      "The deadline is too short for these machines: {} of {} guests at work need more, typically "
      "{:.0f} ms. Restart the controllers with a longer --deadline, which `tercet deadline` "
      "measures.\n\n",
      needs.size(), measured, std::ceil(needs[needs.size() / 2]));
}

void print_leaks(const api::ClusterView& status) {
  Table guests = {{"GUEST", "SLIPS", "LEFT", "DEADLINE", "RUNG", "BITS OWED",
                   "ONE HOST TELLS AT MOST", "SLIPS ON THIS GATEWAY"}};
  for (const api::GuestView& guest : status.guests) {
    if (!guest.leak_bound) {
      const bool control = guest.timing != api::kTimingRules.front();
      guests.push_back({guest.name, "-", "-", "-", "-", "-", describe(guest.leak_bound),
                        control ? "it has --timing " + guest.timing : "it has --release at-once"});
      continue;
    }
    std::vector<std::string> kinds;
    for (const auto& [kind, slips] : guest.slips_by_kind) {
      kinds.push_back(fmt::format("{} {}", slips, kind));
    }
    std::string rung = std::to_string(guest.rung);
    if (guest.slowdown > 0) {
      rung += fmt::format(", at {}% of its speed", slowed_mips(100, guest.slowdown));
    }
    guests.push_back({guest.name, std::to_string(guest.slips),
                      fmt::format("{} of {}", guest.slips_left, guest.slip_budget),
                      fmt::format("{} ms", guest.deadline_ms), rung,
                      fmt::format("{:.0f}", guest.bits_owed), describe(guest.leak_bound),
                      fmt::to_string(fmt::join(kinds, ", "))});
  }
  print_table(guests);
  warn_of_a_short_deadline(status);

  Table tenants = {{"TENANT", "GUESTS", "SHARES", "FREE SHARES IN DEBT", "ONE HOST TELLS AT MOST"}};
  for (const api::QuotaView& quota : status.quotas) {
    tenants.push_back({quota.tenant, fmt::format("{} of {}", quota.guests, quota.max_guests),
                       std::to_string(quota.shares), std::to_string(quota.free_shares_in_debt),
                       describe(quota.leak_bound)});
  }
  print_table(tenants);
}

// A leader of the last release names no hold.
bool is_being_stopped(const api::GuestView& guest) {
  return guest.stopping || guest.hold == "draining" || guest.hold == "stopping";
}

std::string state_of(const api::GuestView& guest) {
  if (!guest.awaits_review || guest.state != "serving") return guest.state;
  return is_being_stopped(guest) ? "stopping" : "in review";
}

void print_guests(const api::ClusterView& status) {
  Table table = {
      {"GUEST", "STATE", "REPLICAS", "REPLIES", "LATE MEDIANS", "MISSED TICKS", "REBUILDS", "URL"}};
  Table for_tenant = {{"GUEST", "STATE", "URL"}};
  for (const api::GuestView& guest : status.guests) {
    table.push_back({guest.name, state_of(guest), describe_replicas(guest),
                     std::to_string(guest.replies), std::to_string(guest.late_medians),
                     std::to_string(guest.missed_ticks), std::to_string(guest.rebuilds),
                     guest.url});
    for_tenant.push_back({guest.name, state_of(guest), guest.url});
  }
  print_table(status.is_for_tenant() ? for_tenant : table);
  if (!status.is_for_tenant()) print_leaks(status);

  for (const api::GuestView& guest : status.guests) {
    if (!guest.reason.empty())
      fmt::print("{} is {}: {}\n", guest.name, state_of(guest), guest.reason);
    if (guest.hold == "salvage") {
      fmt::print("{0} takes no request until the operator's `tercet recover {0} --force` ends.\n",
                 guest.name);
    } else if (guest.awaits_review && !is_being_stopped(guest)) {
      fmt::print("{0} takes no request until you release it: see `tercet calls {0}`.\n",
                 guest.name);
    }
    if (guest.slowed) {
      fmt::print(
          "{0} is slowed, since its work takes longer than its clock says: see `tercet usage "
          "{0}`.\n",
          guest.name);
    }
    if (guest.store_full || guest.data_used_percent >= 70) {
      fmt::print("{} uses {}% of its --data-mib{}: delete some data, or raise that.\n", guest.name,
                 guest.data_used_percent, guest.store_full ? ", and its store is full" : "");
    }
    if (!guest.waiting.empty()) fmt::print("{} {}.\n", guest.name, guest.waiting);
    if (guest.crashes_that_dropped_work > 0 || guest.dropped_results > 0) {
      fmt::print(
          "{0} has dropped work with its memory. Crashes that did so: {1}. Results of calls that "
          "it may not have booked: {2}. `tercet logs {0}` names those calls.\n",
          guest.name, guest.crashes_that_dropped_work, guest.dropped_results);
    }
    warn_if_without_standby(guest, stdout);
    if (guest.displaced) {
      fmt::print("{} shares gateway {} with other tenants, though {} has one of its own.\n",
                 guest.name, guest.gateway, guest.tenant);
    }
    if (!guest.last_diverged.empty()) {
      fmt::print("{} last diverged on {}, and was outvoted.\n", guest.name, guest.last_diverged);
    }
  }
  fmt::print("{}", describe_missing_shards(status.guests));
  if (status.guests.empty()) fmt::print("No guests. `tercet deploy NAME FILE.wasm` starts one.\n");
}

// These come from the gateways. In the leader's status, they would show when it hears reports,
// which a host can choose. Each is one of the 50 requests that a tenant may make in a second.
void print_holds_and_feeds(const client::Cluster& cluster, const api::ClusterView& status) {
  constexpr size_t kMostGuestsAsked = 10;
  const bool shows_holds = status.is_for_tenant() && status.guests.size() <= kMostGuestsAsked;
  size_t asked = 0;
  for (const api::GuestView& guest : status.guests) {
    const bool is_serving = guest.state == "serving";
    if (guest.feed.empty() ? !shows_holds || !is_serving : !is_serving && guest.state != "halted")
      continue;
    if (++asked > kMostGuestsAsked)
      return fmt::print("`tercet usage NAME` shows the other guests' feeds.\n");
    const Result<api::UsageView> usage = cluster.call(api::verbs::kUsage, guest.name);
    if (!usage) return;  // Each of the others might take as long to fail.
    if (shows_holds) print_holds(guest.name, *usage);
    print_feed(guest.name, *usage);
  }
}

void print_spare_room(const api::ClusterView& status) {
  if (status.guests_without_spare > 0) {
    fmt::print(
        "{} would pause if the wrong host or machine failed: add hosts to make spare room.\n",
        counted(status.guests_without_spare, "guest", "guests"));
  } else if (status.spare_machines > 0) {
    fmt::print(
        "There is room to lose {}{}.\n", counted(status.spare_machines, "machine", "machines"),
        status.spare_zones > 0 ? ", or " + counted(status.spare_zones, "zone", "zones") : "");
  }
  if (status.zones >= kSeats && status.spare_zones == 0) {
    fmt::print("Guests would stay paused if a zone were lost: add hosts to make spare room.\n");
  }
  if (status.guests_sharing_a_zone > 0) {
    fmt::print("{} two seats in one zone, until a third zone has room.\n",
               counted(status.guests_sharing_a_zone, "guest has", "guests have"));
  }
}

// Such as "Placement has yielded for 2 guests on a host with ...: shop (on h1), till (on h1)."
void print_yields(const api::ClusterView& status, std::vector<std::string> api::YieldsView::*where,
                  std::string_view what, std::string_view preposition) {
  constexpr size_t kMostNamed = 5;
  std::vector<std::string> named;
  size_t count = 0;
  for (const api::GuestView& guest : status.guests) {
    const std::vector<std::string>& names = guest.yields.*where;
    if (names.empty()) continue;
    if (++count > kMostNamed) continue;
    named.push_back(fmt::format("{} ({}{})", guest.name, preposition, fmt::join(names, " ")));
  }
  if (count == 0) return;
  if (count > kMostNamed) named.emplace_back("and more in --json");
  fmt::print("Placement has yielded for {} {}: {}.\n", counted(count, "guest", "guests"), what,
             fmt::join(named, ", "));
}

void print_yields(const api::ClusterView& status) {
  print_yields(status, &api::YieldsView::meets_own_on, "on a host with another of the same tenant",
               "on ");
  print_yields(status, &api::YieldsView::covered_by, "with another tenant on two hosts", "tenant ");
  print_yields(status, &api::YieldsView::shares_gateway_on,
               "with another tenant on both a host and the gateway", "on ");
}

void print_upgrade_under_way(const api::ClusterView& status) {
  std::vector<std::string> behind;
  size_t ahead = 0;
  const auto sort = [&](const auto& nodes) {
    for (const api::NodeView& node : nodes) {
      node.newest_format > status.format ? void(++ahead) : behind.push_back(node.id);
    }
  };
  sort(status.controllers);
  sort(status.gateways);
  sort(status.archivers);
  sort(status.hosts);
  if (ahead == 0) return;
  std::string_view awaited = "run the new release";
  if (behind.empty()) {
    awaited = "archivers are up";
    for (const api::ArchiverView& archiver : status.archivers) {
      if (archiver.state != "up") behind.push_back(archiver.id);
    }
  }
  if (behind.empty()) return;
  fmt::print("The cluster keeps format {} until these {}, or are forgotten: {}.\n", status.format,
             awaited, fmt::join(behind, " "));
}

void print_archive_lags(const api::ClusterView& status) {
  for (const std::string& line : fleet::advise_on_archivers(status)) fmt::print("{}\n", line);
  for (const api::GuestView& guest : status.guests) {
    if (fleet::lacks_archivers(status, guest))
      fmt::print("{} has no archivers, so a lost site would lose it. Start most of a set.\n",
                 guest.name);
    if (guest.archive.lag_ms < 2000) continue;
    fmt::print(
        "The archive is {:.0f} s behind {}, whose calls wait. See the archivers {}. If they are "
        "full, give them room, or restart them in turn with a shorter --keep-stopped.\n",
        guest.archive.lag_ms / 1000, guest.name, fmt::join(guest.archive.behind, ", "));
  }
}

void print_kept_replicas(const api::ClusterView& status) {
  std::map<uint64_t, std::vector<std::string>> rows;
  for (const api::HostView& host : status.hosts) {
    for (const auto& [id, name] : host.kept) {
      std::vector<std::string>& row = rows[id];
      if (row.empty()) row = {"?", std::to_string(id), ""};
      if (!name.empty()) row.front() = name;
      row.back() += (row.back().empty() ? "" : " ") + host.id;
    }
  }
  if (rows.empty()) return;
  Table table = {{"KEPT, NOT SERVED", "ID", "HOSTS"}};
  for (const auto& [id, row] : rows) table.push_back(row);
  fmt::print("\n");
  print_table(table);
  fmt::print(
      "etcd does not list these replicas, or is older than they are. If etcd was restored from a "
      "copy and you have a newer one, put that back. `tercet discard ID` deletes them.\n");
}

void print_damaged_records(const api::ClusterView& status) {
  for (const auto& [key, damage, remedy] : status.damaged_records) {
    fmt::print("{} in etcd is damaged ({}): {}.\n", harmless(key), harmless(damage), remedy);
  }
}

}  // namespace

void add_status(Command root) {
  Command command = root.subcommand("status", "Show the nodes and the guests");
  auto& json = command.keep<bool>();
  auto& only_summary = command.keep<bool>();
  command.flag("--summary", only_summary, "Only the first lines, without each node and guest");
  auto& only_gateways = command.keep<bool>();
  command.flag("--gateways", only_gateways, "Only the gateways, which costs the leader little");
  add_json_flag(command, json);

  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    if (only_gateways) {
      return cluster.gateways().map([&](const std::vector<api::GatewayView>& gateways) {
        json ? print_json(gateways) : print_nodes({.gateways = gateways});
      });
    }
    const Result<api::ClusterView> status = cluster.status();
    TERCET_TRY(status);
    if (!json) {
      if (!status->is_for_tenant()) {
        fmt::print("{}", fleet::summarize_status(*status));
        const auto faults = fleet::find_etcd_faults(cluster);
        for (const std::string& fault : faults.value_or(std::vector<std::string>()))
          fmt::print("{}\n", harmless(fault));
        print_spare_room(*status);
        if (only_summary) return {};
        fmt::print("\n");
      }
      print_nodes(*status);
      print_guests(*status);
      print_holds_and_feeds(cluster, *status);
      print_yields(*status);
      print_upgrade_under_way(*status);
      print_kept_replicas(*status);
      print_damaged_records(*status);
      print_archive_lags(*status);
    } else if (status->is_for_tenant()) {
      print_json(api::TenantView{{status->guests.begin(), status->guests.end()}, status->site});
    } else {
      print_json(*status);
    }
    return {};
  });
}

}  // namespace tercet::cli
