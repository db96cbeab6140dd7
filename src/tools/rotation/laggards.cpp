#include "tools/rotation/laggards.h"

#include <algorithm>

#include "platform/tls/certificate.h"

namespace tercet::rotation {
namespace {

using Kind = Laggard::Kind;

constexpr const char* kHasOldFiles = "it does not have the new files yet";

std::optional<Laggard> judge(const api::NodeView& node, const Result<api::CredentialsView>& view,
                             const node::Credentials& wanted) {
  if (!view)
    return Laggard{node.id, node.state == "down" ? Kind::kDown : Kind::kBehind,
                   view.error().message};
  if (!view->fault.empty()) return Laggard{node.id, Kind::kBehind, view->fault};
  if (view->digest != wanted.digest()) return Laggard{node.id, Kind::kBehind, kHasOldFiles};
  if (!view->settled) return Laggard{node.id, Kind::kBehind, "it is checking its links"};
  return std::nullopt;
}

std::optional<Laggard> judge(const api::EtcdCredentialsView& member,
                             const node::ClusterCredentials& credentials) {
  const std::string& name = member.node.empty() ? member.endpoint : member.node;
  if (!member.fault.empty()) return Laggard{name, Kind::kBehind, member.fault};
  const net::TlsFiles files = credentials.of(member.node).tls_files();
  const auto certificate = net::read_certificates(files.certificate);
  const auto authorities = net::read_certificates(files.authority);
  if (!certificate || !authorities)
    return Laggard{name, Kind::kBehind, "the folder has no files for it"};
  if (member.fingerprint != net::fingerprint_of(certificate->front().get()))
    return Laggard{name, Kind::kBehind, kHasOldFiles};
  std::vector<std::string> names;
  for (const net::Certificate& authority : *authorities) {
    names.push_back(net::print_name(X509_get_subject_name(authority.get())));
  }
  if (std::ranges::is_permutation(names, member.authorities)) return std::nullopt;
  return Laggard{name, Kind::kNeedsRestart, "it has not been restarted with the new ca.crt"};
}

}  // namespace

std::vector<api::NodeView> nodes_of(const api::ClusterView& status) {
  std::vector<api::NodeView> nodes(status.hosts.begin(), status.hosts.end());
  nodes.insert(nodes.end(), status.gateways.begin(), status.gateways.end());
  nodes.insert(nodes.end(), status.controllers.begin(), status.controllers.end());
  nodes.insert(nodes.end(), status.archivers.begin(), status.archivers.end());
  return nodes;
}

Result<std::vector<Laggard>> find_laggards(const client::Cluster& cluster,
                                           const node::ClusterCredentials& credentials) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  std::vector<api::NodeView> nodes = nodes_of(*status);
  std::erase_if(nodes,
                [&](const api::NodeView& node) { return credentials.of(node.id).is_revoked(); });

  std::vector<Laggard> laggards;
  const auto views = cluster.credentials(nodes);
  for (size_t at = 0; at < nodes.size(); ++at) {
    if (auto laggard = judge(nodes[at], views[at], credentials.of(nodes[at].id)))
      laggards.push_back(*laggard);
  }
  const auto members = cluster.call(api::verbs::kEtcdCredentials);
  TERCET_TRY(members);
  for (const api::EtcdCredentialsView& member : *members) {
    if (auto laggard = judge(member, credentials)) laggards.push_back(*laggard);
  }
  return laggards;
}

}  // namespace tercet::rotation
