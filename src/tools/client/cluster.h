// A running cluster as a command sees it. Calls block, and any thread may make them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/api/backup_file.h"
#include "cluster/api/verbs.h"
#include "common/base/json.h"
#include "common/base/result.h"
#include "tools/client/messenger.h"

namespace tercet::client {

// cluster.json. It holds a token, so it is a secret.
struct ClusterFile {
  std::vector<std::string> controllers;  // Their admin URLs. Any one that answers will do.
  std::string token;                     // The operator's, or a tenant's.
  std::string authority;                 // The PEM certificate that signs the nodes', if any.
  std::string record_dir;       // Where a local cluster's nodes keep ID.record, even when dead.
  std::string credentials_dir;  // The operator's folder, which `tercet credentials` made.

  Result<> write(const std::filesystem::path& path) const;

  TERCET_FIELDS(controllers, token, authority, record_dir, credentials_dir)
};

enum class Readiness { kSilent, kStopping, kAlive, kReady };

class Cluster {
 public:
  static Result<Cluster> open(const std::filesystem::path& cluster_file);
  static Result<Cluster> open(ClusterFile file);

  const ClusterFile& file() const { return file_; }
  // Trusts the cluster's authority. Null if it has none.
  std::shared_ptr<net::Tls> tls() const { return messenger_.tls(); }

  // Asks the leader. `name` stands for the * in the verb's route.
  template <class Body, class Answer>
  Result<Answer> call(const api::ApiVerb<Body, Answer>& verb, const std::string& name = {},
                      const std::type_identity_t<Body>& body = {},
                      std::optional<Duration> timeout = {}) const {
    Result<Bytes> answer = ask_leader(verb, name, print_body(body), timeout);
    if constexpr (std::is_void_v<Answer>) {
      return answer.map([](const Bytes&) {});
    } else if constexpr (std::same_as<Answer, Bytes>) {
      return answer;
    } else {
      return answer.and_then(json::parse<Answer>);
    }
  }

  // A tenant is told only of its own guests, and only their TenantGuestStatus.
  Result<api::ClusterView> status() const;
  // A hundredth of a large fleet's status, so that many clients may ask at once.
  Result<std::vector<api::GatewayView>> gateways() const;
  Result<api::GuestView> guest(const std::string& name) const;
  // What follows that cursor. An empty one stands for the log's start.
  Result<std::vector<api::LogEntry>> log_after(const std::string& name,
                                               const std::string& cursor) const;

  // Returns once the guest serves.
  Result<api::GuestView> deploy(const api::DeployRequest& deployment, ByteView wasm) const;
  // Returns once the new program has taken over. An empty `wasm` keeps the module.
  Result<api::GuestView> upgrade(const std::string& name, api::UpgradeRequest upgrade,
                                 ByteView wasm) const;
  // A controller of 0.3.0 keeps neither an overlap nor a closed guest, whatever `request` says.
  Result<> set_caller_token(const std::string& name, const api::CallerTokenRequest& request) const;
  Result<> stop(const std::string& name) const;
  // Returns a BackupFile, printed.
  Result<Bytes> back_up(const std::string& name) const;
  // A deployment with the backup's settings, which starts from its state.
  Result<api::GuestView> restore(const api::BackupFile& backup) const;
  // All that the caller may read, oldest first.
  Result<std::vector<api::ActionView>> history() const;

  // The rest is for the operator.

  // The leading controller's admin URL.
  Result<std::string> leader_for_operator() const;

  // These ask nodes directly. Take them from status().

  std::vector<Readiness> health(const std::vector<api::NodeView>& nodes) const;
  std::vector<Result<api::CredentialsView>> credentials(
      const std::vector<api::NodeView>& nodes) const;
  // An answer succeeds if that node has shut `revoked` out.
  std::vector<Result<ApiResponse>> ask_about_revocation(const std::vector<api::NodeView>& nodes,
                                                        const std::string& revoked) const;
  Result<> inject(const api::NodeView& node, const api::FaultRequest& fault) const;

  // Of every process that answers, etcd's members included. They are asked side by side.
  Result<std::vector<api::NodeCounters>> counters(const api::ClusterView& nodes) const;

  // For every host and gateway that is up. Switching on discards their earlier traces. A node that
  // restarts goes on recording.
  Result<> set_recording(bool on, api::Sample sample = {}) const;
  // Copies a host's or gateway's trace, as it stands, to the file `into`.
  Result<> download_record(const api::NodeView& node, const std::filesystem::path& into) const;

 private:
  Cluster(ClusterFile file, Messenger messenger)
      : file_(std::move(file)), messenger_(std::move(messenger)) {}

  Result<std::string> find_leader(Conversation& conversation) const;
  Result<Bytes> ask_leader(const api::AdminRoute& route, const std::string& name, const Bytes& body,
                           std::optional<Duration> timeout) const;
  static Bytes print_body(api::NoBody) { return {}; }
  static Bytes print_body(const Bytes& body) { return body; }
  template <class Body>
  static Bytes print_body(const Body& body) {
    Bytes printed = json::print(body);
    if constexpr (requires { Body::kIsOptional; }) {
      if (printed == json::print(Body{})) printed.clear();
    }
    return printed;
  }

  ClusterFile file_;
  Messenger messenger_;
};

}  // namespace tercet::client
