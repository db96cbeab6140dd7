#include "tools/command/common.h"
#include "tools/scaffold/scaffold.h"
#include "tools/tenant/commands.h"

namespace tercet::cli {

void add_new(Command root) {
  Command command = root.subcommand("new", "Make a project for a guest, which builds and deploys");
  struct Options {
    std::string folder;
    std::string language = "c";
    bool json = false;
  };
  auto& options = command.keep<Options>();
  command.option("NAME", &options.folder, "Of the guest, and of the project's folder").required();
  command.option("--language", &options.language, "What it is written in")
      .one_of(scaffold::languages());
  add_json_flag(command, options.json);

  command.action([&]() -> Result<> {
    TERCET_TRY(scaffold::create_project(options.folder, options.language));
    report_done(options.json,
                fmt::format("Made {0}. Try it with `cd {0} && make run`.", options.folder));
    return {};
  });
}

}  // namespace tercet::cli
