#include "tools/cli/node_options.h"

namespace tercet::cli {

void add_node_options(Command command, node::NodeOptions& options, const std::string& listen) {
  command.option("--id", &options.id, "Its name, which no other node of the cluster has")
      .required();
  command.option("--listen", &options.listen, listen).value_name("HOST:PORT");
  command.option("--admin", &options.admin, "Its admin port; by default the one after --listen")
      .value_name("HOST:PORT");
  command.option("--advertise", &options.advertise, "The name by which others reach this machine")
      .value_name("HOST");
  command.option(
      "--machine", &options.machine,
      "Nodes with one label fail together; by default its certificate's, or this machine's name");
  command.option("--zone", &options.zone,
                 "Machines of one zone may be lost together; by default its certificate's");
  command
      .option("--credentials", &options.credentials, "This node's folder from `tercet credentials`")
      .not_empty()
      .value_name("DIR");
  command.flag("--no-tls", options.no_tls, "Take only the tokens from the credentials");
  command.flag("--insecure", options.insecure, "Allow unprotected traffic beyond loopback");
  command.flag("--allow-inject", options.allow_inject, "Obey `tercet inject`");
}

void add_etcd_option(Command command, node::NodeOptions& options) {
  command.option("--etcd", &options.etcd, "etcd's client URLs")
      .comma_separated()
      .value_name("URL,...")
      .required();
}

void add_record_option(Command command, node::NodeOptions& options) {
  command
      .option("--record-dir", &options.record_dir,
              "Where to keep its trace for `tercet audit`, when asked to")
      .value_name("DIR");
}

void add_tenant_options(Command command, std::vector<std::string>& origins,
                        std::vector<std::string>& domains) {
  command
      .option("--tenant-domain", &domains,
              "Tenants may give their guests host names under TENANT.DOMAIN")
      .value_name("DOMAIN");
  command
      .option("--tenant-call", &origins,
              "An origin that tenants may let their guests call, or a class such as https://*")
      .value_name("ORIGIN");
}

}  // namespace tercet::cli
