#include "tools/fleet/machine_runner.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>

#include "common/base/clock.h"
#include "common/base/files.h"
#include "common/base/json.h"
#include "node/core/credentials.h"
#include "tools/fleet/node_folder.h"
#include "tools/launch/detached_process.h"
#include "tools/launch/folder_lock.h"

namespace tercet::fleet {
namespace {

namespace fs = std::filesystem;
using launch::DetachedProcess;

constexpr Duration kRestartDelay = 1s;

struct NodeSetup {
  NodeCommand command;
  std::string folder;
  std::string zone;

  bool needs_restart_for(const NodeSetup& next) const {
    return command.flags != next.command.flags || folder != next.folder || zone != next.zone;
  }
  TERCET_FIELDS(command, folder, zone)
};

struct RunFile {
  NodeSetup setup;
  DetachedProcess process;

  TERCET_FIELDS(setup, process)
};

fs::path this_program() { return fs::read_symlink("/proc/self/exe"); }

void say(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

class MachineRunner {
 public:
  explicit MachineRunner(MachinePaths paths) : paths_(std::move(paths)) {
    for (const fs::path& file : fs::directory_iterator(paths_.data / "run")) {
      const Result<RunFile> run = read_file(file).and_then(json::parse<RunFile>);
      if (run && run->process.state() != DetachedProcess::State::kGone) {
        nodes_[file.stem()].run = *run;
      }
    }
  }

  // Changes nothing if any part of the folder cannot be read.
  Result<> follow_folder() {
    const Result<std::vector<std::string>> ids = list_nodes(paths_.folder);
    TERCET_TRY(ids);
    if (ids->empty()) {
      return fail("{} has no nodes: give one of the folders that `tercet fleet` wrote in machines/",
                  paths_.folder.string());
    }
    std::map<std::string, NodeSetup> wanted;
    for (const std::string& id : *ids) {
      const fs::path folder = paths_.folder / id;
      const Result<NodeCommand> command = NodeCommand::read(folder);
      TERCET_TRY(command);
      const Result<NodeIdentity> identity = node::Credentials{folder}.identity();
      TERCET_TRY(identity);
      wanted[id] = {*command, folder, identity->zone};
    }
    return change_to(wanted);
  }

  // Gateways stop first, while the rest can still help them to hand their guests over.
  Result<> change_to(const std::map<std::string, NodeSetup>& wanted) {
    for (const char* role : {"gateway", "host", "archiver", "controller", "etcd"}) {
      std::vector<DetachedProcess> unwanted;
      std::erase_if(nodes_, [&](const auto& entry) {
        const RunFile& run = entry.second.run;
        const auto found = wanted.find(entry.first);
        const bool stays = found != wanted.end() && !run.setup.needs_restart_for(found->second);
        if (run.setup.command.role != role || stays) return false;
        say("Stopping " + entry.first + ".");
        unwanted.push_back(run.process);
        return true;
      });
      TERCET_TRY(launch::stop_processes(std::move(unwanted), role, [&] {
        if (!wanted.empty()) start_missing();
      }));
    }
    for (const auto& [id, setup] : wanted) nodes_[id].run.setup = setup;
    return {};
  }

  void start_missing() {
    while (waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    for (auto& [id, node] : nodes_) {
      if (node.run.process.state() != DetachedProcess::State::kGone) continue;
      if (node.run.process.pid != 0) {
        say(fmt::format("{} has ended: see {}.", id, log_of(id).string()));
        node.run.process = {};
        node.next_start = real_now() + kRestartDelay;
      } else if (real_now() >= node.next_start) {
        const Result<> started = start(id, node.run);
        say(started ? "Started " + id + "." : id + ": " + started.error().message);
        node.next_start = real_now() + kRestartDelay;
      }
    }
  }

 private:
  struct Supervised {
    RunFile run;
    RealTime next_start;
  };

  fs::path log_of(const std::string& id) const { return paths_.logs / (id + ".log"); }

  Result<> start(const std::string& id, RunFile& run) const {
    const Result<DetachedProcess> process = DetachedProcess::spawn(
        run.setup.command.words(program_, run.setup.folder, paths_.data / id), log_of(id));
    TERCET_TRY(process);
    run.process = *process;
    return write_private_file(paths_.data / "run" / (id + ".json"), json::print(run));
  }

  const MachinePaths paths_;
  // By its path, so that a node that starts after a new release is installed runs that.
  const fs::path program_ = this_program();
  std::map<std::string, Supervised> nodes_;
};

}  // namespace

Result<> run_machine(const MachinePaths& paths) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);

  TERCET_TRY(list_nodes(paths.folder));
  for (const fs::path& folder : {paths.data, paths.data / "run", paths.logs}) {
    TERCET_TRY(make_private_folder(folder));
  }
  const launch::FolderLock lock = launch::try_lock_folder(paths.data / "run");
  if (!lock) return fail("another `tercet machine` is using {}", paths.data.string());
  MachineRunner runner({fs::canonical(paths.folder), fs::canonical(paths.data), paths.logs});
  TERCET_TRY(runner.follow_folder());
  while (true) {
    runner.start_missing();
    const timespec period{.tv_nsec = 250'000'000};
    const int number = sigtimedwait(&signals, nullptr, &period);
    if (number == SIGINT || number == SIGTERM) return runner.change_to({});
    if (number != SIGHUP) continue;
    if (const Result<> followed = runner.follow_folder(); !followed) say(followed.error().message);
  }
}

Error exec_node(const fs::path& node_folder, const fs::path& data_folder) {
  const Result<NodeCommand> command = NodeCommand::read(node_folder);
  if (!command) return command.error();
  std::vector<std::string> words = command->words(this_program(), node_folder, data_folder);
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::execvp(arguments.front(), arguments.data());
  return {fmt::format("cannot start {}: {}", words.front(), std::strerror(errno))};
}

}  // namespace tercet::fleet
