#include <CLI/CLI.hpp>

int main(int argc, char** argv) {
  CLI::App app("Runs each guest as three replicas that agree on when everything happens.",
               "tercet");
  app.set_version_flag("--version", TERCET_VERSION);
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
}
