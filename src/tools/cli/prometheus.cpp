#include "cluster/api/tokens.h"
#include "common/base/files.h"
#include "node/assets/assets.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

// Prometheus takes the files' names as relative to this one, so the folder can be moved.
// The viewer's token goes only to controllers, which give it one for each node.
std::string configuration(const client::ClusterFile& cluster) {
  std::string text = fmt::format(R"(rule_files: [alerts.yml]
scrape_configs:
  - job_name: tercet
    scrape_interval: 5s
    tls_config: &tls {{{}}}
    relabel_configs:
      - {{source_labels: [scheme], target_label: __scheme__}}
      - {{source_labels: [path], target_label: __metrics_path__}}
      - {{regex: scheme|path, action: labeldrop}}
    # The controllers list the nodes. Prometheus merges the lists, and keeps the last of each.
    http_sd_configs:
)",
                                 cluster.authority.empty() ? "" : "ca_file: ca.crt");
  for (const std::string& url : cluster.controllers) {
    text += fmt::format(R"(      - url: {}/v1/targets
        refresh_interval: 15s
        authorization: {{type: Bearer, credentials_file: viewer.token}}
        tls_config: *tls
)",
                        url);
  }
  return text;
}

Result<> write_files(const std::filesystem::path& folder, const client::ClusterFile& cluster) {
  TERCET_TRY(make_private_folder(folder));
  TERCET_TRY(write_private_file(folder / "viewer.token", api::viewer_token(cluster.token)));
  if (!cluster.authority.empty()) {
    TERCET_TRY(write_private_file(folder / "ca.crt", cluster.authority));
  }
  for (const std::string name : {"alerts.yml", "grafana.json"}) {
    TERCET_TRY(write_private_file(folder / name, *assets::find("prometheus/" + name)));
  }
  return write_private_file(folder / "prometheus.yml", configuration(cluster));
}

}  // namespace

void add_prometheus(Command root) {
  Command command = root.subcommand(
      "prometheus",
      "Write Prometheus's configuration and alert rules, and a dashboard for Grafana");
  auto& folder = command.keep<std::string>();
  command.option("--dir", &folder, "Where they go").value_name("DIR").required();

  cluster_order(command, [&](const client::Cluster& cluster) -> Result<std::string> {
    TERCET_TRY(cluster.leader_for_operator());
    TERCET_TRY(write_files(folder, cluster.file()));
    return fmt::format(
        "Run: prometheus --config.file={0}/prometheus.yml --storage.tsdb.path={0}/data "
        "--web.listen-address=127.0.0.1:9090",
        folder);
  });
}

}  // namespace tercet::cli
