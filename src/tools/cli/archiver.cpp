#include "archiver/main/archiver_process.h"
#include "tools/cli/commands.h"
#include "tools/cli/node_options.h"

namespace tercet::cli {

void add_archiver(Command root) {
  Command command =
      root.subcommand("archiver", "Run one archiver, which keeps guests' logs for exact restores");
  auto& options = command.keep<archive::ArchiverProcessOptions>();
  options.listen = "127.0.0.1:7200";
  add_node_options(command, options, "For gateways, controllers and hosts");
  add_etcd_option(command, options);
  command.option("--data-dir", &options.data_dir, "For the archive, and nothing else")
      .value_name("DIR")
      .required();
  command.option("--set", &options.set, "The archivers of one set keep the same guests")
      .value_name("NAME");
  command.option("--set-size", &options.set_size, "How many the set has. Calls need most of them")
      .between(1, 7);
  command.option("--tenant", &options.tenant, "The set keeps this tenant's guests, and no others")
      .value_name("NAME");
  command.option("--keep-stopped", &options.keep_stopped,
                 "For how long a guest that was stopped can still be restored");
  command
      .option("--s3-url", &options.s3_url,
              "Keep a copy at https://HOST/BUCKET/PATH, by the AWS_* variables' credentials")
      .value_name("URL");
  command.option("--close-every", &options.close_every,
                 "How often its journal becomes closed files, which only then go to S3");
  command.action([&] { return archive::run_archiver(options); });
}

}  // namespace tercet::cli
