#include "node/core/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/random.h>

#include "cluster/api/tokens.h"
#include "cluster/records/records.h"
#include "common/base/check.h"
#include "common/base/files.h"
#include "common/base/hash.h"
#include "platform/tls/credentials.h"

namespace tercet::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTokenFile = "operator.token";
constexpr const char* kOperatorsFile = "operator.hashes";
constexpr const char* kViewersFile = "viewer.hashes";
constexpr const char* kKeyToNodesFile = "nodes.key";
constexpr const char* kSealKeyFile = "seal.key";
constexpr const char* kLogKeyFile = "log.key";
constexpr const char* kArchiveKeyFile = "archive.key";
constexpr const char* kRevokedFile = "revoked";

Result<std::string> read_secret(const fs::path& file) {
  Result<Bytes> secret = read_file(file);
  if (!secret) return fail("{}. `tercet credentials` makes it", secret.error().message);
  absl::StripAsciiWhitespace(&*secret);
  if (secret->empty()) return fail("{} is empty", file.string());
  return secret;
}

Result<std::set<std::string>> read_hashes(const fs::path& file) {
  return read_secret(file).map([](const std::string& lines) -> std::set<std::string> {
    return absl::StrSplit(lines, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  });
}

Result<> draw_if_missing(const fs::path& file) {
  return fs::exists(file) ? Result<>() : write_private_file(file, draw_token() + '\n');
}

// For a key that must last as long as the cluster. A second one would replace the first at the
// nodes' next certificates, and what the first has signed would be worthless.
Result<> draw_once(const fs::path& cluster, const char* key) {
  if (fs::exists(cluster / key)) return {};
  std::error_code error;
  for (const fs::path& node : fs::directory_iterator(cluster / "nodes", error)) {
    if (!fs::exists(node / key)) continue;
    return fail("{} is missing, and no other will do. Copy it from {}", (cluster / key).string(),
                node.string());
  }
  return draw_if_missing(cluster / key);
}

Result<> copy_secret(const fs::path& from, const fs::path& to) {
  return read_file(from).and_then(
      [&](const Bytes& secret) { return write_private_file(to, secret); });
}

}  // namespace

std::string draw_token() {
  Bytes entropy(32, '\0');
  TERCET_CHECK(::getentropy(entropy.data(), entropy.size()) == 0);
  return to_hex(entropy);
}

std::string hash_token(ByteView token) { return to_hex(sha256(token)); }

net::TlsFiles Credentials::written_files() const { return net::certificate_files(folder, "node"); }

net::TlsFiles Credentials::tls_files() const { return net::matching_pair(written_files()); }

Result<NodeIdentity> Credentials::identity() const {
  Result<NodeIdentity> node = net::read_identity(tls_files().certificate);
  if (!node) return fail("{}. `tercet credentials` makes it", node.error().message);
  return node;
}

Result<TokenHashes> Credentials::token_hashes() const {
  const auto operators = read_hashes(folder / kOperatorsFile);
  TERCET_TRY(operators);
  const auto viewers = read_hashes(folder / kViewersFile);
  TERCET_TRY(viewers);
  return TokenHashes{*operators, *viewers};
}

Result<std::string> Credentials::key_to_nodes() const {
  return read_secret(folder / kKeyToNodesFile);
}

Result<std::string> Credentials::seal_key() const { return read_secret(folder / kSealKeyFile); }

Result<std::string> Credentials::log_key() const { return read_secret(folder / kLogKeyFile); }

Result<std::string> Credentials::archive_key() const {
  return read_secret(folder / kArchiveKeyFile);
}

std::string Credentials::digest() const {
  const net::TlsFiles files = tls_files();
  const auto text_of = [](const fs::path& file) { return read_file(file).value_or(""); };
  // The certificate counts alike in either file, without the key that may stand before it.
  Bytes certificate = text_of(files.certificate);
  certificate.erase(0, certificate.find("-----BEGIN CERTIFICATE-----"));
  Bytes hashes = sha256(text_of(files.authority)) + sha256(certificate);
  for (const char* file : {kOperatorsFile, kViewersFile, kKeyToNodesFile}) {
    hashes += sha256(text_of(folder / file));
  }
  return to_hex(sha256(hashes));
}

bool Credentials::is_revoked() const { return fs::exists(folder / kRevokedFile); }

Result<> Credentials::mark_revoked() const { return write_private_file(folder / kRevokedFile, ""); }

Result<> Credentials::admit(const NodeIdentity& node,
                            const std::vector<std::string>& operator_tokens) const {
  if (node.role == Role::kEtcd) return {};
  Bytes operators;
  Bytes viewers;
  for (const std::string& general : operator_tokens) {
    for (const std::string& token :
         {general, api::node_token(api::key_to_nodes(general), node.id)}) {
      operators += hash_token(token) + '\n';
      viewers += hash_token(api::viewer_token(token)) + '\n';
    }
  }
  TERCET_TRY(write_private_file(folder / kOperatorsFile, operators));
  TERCET_TRY(write_private_file(folder / kViewersFile, viewers));
  if (node.role != Role::kController) return {};
  return write_private_file(folder / kKeyToNodesFile,
                            api::key_to_nodes(operator_tokens.at(0)) + '\n');
}

fs::path ClusterCredentials::authority() const {
  return net::certificate_files(folder, "").authority;
}

Result<std::vector<std::string>> ClusterCredentials::operator_tokens() const {
  return read_secret(folder / kTokenFile)
      .map([](const std::string& lines) -> std::vector<std::string> {
        return absl::StrSplit(lines, '\n', absl::SkipEmpty());
      });
}

Result<std::string> ClusterCredentials::operator_token() const {
  return operator_tokens().map(
      [](const std::vector<std::string>& tokens) { return tokens.front(); });
}

Result<> ClusterCredentials::set_operator_tokens(const std::vector<std::string>& tokens) const {
  const auto all = nodes();
  TERCET_TRY(all);
  for (const NodeIdentity& node : *all) TERCET_TRY(of(node.id).admit(node, tokens));
  return write_private_file(folder / kTokenFile, fmt::format("{}\n", fmt::join(tokens, "\n")));
}

Result<> ClusterCredentials::set_authorities(ByteView certificates) const {
  const auto all = nodes();
  TERCET_TRY(all);
  for (const NodeIdentity& node : *all) {
    TERCET_TRY(write_private_file(of(node.id).tls_files().authority, certificates));
  }
  return write_private_file(authority(), certificates);
}

Result<std::vector<NodeIdentity>> ClusterCredentials::nodes() const {
  std::vector<NodeIdentity> found;
  std::error_code error;
  for (const fs::path& entry : fs::directory_iterator(folder / "nodes", error)) {
    const Credentials credentials{entry};
    if (credentials.is_revoked()) continue;
    const Result<NodeIdentity> node = credentials.identity();
    TERCET_TRY(node);
    found.push_back(*node);
  }
  if (error) return fail("cannot list {}/nodes: {}", folder.string(), error.message());
  return found;
}

Result<> ClusterCredentials::issue(const NodeIdentity& node,
                                   std::vector<std::string> addresses) const {
  TERCET_TRY(cluster::check_name(name_of(node.role), node.id));
  const Credentials credentials = of(node.id);
  if (credentials.is_revoked()) return fail("{} is revoked for good: choose another id", node.id);
  if (const auto earlier = credentials.identity(); earlier && earlier->role != node.role) {
    return fail("{} is a {}: choose another id", node.id, name_of(earlier->role));
  }
  TERCET_TRY(make_private_folder(folder));
  TERCET_TRY(make_private_folder(credentials.folder));
  TERCET_TRY(draw_if_missing(folder / kTokenFile));
  const auto tokens = operator_tokens();
  TERCET_TRY(tokens);
  TERCET_TRY(credentials.admit(node, *tokens));
  // What these keys have signed or encrypted is on disks, so no rotation replaces them.
  if (node.role != Role::kHost && node.role != Role::kEtcd) {
    const char* key = node.role == Role::kController ? kSealKeyFile
                      : node.role == Role::kGateway  ? kLogKeyFile
                                                     : kArchiveKeyFile;
    TERCET_TRY(draw_once(folder, key));
    TERCET_TRY(copy_secret(folder / key, credentials.folder / key));
  }

  addresses.insert(addresses.end(), {"localhost", "127.0.0.1", "::1"});
  TERCET_TRY(net::certify_node(folder, node, addresses, credentials.written_files()));
  return copy_secret(authority(), credentials.tls_files().authority);
}

}  // namespace tercet::node
