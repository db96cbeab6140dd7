#include <csignal>

#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace tercet::cli;
  std::signal(SIGPIPE, SIG_IGN);
  return Command::main(argc, argv,
                       "Runs each guest as three replicas that agree on when everything happens.",
                       TERCET_VERSION, [](Command root) {
                         // Running a cluster.

                         // Using one.
                         add_stop(root);

                         // Without a cluster.
                         add_run(root);
                         add_plan(root);

                         // Measuring.
                       });
}
