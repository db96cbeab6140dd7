#include "node/core/credentials.h"

#include <absl/strings/ascii.h>
#include <sys/random.h>

#include "cluster/membership/records.h"
#include "common/base/check.h"
#include "common/base/files.h"
#include "common/base/hash.h"
#include "platform/net/credentials.h"

namespace tercet::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTokenFile = "operator.token";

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

net::TlsFiles Credentials::tls_files() const { return net::certificate_files(folder, "node"); }

Result<std::string> Credentials::operator_token() const {
  Result<Bytes> token = read_file(folder / kTokenFile);
  if (!token) return fail("{}. `tercet credentials` makes it", token.error().message);
  absl::StripAsciiWhitespace(&*token);
  if (token->empty()) return fail("{} is empty", (folder / kTokenFile).string());
  return token;
}

Credentials machine_credentials(const fs::path& cluster_folder, const std::string& machine) {
  return {cluster_folder / "machines" / machine};
}

Result<Credentials> issue_credentials(const fs::path& cluster_folder, const std::string& machine,
                                      std::vector<std::string> addresses) {
  TERCET_TRY(cluster::check_name("machine", machine));
  Credentials credentials = machine_credentials(cluster_folder, machine);
  TERCET_TRY(make_private_folder(cluster_folder));
  TERCET_TRY(make_private_folder(credentials.folder));
  if (!fs::exists(cluster_folder / kTokenFile)) {
    TERCET_TRY(write_private_file(cluster_folder / kTokenFile, draw_token() + '\n'));
  }

  addresses.insert(addresses.end(), {machine, "localhost", "127.0.0.1", "::1"});
  const auto issued = net::issue_certificate(cluster_folder, "machine-" + machine, addresses);
  TERCET_TRY(issued);
  const net::TlsFiles wanted = credentials.tls_files();
  TERCET_TRY(copy_secret(issued->authority, wanted.authority));
  TERCET_TRY(copy_secret(issued->certificate, wanted.certificate));
  TERCET_TRY(copy_secret(issued->key, wanted.key));
  TERCET_TRY(copy_secret(cluster_folder / kTokenFile, credentials.folder / kTokenFile));
  fs::remove(issued->certificate);
  fs::remove(issued->key);
  return credentials;
}

}  // namespace tercet::node
