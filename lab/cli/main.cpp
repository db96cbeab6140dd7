// tercet-lab: the measuring instruments, kept out of the program that nodes run.
#include "lab/cli/commands.h"

namespace tercet::cli {
namespace {

void add_commands(Command root) {
  add_plan(root);
  add_bench(root);
  add_audit(root);
  add_leak(root);
  add_deadline(root);
}

}  // namespace
}  // namespace tercet::cli

int main(int argc, char** argv) {
  return tercet::cli::Command::main(argc, argv, "Measures a Tercet cluster.", TERCET_VERSION,
                                    tercet::cli::add_commands);
}
