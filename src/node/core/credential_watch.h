// A node's credentials, taken up again whenever their files change. See docs/access.md.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "node/core/credentials.h"
#include "node/core/metrics.h"

namespace tercet::node {

void measure_expiry(Metrics& metrics, const std::string& holder, WallTime expiry);

// What the files held at one moment.
struct LoadedCredentials {
  static Result<LoadedCredentials> read(const Credentials& files);

  std::string digest;
  NodeIdentity identity;
  std::shared_ptr<net::Tls> for_links;
  std::shared_ptr<net::Tls> for_client;
  std::shared_ptr<net::Tls> for_admin_port;
  TokenHashes hashes;
  std::string key_to_nodes;  // Only a controller's.
  WallTime certificate_expiry;
  WallTime authority_expiry;  // Of two, the earlier.
};

class CredentialWatch {
 public:
  // The files have changed, and have been taken up or, with an error, have not.
  using OnChange = std::function<void(const Result<>&)>;

  CredentialWatch(Loop& loop, Credentials files, LoadedCredentials first, OnChange on_change);

  // Each Tls in it stays the same object, so whoever holds one has the newest.
  const LoadedCredentials& in_force() const { return in_force_; }
  // Files that cannot be used, as for a moment while they are copied, leave the last in force.
  const std::string& fault() const { return fault_; }
  void measure(Metrics& metrics) const;

 private:
  void look();
  void take(Result<LoadedCredentials> read);

  Loop& loop_;
  const Credentials files_;
  const OnChange on_change_;
  LoadedCredentials in_force_;
  std::string fault_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::node
