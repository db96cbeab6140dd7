#include "tools/launch/local_cluster.h"

#include <algorithm>
#include <fstream>
#include <set>
#include <thread>

#include "common/base/files.h"
#include "common/base/json.h"
#include "controller/commands/host_name.h"
#include "controller/main/admission.h"
#include "node/core/node.h"
#include "platform/os/address.h"
#include "platform/partners/proxy_tunnel.h"
#include "tools/client/cluster.h"
#include "tools/launch/command_lines.h"
#include "tools/launch/folder_lock.h"

#include "common/base/clock.h"

namespace tercet::launch {
namespace {

namespace fs = std::filesystem;
using State = DetachedProcess::State;

// Since the last process became ready, so that a large cluster on few cores has the time it needs.
constexpr Duration kStartPatience = 30s;
constexpr Duration kRecoveryPatience = 5s;  // Some guests never recover without the operator.
constexpr Duration kStopPatience = 80s;     // A gateway stays a minute for its open calls.
constexpr Duration kPollPeriod = 25ms;

std::string last_line_of(const fs::path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// So that no setting is saved with which controllers cannot start, or which matches no call.
Result<> check_controllers_settings(const ClusterSettings& settings) {
  TERCET_TRY(controller::paced({}, settings.pacing));
  for (const std::string& origin : settings.tenant_calls)
    TERCET_TRY(net::OriginPattern::parse(origin));
  if (!settings.call_proxy.empty()) TERCET_TRY(net::CallProxy::parse(settings.call_proxy, {}, {}));
  for (const std::string& domain : settings.tenant_domains) {
    TERCET_TRY(controller::check_host_name(domain));
  }
  return {};
}

// The pids of the processes that the leading controller hears from.
std::set<int64_t> joined(const api::ClusterView& status) {
  std::set<int64_t> pids;
  const auto add = [&](const auto& nodes) {
    for (const api::NodeView& node : nodes) {
      if (node.state != "down") pids.insert(node.pid);
    }
  };
  add(status.hosts);
  add(status.gateways);
  add(status.controllers);
  add(status.archivers);
  return pids;
}

}  // namespace

Result<LocalCluster> LocalCluster::find(const fs::path& folder) {
  const Result<Bytes> text = read_file(folder / "layout.json");
  if (!text) return fail("{}. Give the --dir that `tercet up` was given", text.error().message);
  Result<Layout> layout = json::parse<Layout>(*text);
  if (!layout) return fail("{}/layout.json: {}", folder.string(), layout.error().message);
  return LocalCluster(fs::canonical(folder), std::move(*layout));
}

Result<LocalCluster> LocalCluster::prepare(const fs::path& folder, const ClusterSettings& settings,
                                           const WasGiven& was_given, const Size& size) {
  for (const char* part : {"logs", "run", "hosts", "etcd", "records"}) {
    TERCET_TRY(make_private_folder(folder / part));
  }
  const auto lock = lock_folder(folder);
  Result<LocalCluster> cluster = fs::exists(folder / "layout.json")
                                     ? find(folder)
                                     : LocalCluster(fs::canonical(folder), {settings});
  TERCET_TRY(cluster);
  Layout& layout = cluster->layout_;
  const Result<bool> controllers_change = layout.settings.amend(settings, was_given);
  TERCET_TRY(controllers_change);
  TERCET_TRY(check_controllers_settings(layout.settings));
  TERCET_TRY(layout.grow_to(size, cluster->folder_));
  const node::ClusterCredentials credentials = local_credentials(folder);
  for (const Place& place : layout.places) {
    // The authority's certificate is the last file that a node is given.
    if (fs::exists(credentials.of(place.id()).tls_files().authority)) continue;
    TERCET_TRY(credentials.issue(identity_of(layout.settings, place),
                                 {node::reachable_name(layout.settings.bind)}));
  }
  if (*controllers_change) {
    // Before the layout is written, so that none runs on with the old if this command is killed.
    std::vector<Member> controllers = cluster->members();
    std::erase_if(controllers, [](const Member& one) { return one.place.role != "controller"; });
    TERCET_TRY(stop(controllers));
  }
  TERCET_TRY(write_private_file(folder / "layout.json", json::print_indented(layout) + '\n'));
  TERCET_TRY(cluster->write_cluster_file());
  return cluster;
}

Result<> LocalCluster::write_cluster_file() const {
  std::vector<std::string> controllers;
  for (const Place& place : layout_.all("controller")) {
    controllers.push_back(admin_url(layout_.settings, place));
  }
  Result<client::ClusterFile> file = describe_cluster(local_credentials(folder_), controllers);
  TERCET_TRY(file);
  file->record_dir = folder_ / "records";
  return file->write(cluster_file());
}

fs::path LocalCluster::log_of(const Place& place) const {
  return folder_ / "logs" / (place.id() + ".log");
}

fs::path LocalCluster::run_file_of(const Place& place) const {
  return folder_ / "run" / (place.id() + ".json");
}

std::vector<LocalCluster::Member> LocalCluster::members() const {
  std::vector<Member> members;
  for (const Place& place : layout_.places) {
    const auto process = read_file(run_file_of(place)).and_then(json::parse<DetachedProcess>);
    members.push_back({place, process.value_or(DetachedProcess{})});
  }
  return members;
}

bool LocalCluster::is_running() const {
  return std::ranges::any_of(
      members(), [](const Member& member) { return member.process.state() != State::kGone; });
}

Result<> LocalCluster::revive(Member& member) const {
  if (member.process.state() != State::kGone) return {};
  const Place& place = member.place;
  if (member.started_now) {
    return fail("{} {} stopped. {} ends:\n{}", place.role, place.id(), log_of(place).string(),
                last_line_of(log_of(place)));
  }
  const auto process = DetachedProcess::spawn(command_line(folder_, layout_, place), log_of(place));
  if (!process && place.role == "etcd") {
    return fail("{}. Install it: apt-get install etcd-server", process.error().message);
  }
  TERCET_TRY(process);
  member = {place, *process, /*started_now=*/true};
  return write_private_file(run_file_of(place), json::print(*process));
}

Result<api::ClusterView> LocalCluster::start_all_but(
    const std::vector<std::string>& left_out) const {
  // Two commands at once would both start a dead node, and `down` would know of only one of them.
  const auto lock = lock_folder(folder_);
  const bool was_running = is_running();
  std::vector<Member> all = members();
  std::erase_if(all, [&](const Member& member) {
    return local_credentials(folder_).of(member.place.id()).is_revoked() ||
           std::ranges::count(left_out, member.place.id()) > 0 ||
           std::ranges::count(left_out, member.place.role) > 0;
  });
  Result<api::ClusterView> status = await_ready(all);
  if (!status && !was_running) (void)stop(all);
  return status;
}

// A gateway is ready a moment before it has been given its guests, and refuses their requests. An
// archiver is ready a moment before it has heard its peers.
bool LocalCluster::is_settling(const std::vector<Member>& members, const api::ClusterView& status) {
  const auto has_just_started = [&](const std::string& id) {
    return std::ranges::any_of(members, [&](const Member& member) {
      return member.started_now && member.place.id() == id;
    });
  };
  const auto awaits_gateway = [&](const api::GuestView& guest) {
    return guest.state == "recovering" && has_just_started(guest.gateway);
  };
  const auto awaits_peers = [&](const api::ArchiverView& archiver) {
    // In a new cluster they begin to hear each other only once the format has risen.
    const bool awaits_format = status.guests.empty() && status.format < archiver.newest_format &&
                               std::ranges::all_of(members, &Member::started_now);
    return (awaits_format || !archiver.counts) && has_just_started(archiver.id);
  };
  return std::ranges::any_of(status.guests, awaits_gateway) ||
         std::ranges::any_of(status.archivers, awaits_peers);
}

// Looks for the dead in every round: one that was killed a moment ago may have seemed alive. One
// that is stopping is waited for, and then started again.
Result<api::ClusterView> LocalCluster::await_ready(std::vector<Member>& members) const {
  const Result<client::Cluster> cluster = client::Cluster::open(cluster_file());
  TERCET_TRY(cluster);
  std::set<int64_t> answering;
  std::optional<RealTime> etcd_started;
  const RealTime began = real_now();
  for (RealTime progress = began;; std::this_thread::sleep_for(kPollPeriod)) {
    std::vector<const Member*> asked;
    std::vector<api::NodeView> ports;
    for (Member& member : members) {
      const bool was_started = member.started_now;
      TERCET_TRY(revive(member));
      if (member.started_now != was_started) {
        progress = real_now();
        if (member.place.role == "etcd") etcd_started = progress;
      }
      if (member.place.role == "etcd" || answering.contains(member.process.pid)) continue;
      if (!member.started_now && member.process.state() == State::kSuspended) continue;
      asked.push_back(&member);
      ports.push_back(
          {.id = member.place.id(), .admin_url = admin_url(layout_.settings, member.place)});
    }

    const Member* awaited = nullptr;
    const std::vector<client::Readiness> health = cluster->health(ports);
    for (size_t at = 0; at < asked.size(); ++at) {
      const auto enough =
          asked[at]->started_now ? client::Readiness::kReady : client::Readiness::kAlive;
      if (health[at] < enough) {
        awaited = asked[at];
        if (health[at] == client::Readiness::kStopping && real_now() - began < kStopPatience)
          progress = real_now();
      } else {
        answering.insert(asked[at]->process.pid);
        progress = real_now();
      }
    }
    if (!awaited) {
      const RealTime asked_at = real_now();
      Result<api::ClusterView> status = cluster->status();
      const std::set<int64_t> known = status.map(joined).value_or(std::set<int64_t>{});
      for (const Member& member : members) {
        const bool is_node = member.place.role != "etcd";
        if (member.started_now && is_node && !known.contains(member.process.pid)) awaited = &member;
      }
      const bool early = status && is_settling(members, *status);
      if (!awaited && early && real_now() - progress < kRecoveryPatience) continue;
      // A leader that has outlived etcd answers from memory, and can change nothing yet.
      const bool takes_commands =
          status &&
          (!etcd_started || asked_at - from_milliseconds(status->etcd_silence_ms) > *etcd_started);
      if (!awaited && (takes_commands || real_now() - progress > kStartPatience)) return status;
    }
    if (awaited && real_now() - progress > kStartPatience) {
      return fail("{} {} did not become ready. See {} and the logs beside it", awaited->place.role,
                  awaited->place.id(), log_of(awaited->place).string());
    }
  }
}

Result<> LocalCluster::restart(const std::string& id) const {
  const auto lock = lock_folder(folder_);
  std::vector<Member> one = members();
  std::erase_if(one, [&](const Member& member) { return member.place.id() != id; });
  TERCET_TRY(stop(one));
  return await_ready(one).map([](const api::ClusterView&) {});
}

Result<size_t> LocalCluster::stop() const {
  const auto lock = lock_folder(folder_);
  return stop(members());
}

// Controllers go first, so that they do not set about replacing the others.
Result<size_t> LocalCluster::stop(const std::vector<Member>& members) {
  size_t stopped = 0;
  for (const char* role : {"controller", "gateway", "host", "archiver", "etcd"}) {
    std::vector<DetachedProcess> left;
    const auto is_gone = [](const DetachedProcess& process) {
      return process.state() == State::kGone;
    };
    for (const Member& member : members) {
      if (member.place.role == role && !is_gone(member.process)) left.push_back(member.process);
    }
    stopped += left.size();
    TERCET_TRY(stop_processes(std::move(left), role));
  }
  return stopped;
}

Result<client::ClusterFile> describe_cluster(const node::ClusterCredentials& credentials,
                                             const std::vector<std::string>& controllers) {
  const Result<std::string> token = credentials.operator_token();
  TERCET_TRY(token);
  const Result<Bytes> authority = read_file(credentials.authority());
  TERCET_TRY(authority);
  return client::ClusterFile{controllers, *token, *authority, {}, fs::absolute(credentials.folder)};
}

}  // namespace tercet::launch
