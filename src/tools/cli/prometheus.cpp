#include "cluster/api/tokens.h"
#include "common/base/files.h"
#include "node/assets/assets.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

// What Prometheus scrapes: for the operator the nodes, and for a tenant its guests.
struct ScrapeJob {
  const char* targets;
  const char* interval;
  const char* token_file;
  std::string token;
  bool is_of_nodes = false;
};

// Prometheus takes the files' names as relative to this one, so the folder can be moved.
std::string configuration(const client::ClusterFile& cluster, const ScrapeJob& job) {
  const std::string authorization =
      fmt::format("authorization: {{type: Bearer, credentials_file: {}}}", job.token_file);
  std::string text = fmt::format(R"(rule_files: [{}]
scrape_configs:
  - job_name: tercet
    scrape_interval: {}
    tls_config: &tls {{{}}}
    relabel_configs:
      - {{source_labels: [scheme], target_label: __scheme__}}
      - {{source_labels: [path], target_label: __metrics_path__}}
      - {{regex: scheme|path, action: labeldrop}}
    # The controllers list the targets. Prometheus merges the lists, and keeps the last of each.
    http_sd_configs:
)",
                                 job.is_of_nodes ? "alerts.yml" : "", job.interval,
                                 cluster.authority.empty() ? "" : "ca_file: ca.crt");
  for (const std::string& url : cluster.controllers) {
    text += fmt::format(R"(      - url: {}{}
        refresh_interval: 15s
        {}
        tls_config: *tls
)",
                        url, job.targets, authorization);
  }
  // The viewer's token goes only to controllers, which give it one for each node.
  return job.is_of_nodes ? text : fmt::format("{}    {}\n", text, authorization);
}

Result<> write_files(const std::filesystem::path& folder, const client::ClusterFile& cluster,
                     const ScrapeJob& job) {
  TERCET_TRY(make_private_folder(folder));
  TERCET_TRY(write_private_file(folder / job.token_file, job.token));
  if (!cluster.authority.empty()) {
    TERCET_TRY(write_private_file(folder / "ca.crt", cluster.authority));
  }
  if (job.is_of_nodes) {
    for (const std::string name : {"alerts.yml", "grafana.json"}) {
      TERCET_TRY(write_private_file(folder / name, *assets::find("prometheus/" + name)));
    }
  }
  return write_private_file(folder / "prometheus.yml", configuration(cluster, job));
}

Result<ScrapeJob> job_for(const client::Cluster& cluster) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  const std::string& token = cluster.file().token;
  const bool is_tenant = status->controllers.empty();
  if (is_tenant) return ScrapeJob{api::verbs::kGuestTargets.pattern, "15s", "tenant.token", token};
  return ScrapeJob{api::verbs::kTargets.pattern, "5s", "viewer.token", api::viewer_token(token),
                   /*is_of_nodes=*/true};
}

}  // namespace

void add_prometheus(Command root) {
  Command command = root.subcommand(
      "prometheus",
      "Write a configuration with which Prometheus finds every node, or a tenant's guests");
  auto& folder = command.keep<std::string>();
  command.option("--dir", &folder, "Where they go").value_name("DIR").required();

  cluster_order(command, [&](const client::Cluster& cluster) -> Result<std::string> {
    const Result<ScrapeJob> job = job_for(cluster);
    TERCET_TRY(job);
    TERCET_TRY(write_files(folder, cluster.file(), *job));
    return fmt::format(
        "Run: prometheus --config.file={0}/prometheus.yml --storage.tsdb.path={0}/data "
        "--web.listen-address=127.0.0.1:9090",
        folder);
  });
}

}  // namespace tercet::cli
