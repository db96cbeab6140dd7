#include "tools/launch/command_lines.h"

#include <fmt/format.h>

#include "node/core/node.h"
#include "platform/os/address.h"

namespace tercet::launch {
namespace {

namespace fs = std::filesystem;

struct CommandLine {
  std::vector<std::string> words;

  template <class T>
  void add(std::string_view flag, const T& value) {
    words.push_back(fmt::format("--{}={}", flag, value));
  }
  void add_milliseconds(std::string_view flag, std::optional<double> value) {
    if (value) add(flag, fmt::format("{}ms", *value));
  }
  void add_if(bool wanted, std::string_view flag) {
    if (wanted) words.push_back(fmt::format("--{}", flag));
  }
};

Address bound_address(const ClusterSettings& settings, uint16_t port) {
  return net::HostPort{settings.bind, port}.address();
}

std::string etcd_url(const ClusterSettings& settings, uint16_t port) {
  return fmt::format("{}://127.0.0.1:{}", settings.no_tls ? "http" : "https", port);
}

CommandLine for_etcd(const fs::path& folder, const Layout& layout, const Place& place) {
  const ClusterSettings& settings = layout.settings;
  EtcdMemberSetup member{.name = place.id(), .data_dir = folder / "etcd" / place.id()};
  member.listen_client_url = member.client_url = etcd_url(settings, place.port);
  member.listen_peer_url = member.peer_url = etcd_url(settings, place.admin_port);
  for (const Place& peer : layout.all("etcd")) {
    member.peers.push_back(peer.id() + "=" + etcd_url(settings, peer.admin_port));
  }
  if (!settings.no_tls) member.tls = local_credentials(folder).of(place.id()).tls_files();
  CommandLine line{etcd_flags(member)};
  line.words.insert(line.words.begin(), "etcd");
  return line;
}

CommandLine for_node(const fs::path& folder, const Layout& layout, const Place& place) {
  const ClusterSettings& settings = layout.settings;
  const node::Credentials credentials = local_credentials(folder).of(place.id());
  std::error_code ignored;
  CommandLine line{{fs::read_symlink("/proc/self/exe", ignored), place.role}};
  line.add("id", place.id());
  line.add("listen", bound_address(settings, place.port));
  line.add("admin", bound_address(settings, place.admin_port));
  if (place.role != "host") {
    for (const Place& member : layout.all("etcd"))
      line.add("etcd", etcd_url(settings, member.port));
  }
  line.add("credentials", credentials.folder.string());
  line.add_if(settings.no_tls, "no-tls");
  line.add_if(settings.insecure, "insecure");
  line.add_if(true, "allow-inject");

  if (place.role == "controller") {
    line.add_if(layout.all("archiver").empty(), "no-archive");
    if (settings.shared_disk)
      line.add("shared-disk", (folder / "bystanders" / place.id()).string());
    for (const std::string& origin : settings.tenant_calls) line.add("tenant-call", origin);
    for (const std::string& domain : settings.tenant_domains) line.add("tenant-domain", domain);
    line.add_milliseconds("tick", settings.pacing.tick_ms);
    line.add_milliseconds("delay", settings.pacing.delay_ms);
    line.add_milliseconds("grace", settings.pacing.grace_ms);
    line.add_milliseconds("deadline", settings.pacing.deadline_ms);
    if (settings.pacing.slip_burst) line.add("slip-burst", *settings.pacing.slip_burst);
    line.add_milliseconds("slip-refill", settings.pacing.slip_refill_ms);
    return line;
  }
  if (place.role == "archiver") {
    line.add("data-dir", (folder / "archive" / place.id()).string());
    line.add("set", fmt::format("set{}", (place.number + 2) / 3));
    line.add("set-size", std::min<size_t>(3, layout.all("archiver").size()));
    if (!settings.s3_url.empty()) line.add("s3-url", settings.s3_url);
    return line;
  }
  line.add("record-dir", (folder / "records").string());
  if (!place.tenant.empty()) line.add("tenant", place.tenant);
  if (place.role == "host") {
    line.add("data-dir", (folder / "hosts" / place.id()).string());
    line.add("slots", settings.slots);
    line.add("transfer-mib", settings.transfer_mib);
    line.add_if(settings.machine_code, "machine-code");
    const auto join = [&](uint16_t port) {
      line.add("join", net::HostPort{node::reachable_name(settings.bind), port}.address());
    };
    for (const Place& controller : layout.all("controller")) join(controller.port);
    for (const Place& gateway : layout.all("gateway")) join(gateway.proxy_port);
    return line;
  }
  line.add("proxy", bound_address(settings, place.proxy_port));
  if (!settings.call_proxy.empty()) line.add("call-proxy", settings.call_proxy);
  if (settings.client_tls) {
    line.add("tls-cert", credentials.tls_files().certificate.string());
    line.add("tls-key", credentials.tls_files().key.string());
  }
  return line;
}

}  // namespace

std::vector<std::string> etcd_flags(const EtcdMemberSetup& member) {
  CommandLine line;
  line.add("name", member.name);
  line.add("data-dir", member.data_dir);
  line.add("listen-client-urls", member.listen_client_url);
  line.add("advertise-client-urls", member.client_url);
  line.add("listen-peer-urls", member.listen_peer_url);
  line.add("initial-advertise-peer-urls", member.peer_url);
  line.add("initial-cluster", fmt::to_string(fmt::join(member.peers, ",")));
  // The leading controller writes several times a second for ever, and nobody needs the history.
  line.add("auto-compaction-mode", "periodic");
  line.add("auto-compaction-retention", "30s");
  line.add("snapshot-count", 1000);
  // A guest whose replica was lost with etcd's leader waits for the election.
  line.add("heartbeat-interval", 50);
  line.add("election-timeout", 400);
  line.add("pre-vote", true);
  line.add("logger", "zap");
  line.add("log-outputs", "stderr");
  line.add("log-level", "warn");
  if (!member.tls) return line.words;

  for (const std::string prefix : {"", "peer-"}) {
    line.add(prefix + "cert-file", member.tls->certificate.string());
    line.add(prefix + "key-file", member.tls->key.string());
    line.add(prefix + "trusted-ca-file", member.tls->authority.string());
    line.add(prefix + "client-cert-auth", true);
  }
  return line.words;
}

node::ClusterCredentials local_credentials(const fs::path& folder) {
  return {folder / "credentials"};
}

NodeIdentity identity_of(const ClusterSettings& settings, const Place& place) {
  const Role role = role_named(place.role).value_or(Role::kHost);
  NodeIdentity identity{
      role, place.id(), node::this_machine(), {.slots = role == Role::kHost ? settings.slots : 0}};
  if (settings.machines == 1 && settings.zones == 1) return identity;
  // With zones alone, each host has a machine of its own.
  const uint32_t machine =
      settings.machines > 1 ? (place.number - 1) % settings.machines : place.number - 1;
  identity.machine = fmt::format("m{}", machine + 1);
  if (settings.zones > 1) identity.zone = fmt::format("z{}", machine % settings.zones + 1);
  return identity;
}

std::string admin_url(const ClusterSettings& settings, const Place& place) {
  const Address address =
      net::HostPort{node::reachable_name(settings.bind), place.admin_port}.address();
  const bool secure = !settings.no_tls && !net::is_loopback(bound_address(settings, 1));
  return (secure ? "https://" : "http://") + address;
}

std::vector<std::string> command_line(const fs::path& folder, const Layout& layout,
                                      const Place& place) {
  return (place.role == "etcd" ? for_etcd : for_node)(folder, layout, place).words;
}

}  // namespace tercet::launch
