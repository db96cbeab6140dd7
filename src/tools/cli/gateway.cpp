#include "gateway/main/gateway_process.h"
#include "tools/cli/commands.h"
#include "tools/cli/node_options.h"

namespace tercet::cli {

void add_gateway(Command root) {
  Command command = root.subcommand("gateway", "Run one gateway, which clients call");
  auto& options = command.keep<gateway::GatewayProcessOptions>();
  options.listen = "127.0.0.1:8080";
  add_node_options(command, options, "For clients");
  add_etcd_option(command, options);
  command.option("--url", &options.url, "Where clients reach it, if not at --listen")
      .value_name("ORIGIN");
  command.option("--tenant", &options.tenant, "Serve this tenant's guests, and nobody else's")
      .value_name("NAME");
  command.option("--tls-cert", &options.tls_certificate, "Serve HTTPS with this PEM certificate")
      .not_empty()
      .value_name("FILE");
  command.option("--tls-key", &options.tls_key, "And this key").not_empty().value_name("FILE");
  command
      .option("--tls-dir", &options.tls_folder,
              "And for other host names, each NAME.crt and NAME.key here")
      .value_name("DIR");
  command
      .option("--relay", &options.relay,
              "For other gateways; by default any free port beside --admin")
      .value_name("HOST:PORT");
  command.option("--hop-allowance", Command::Milliseconds{&options.hop_allowance_ms},
                 "The time for each way between two gateways; by default 2ms");
  command
      .option("--call-authority", &options.call_authority,
              "Trust this PEM certificate for guests' calls, instead of the system's")
      .value_name("FILE");
  command.option("--call-proxy", &options.call_proxy, "Make guests' calls through this HTTP proxy")
      .not_empty()
      .value_name("URL");
  command.option("--call-proxy-auth", &options.call_proxy_auth, "A file with its USER:PASSWORD")
      .value_name("FILE");
  command
      .option("--call-proxy-for", &options.call_proxy_for,
              "Use it only for these origins or classes")
      .value_name("ORIGIN");
  command.option("--threads", &options.threads,
                 "The most threads that serve clients. 0 suits the cores, and is 7 at most");
  command
      .option("--proxy", &options.proxy,
              "Where hosts may read their part of etcd, so that they can start with no controller")
      .value_name("HOST:PORT");
  add_record_option(command, options);
  command.action([&] { return gateway::run_gateway(options); });
}

}  // namespace tercet::cli
