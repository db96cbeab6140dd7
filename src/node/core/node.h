// What hosts, gateways and controllers have in common: a loop, credentials, links, etcd, a log,
// and an admin port with health, counters, metrics and fault injection.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/api/credentials.h"
#include "cluster/api/requests.h"
#include "cluster/api/status.h"
#include "cluster/membership/context.h"
#include "cluster/membership/mirror.h"
#include "cluster/membership/remote_store.h"
#include "node/core/credential_watch.h"
#include "node/core/logger.h"
#include "node/core/metrics.h"
#include "node/core/options.h"
#include "node/core/router.h"
#include "node/core/side_loop.h"
#include "platform/faults/faults.h"
#include "platform/http/server.h"
#include "platform/loop/event_loop.h"
#include "platform/net/tcp_network.h"

namespace tercet::node {

std::string this_machine();

// The name by which others reach something that listens on `host`.
std::string reachable_name(const std::string& host);

// What a node does.
class NodeRole {
 public:
  virtual ~NodeRole() = default;

  virtual bool ready() const = 0;
  virtual void count(api::NodeCounters&) const {}
  virtual void measure(Metrics& metrics) const = 0;
  // For metrics that take long to work out. What it returns is called once, on another thread.
  virtual std::function<void(Metrics&)> measure_off_loop() const {
    return [](Metrics&) {};
  }
  virtual bool corrupt(GuestId) { return false; }
  // The process was asked to stop, and will when `done` is called.
  virtual void leave(Task done) { done(); }
};

class Node {
 public:
  struct Settings {
    Role role = Role::kHost;
    unsigned guest_threads = 0;
    unsigned bulk_threads = net::EventLoop::Options{}.bulk_threads;
    Duration etcd_hedge_after = 150ms;
    size_t largest_request = 64 << 10;  // On the admin port.
  };

  static Result<std::unique_ptr<Node>> open(NodeOptions options, const Settings& settings);

  // Makes a T(*this, options), calls its start(), and runs it until a signal or give_up().
  template <class T, class Options>
  static Result<> run(const Options& options, const Settings& settings) {
    const auto node = open(options, settings);
    TERCET_TRY(node);
    T role(**node, options);
    const Result<> outcome = role.start().and_then([&] { return (*node)->serve(role); });
    (*node)->loop_.abandon_work();
    return outcome;
  }
  void give_up(const Error& error);

  // Runs `task` now if the node has read who is revoked, and else then. It replaces one that waits.
  void when_revoked_are_known(Task task);

  // Refuses an address that strangers could reach, unless `protection` is in place.
  Result<> check_exposure(const Address& address, bool is_protected, ByteView protection) const;
  Result<> check_link_exposure(const Address& address) const;

  // `listening`, as other nodes should dial it.
  Address advertised(const Address& listening) const;
  void describe(cluster::NodeRecord& record) const;

  const NodeOptions& options() const { return options_; }
  const Logger& log() const { return log_; }
  net::EventLoop& loop() { return loop_; }
  net::Faults* faults() { return faults_.get(); }
  Network& network() { return *network_; }
  // Made on the first call, which must come before the node serves.
  SideLoop& side_loop();
  cluster::Context context();
  Router& router() { return *router_; }

  // For asking etcd and other nodes' admin ports.
  std::shared_ptr<net::Tls> client_tls() const { return client_tls_; }
  // Only a controller has these. Empty if it has no credentials.
  std::string token_for(const std::string& node) const;
  Bytes headers_for(const std::string& node) const;

 private:
  Node(NodeOptions options, const Settings& settings);

  Result<> watch_credentials();
  void on_new_credentials(const Result<>& taken);
  void follow_revocations();
  Result<> join_network(const Settings& settings);
  Result<> open_admin_port(const Settings& settings);
  bool uses_tls() const { return !options_.credentials.empty() && !options_.no_tls; }

  Result<> serve(NodeRole& role);
  void add_routes(NodeRole& role);
  api::CredentialsView credentials_view() const;
  api::NodeCounters counters(const NodeRole& role) const;
  void inject_fault(NodeRole& role, const Exchange& exchange);

  const NodeOptions options_;
  const std::string role_name_;
  const bool pins_;  // Two seats hide a third's wait for its core. Nothing hides a gateway's.
  const Logger log_;
  net::EventLoop loop_;
  const uint64_t incarnation_;
  std::optional<CredentialWatch> credentials_;
  std::shared_ptr<net::LinkRegister> links_;  // Null without TLS.
  std::shared_ptr<net::Tls> client_tls_;
  std::unique_ptr<net::Faults> faults_;
  std::unique_ptr<net::TcpNetwork> network_;
  std::unique_ptr<SideLoop> side_loop_;
  std::unique_ptr<Store> store_;  // A host has the next two in its place.
  std::optional<net::TcpNetwork> proxy_network_;
  std::unique_ptr<cluster::RemoteStore> remote_store_;
  std::optional<cluster::Context> context_;
  std::optional<cluster::Mirror> revoked_;
  Task awaits_revoked_;
  std::optional<Router> router_;
  std::unique_ptr<http::Server> admin_;
  std::string admin_url_;
  Result<> outcome_;
  bool is_leaving_ = false;
};

}  // namespace tercet::node
