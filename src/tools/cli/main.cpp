#include <csignal>
#include <string_view>

#include "archiver/main/replay_process.h"
#include "controller/main/module_check.h"
#include "tools/cli/commands.h"
#include "tools/cli/memory_setup.h"

namespace tercet::cli {
namespace {

void add_commands(Command root) {
  // Running a cluster.
  add_up(root);
  add_down(root);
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
  add_backup(root);
  add_restore(root);
  add_calls(root);
  add_stop(root);
  add_status(root);
  add_page(root);
  add_prometheus(root);
  add_logs(root);
  add_usage(root);
  add_quota(root);
  add_inject(root);
  add_drain(root);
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
  add_plan(root);

  // Measuring.
  add_bench(root);
  add_audit(root);
  add_leak(root);
  add_deadline(root);
}

}  // namespace
}  // namespace tercet::cli

int main(int argc, char** argv) {
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (argc == 2 && command == tercet::controller::kModuleCheckCommand) {
    tercet::controller::run_module_check();
  }
  if (argc == 2 && command == tercet::archive::kReplayCommand) tercet::archive::run_replay_child();
  if (command == "gateway") tercet::cli::restart_with_mimalloc(argv);
  if (command == "gateway" || command == "host") tercet::cli::map_code_in_huge_pages();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // So that a limit on the size of files is reported as an error.
  return tercet::cli::Command::main(
      argc, argv, "Runs each guest as three replicas that agree on when everything happens.",
      TERCET_VERSION, tercet::cli::add_commands);
}
