#include <algorithm>
#include <set>
#include <thread>

#include "common/base/clock.h"
#include "platform/tls/credentials.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/launch/command_lines.h"
#include "tools/launch/folder_lock.h"
#include "tools/launch/local_cluster.h"
#include "tools/rotation/laggards.h"
#include "tools/rotation/rotation.h"

namespace tercet::cli {
namespace {

namespace fs = std::filesystem;
using rotation::Laggard;
using rotation::Rotation;

struct RotateArguments {
  std::string subject;
  std::string folder;
  uint32_t days = net::kValidDays;
  std::vector<std::string> without;
  Duration patience = 30s;
  bool offline = false;
  bool json = false;
};

struct RotationReport {
  bool finished = false;
  uint32_t step = 0;
  uint32_t steps = 0;
  bool restart_etcd = false;
  std::string done;

  TERCET_FIELDS(finished, step, steps, restart_etcd, done)
};

class Rotator {
 public:
  explicit Rotator(const RotateArguments& options)
      : options_(options),
        local_(launch::LocalCluster::find(options.folder)),
        credentials_(local_ ? launch::local_credentials(options.folder)
                            : node::ClusterCredentials{options.folder}) {}

  // Takes as many steps as it can without the operator.
  Result<RotationReport> run() const {
    // Two runs would mix the files of two new authorities.
    const launch::FolderLock lock = launch::lock_folder(credentials_.folder);
    TERCET_TRY(open_cluster());
    Result<Rotation> rotation = Rotation::open(credentials_, options_.subject, options_.days);
    TERCET_TRY(rotation);
    TERCET_TRY(list_revoked());
    std::string age = tell_age(*rotation), preface;
    while (true) {
      const bool is_whole = rotation->steps_taken() == rotation->steps_begun();
      if (is_whole && rotation->steps_taken() > 0) TERCET_TRY(await_everybody());
      const Result<std::set<std::string>> revoked = list_revoked();
      TERCET_TRY(revoked);
      if (rotation->steps_taken() == rotation->steps()) {
        const std::optional<std::string> leak = rotation->find_leak(*revoked);
        TERCET_TRY(rotation->finish());
        if (!leak) break;
        age.clear();
        preface = fmt::format(
            "{} was revoked after the last rotation had given it the new credentials, so another "
            "has begun. ",
            *leak);
        rotation = Rotation::open(credentials_, options_.subject, options_.days);
        TERCET_TRY(rotation);
      }
      TERCET_TRY(take_step(*rotation, *revoked));
      if (!local_ && !options_.offline) return instructions(*rotation, preface);
    }
    return RotationReport{true, rotation->steps(), rotation->steps(), false, farewell() + age};
  }

 private:
  fs::path cluster_file() const { return fs::path(options_.folder) / "cluster.json"; }

  // cluster.json follows the folder.
  Result<client::Cluster> open_cluster() const {
    Result<client::Cluster> cluster = client::Cluster::open(cluster_file());
    TERCET_TRY(cluster);
    Result<client::ClusterFile> file =
        launch::describe_cluster(credentials_, cluster->file().controllers);
    TERCET_TRY(file);
    if (file->token == cluster->file().token && file->authority == cluster->file().authority)
      return cluster;
    file->record_dir = cluster->file().record_dir;
    TERCET_TRY(file->write(cluster_file()));
    return client::Cluster::open(std::move(*file));
  }

  // A rotation that was left unfinished for months ends as if it were new.
  static std::string tell_age(const Rotation& rotation) {
    if (rotation.steps_begun() == 0) return {};
    return fmt::format(
        " This rotation began {}. If anything was stolen since then, or has aged, run another.",
        rotation.began_at().empty() ? "under an earlier release" : "at " + rotation.began_at());
  }

  // It marks their folders too, since they may have been revoked from another machine.
  Result<std::set<std::string>> list_revoked() const {
    if (options_.offline) return list_marked_as_revoked();
    const auto revoked = open_cluster().and_then(
        [](const client::Cluster& opened) { return opened.call(api::verbs::kRevokedNodes); });
    if (!revoked)
      return fail("{}. For a cluster that cannot run, see --offline", revoked.error().message);
    for (const std::string& id : *revoked) {
      if (fs::exists(credentials_.of(id).folder)) TERCET_TRY(credentials_.of(id).mark_revoked());
    }
    std::set<std::string> all = list_marked_as_revoked();
    all.insert(revoked->begin(), revoked->end());
    return all;
  }

  std::set<std::string> list_marked_as_revoked() const {
    std::set<std::string> marked;
    std::error_code no_nodes;
    for (const fs::path& folder : fs::directory_iterator(credentials_.folder / "nodes", no_nodes)) {
      if (node::Credentials{folder}.is_revoked()) marked.insert(folder.filename());
    }
    return marked;
  }

  Result<> take_step(Rotation& rotation, const std::set<std::string>& revoked) const {
    const std::string change = rotation.describe(rotation.steps_taken() + 1);
    if (!options_.offline && rotation.steps_taken() == rotation.steps_begun()) {
      TERCET_TRY(open_cluster().and_then([&](const client::Cluster& cluster) {
        return cluster.call(api::verbs::kNoteRotation, {}, {options_.subject, change});
      }));
    }
    // `tercet up` locks this folder while it issues certificates.
    const auto lock = local_ ? std::optional(launch::lock_folder(options_.folder)) : std::nullopt;
    TERCET_TRY(rotation.take_step(revoked));
    return open_cluster().map([](const client::Cluster&) {});
  }

  // A local node that is down will read its files when it starts.
  bool may_leave_out(const Laggard& laggard) const {
    return (local_ && laggard.kind == Laggard::Kind::kDown) ||
           std::ranges::count(options_.without, laggard.node) > 0;
  }

  Result<> await_everybody() const {
    if (options_.offline) return {};
    const Result<client::Cluster> cluster = open_cluster();
    TERCET_TRY(cluster);
    std::set<std::string> restarted;
    for (RealTime deadline = real_now() + options_.patience;; std::this_thread::sleep_for(200ms)) {
      auto laggards = rotation::find_laggards(*cluster, credentials_);
      if (laggards) std::erase_if(*laggards, std::bind_front(&Rotator::may_leave_out, this));
      if (laggards && laggards->empty()) return {};
      // One at a time, and only while all the others answer.
      const auto is_due = [](const Laggard& each) {
        return each.kind == Laggard::Kind::kNeedsRestart;
      };
      if (local_ && laggards && std::ranges::all_of(*laggards, is_due) &&
          restarted.insert(laggards->front().node).second) {
        TERCET_TRY(local_->restart(laggards->front().node));
        deadline = real_now() + options_.patience;
      } else if (real_now() >= deadline) {
        return laggards.and_then(complain);
      }
    }
  }

  static Result<> complain(const std::vector<Laggard>& laggards) {
    std::string lines;
    for (const Laggard& laggard : laggards)
      lines += fmt::format("\n  {}: {}", laggard.node, laggard.reason);
    return fail(
        "the next step would shut these out. Mend that and run this again, or give --without for "
        "each that is down or lost:{}",
        harmless(lines));
  }

  RotationReport instructions(const Rotation& rotation, const std::string& preface) const {
    const uint32_t step = rotation.steps_taken();
    const bool restart = rotation.restarts_etcd(step);
    const std::string holders =
        options_.subject == rotation::kAuthority && step == 1
            ? fmt::format(
                  " Before the next step, tenants and Prometheus must come to trust {} too, and so "
                  "must the clients of any gateway that has no certificate of your own.",
                  credentials_.authority().string())
            : "";
    const std::string copying =
        fs::exists(fs::path(options_.folder) / "machines")
            ? fmt::format("Run `tercet fleet` again, and copy each folder in {}/machines",
                          options_.folder)
            : fmt::format("Copy each folder in {}/nodes", options_.folder);
    return {false, step, rotation.steps(), restart,
            fmt::format("{}Wrote the files ({}). {} to its machine.{}{} Then run this again.",
                        preface, rotation.describe(step), copying,
                        restart ? " Restart the members of etcd, one at a time." : "", holders)};
  }

  std::string farewell() const {
    std::string what = fmt::format("Replaced the {}.", options_.subject);
    if (options_.offline)
      return what + " Give every node and member of etcd its folder before it starts.";
    if (options_.subject == rotation::kCertificates) return what;
    return fmt::format(
        "{} Copies of {} are out of date, and so is what `tercet prometheus` wrote.{}", what,
        cluster_file().string(),
        options_.subject == rotation::kAuthority
            ? " So is any client's copy of ca.crt, which still trusts the former keys."
            : "");
  }

  const RotateArguments& options_;
  const Result<launch::LocalCluster> local_;
  const node::ClusterCredentials credentials_;
};

}  // namespace

void add_rotate(Command root) {
  Command command = root.subcommand(
      "rotate",
      "Replace the authority, the nodes' certificates or the operator's token, while running");
  auto& options = command.keep<RotateArguments>();
  command.option("WHAT", &options.subject, "A new authority brings new certificates")
      .one_of({rotation::kAuthority, rotation::kCertificates, rotation::kToken})
      .required();
  command.option("--dir", &options.folder, "That of `tercet credentials`, or of `tercet up`")
      .value_name("DIR")
      .required();
  command.option("--days", &options.days, "How long new certificates last")
      .between(1, net::kValidDays);
  command.option("--without", &options.without, "Do not wait for this node or member of etcd")
      .value_name("NODE");
  command.option("--patience", &options.patience,
                 "How long to wait for nodes to take up their files");
  command.flag("--offline", options.offline,
               "Take all steps at once, for a cluster that is stopped. Nothing is recorded");
  add_json_flag(command, options.json);
  command.action([&] {
    return Rotator(options).run().map([&](const RotationReport& report) {
      options.json ? print_json(report) : fmt::print("{}\n", report.done);
    });
  });
}

}  // namespace tercet::cli
