#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string_view>
#include <system_error>

#include "archiver/main/replay_process.h"
#include "controller/main/module_check.h"
#include "host/main/compile_queue.h"
#include "platform/os/child_process.h"
#include "tools/cli/commands.h"
#include "tools/cli/memory_setup.h"
#include "tools/command/lab_commands.h"
#include "tools/tenant/commands.h"

namespace tercet::cli {
namespace {

void add_commands(Command root) {
  // Running a cluster.
  add_up(root);
  add_down(root);
  add_fleet(root);
  add_machine(root);
  add_host(root);
  add_gateway(root);
  add_controller(root);
  add_archiver(root);
  add_credentials(root);
  add_rotate(root);
  add_revoke(root);

  // Using one.
  add_deploy(root);
  add_upgrade(root);
  add_secret(root);
  add_backup(root);
  add_restore(root);
  add_calls(root);
  add_file_commands(root);
  add_stop(root);
  add_status(root);
  add_page(root);
  add_prometheus(root);
  add_logs(root);
  add_usage(root);
  add_quota(root);
  add_inject(root);
  add_drain(root);
  add_roll(root);
  add_move(root);
  add_recover(root);
  add_forget(root);
  add_discard(root);
  add_rebuild(root);
  add_token(root);
  add_caller_token(root);
  add_history(root);

  // Without a cluster.
  add_new(root);
  add_run(root);

  // For --help. They are run by run_lab().
  for (const LabCommand& command : kLabCommands) command.add_to(root);
}

// Returns only if the program cannot be run.
int run_lab(char** argv) {
  const auto lab = std::filesystem::read_symlink(net::kThisProgram).replace_filename("tercet-lab");
  ::execv(lab.c_str(), argv);
  fmt::print(stderr, "tercet {}: cannot run {}: {}. It is built and installed with tercet.\n",
             argv[1], lab.string(), std::generic_category().message(errno));
  return 1;
}

}  // namespace
}  // namespace tercet::cli

int main(int argc, char** argv) {
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (argc == 2 && command == tercet::controller::kModuleCheckCommand) {
    tercet::controller::run_module_check();
  }
  if (argc == 2 && command == tercet::archive::kReplayCommand) tercet::archive::run_replay_child();
  if (argc == 2 && command == tercet::host::kCompilerCommand) tercet::host::run_compiler();
  if (command == "gateway") tercet::cli::restart_with_mimalloc(argv);
  if (command == "gateway" || command == "host") tercet::cli::map_code_in_huge_pages();
  for (const auto& lab_command : tercet::cli::kLabCommands) {
    if (command == lab_command.name) return tercet::cli::run_lab(argv);
  }
  return tercet::cli::Command::main(
      argc, argv, "Runs each guest as three replicas that agree on when everything happens.",
      TERCET_VERSION, tercet::cli::add_commands);
}
