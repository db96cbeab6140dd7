#include "node/core/node.h"

#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>

#include "cluster/api/tokens.h"
#include "cluster/api/verbs.h"
#include "cluster/membership/uplink.h"
#include "cluster/records/keys.h"
#include "node/core/credentials.h"
#include "node/core/injection.h"
#include "node/core/restart.h"
#include "platform/etcd/etcd_store.h"
#include "platform/http/headers.h"
#include "platform/net/link_register.h"
#include "platform/os/address.h"

namespace tercet::node {
namespace {

double cpu_seconds() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

uint64_t resident_bytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * ::sysconf(_SC_PAGESIZE);
}

// Other nodes would refuse it, and could not tell it why.
Result<> agree_with_certificate(NodeOptions& options, Role role) {
  const Result<NodeIdentity> certified = Credentials{options.credentials}.identity();
  TERCET_TRY(certified);
  if (options.machine.empty()) options.machine = certified->machine;
  if (!options.zone.empty() && options.zone != certified->zone) {
    return fail("{} is not for the zone {}. Make new ones with `tercet credentials --zone`",
                options.credentials, options.zone);
  }
  options.zone = certified->zone;
  if (*certified == NodeIdentity{role, options.id, options.machine, certified->most, options.zone})
    return {};
  return fail("{} is for the {} {} on {}. Make this node its own with `tercet credentials`",
              options.credentials, name_of(certified->role), certified->id, certified->machine);
}

}  // namespace

std::string this_machine() {
  char name[256] = {};
  ::gethostname(name, sizeof name - 1);
  return name;
}

std::string reachable_name(const std::string& host) {
  return host == "0.0.0.0" || host == "::" ? this_machine() : host;
}

Node::Node(NodeOptions options, const Settings& settings)
    : options_(std::move(options)),
      role_name_(name_of(settings.role)),
      pins_(settings.role == Role::kHost),
      log_(role_name_, options_.id),
      loop_({.guest_threads = settings.guest_threads, .bulk_threads = settings.bulk_threads}),
      incarnation_(cluster::draw_incarnation(loop_)) {}

Result<std::unique_ptr<Node>> Node::open(NodeOptions options, const Settings& settings) {
  TERCET_TRY(cluster::check_name(name_of(settings.role), options.id));
  Result<net::HostPort> listen = net::parse_address(options.listen);
  TERCET_TRY(listen);
  if (!options.credentials.empty()) TERCET_TRY(agree_with_certificate(options, settings.role));
  if (options.machine.empty()) options.machine = this_machine();
  if (!options.zone.empty()) TERCET_TRY(cluster::check_name("zone", options.zone));
  if (options.admin.empty()) {
    if (listen->port != 0) ++listen->port;
    options.admin = listen->address();
  }

  std::unique_ptr<Node> node(new Node(std::move(options), settings));
  TERCET_TRY(node->watch_credentials());
  TERCET_TRY(node->join_network(settings));
  TERCET_TRY(node->open_admin_port(settings));
  return node;
}

Result<> Node::watch_credentials() {
  if (options_.credentials.empty()) return {};
  const Credentials files{options_.credentials};
  Result<LoadedCredentials> first = LoadedCredentials::read(files);
  TERCET_TRY(first);
  credentials_.emplace(loop_, files, std::move(*first),
                       std::bind_front(&Node::on_new_credentials, this));
  return {};
}

void Node::on_new_credentials(const Result<>& taken) {
  if (!taken) return log_.warning(taken.error().message);
  log_.info("took up new credentials");
  router_->set_hashes(credentials_->in_force().hashes);
  if (links_) links_->review_all();
  if (links_ && side_loop_) side_loop_->set_tls(*credentials_->in_force().for_links);
}

void Node::follow_revocations() {
  using cluster::keys::kRevoked;
  revoked_.emplace(context_.emplace(context()), kRevoked, [this](const auto&) {
    std::set<std::string> nodes;
    for (const Store::Item& item : revoked_->under(kRevoked))
      nodes.insert(item.key.substr(kRevoked.size()));
    if (nodes.contains(options_.id)) {
      return give_up({options_.id + " is revoked for good: make a node with another id"});
    }
    if (links_ && side_loop_) side_loop_->set_revoked(nodes);
    if (links_) links_->set_revoked(std::move(nodes));
    if (const Task task = std::exchange(awaits_revoked_, nullptr)) task();
  });
}

void Node::when_revoked_are_known(Task task) {
  if (revoked_ && revoked_->revision() != 0) return task();
  awaits_revoked_ = std::move(task);
}

Result<> Node::join_network(const Settings& settings) {
  std::shared_ptr<net::Tls> link_tls;
  if (uses_tls()) {
    link_tls = credentials_->in_force().for_links;
    client_tls_ = credentials_->in_force().for_client;
    links_ = std::make_shared<net::LinkRegister>(loop_, link_tls);
    // A host may answer at once that it has nothing. It is its replicas that wait for the list.
    if (settings.role == Role::kHost) links_->set_revoked({});
  }
  for (const std::string& endpoint : options_.etcd) {
    const Result<net::Origin> origin = net::parse_origin(endpoint);
    TERCET_TRY(origin);
    TERCET_TRY(check_exposure(origin->server.address(), origin->secure && uses_tls(),
                              "--credentials and an https URL for etcd"));
  }

  if (options_.allow_inject) faults_ = std::make_unique<net::Faults>(loop_);
  network_ = std::make_unique<net::TcpNetwork>(
      loop_, net::TcpNetwork::Options{options_.id, link_tls, faults(), links_});
  if (settings.role == Role::kHost) {
    for (const Address& proxy : options_.join) {
      TERCET_TRY(net::parse_address(proxy));
      TERCET_TRY(check_link_exposure(proxy));
    }
    proxy_network_.emplace(loop_, net::TcpNetwork::Options{options_.id, link_tls, faults(), links_,
                                                           /*leads_to_etcd=*/true});
    remote_store_ =
        std::make_unique<cluster::RemoteStore>(loop_, *proxy_network_, options_.id, options_.join);
    return {};
  }
  auto store = etcd::open_store(loop_, {.endpoints = options_.etcd,
                                        .tls = client_tls_,
                                        .faults = faults(),
                                        .hedge_after = settings.etcd_hedge_after});
  TERCET_TRY(store);
  store_ = std::move(*store);
  return {};
}

Result<> Node::open_admin_port(const Settings& settings) {
  TERCET_TRY(check_exposure(options_.admin, uses_tls(), "--credentials"));
  router_.emplace(credentials_ ? credentials_->in_force().hashes : TokenHashes{});

  http::Server::Options server{.limits = {.body = settings.largest_request, .connections = 1024}};
  server.screen = std::bind_front(&Router::screen, &*router_);
  server.pace = [this](const Request& head, size_t bytes, const http::Responder&) {
    return router_->pace(head, bytes, loop_.now());
  };
  // On loopback there is nobody to overhear the token, and browsers are spared a warning.
  if (uses_tls() && !net::is_loopback(options_.admin)) {
    server.tls = credentials_->in_force().for_admin_port;
  }
  auto admin = http::Server::listen(loop_, options_.admin, server,
                                    [this](const Request& request, const http::Responder& back) {
                                      router_->handle(request, back);
                                    });
  TERCET_TRY(admin);
  admin_ = std::move(*admin);
  admin_url_ = (server.tls ? "https://" : "http://") + advertised(admin_->address());
  return {};
}

std::string Node::token_for(const std::string& node) const {
  const std::string key = credentials_ ? credentials_->in_force().key_to_nodes : "";
  return key.empty() ? "" : api::node_token(key, node);
}

Bytes Node::headers_for(const std::string& node) const {
  Bytes headers;
  const std::string token = token_for(node);
  if (!token.empty()) http::append_header(headers, "Authorization", "Bearer " + token);
  return headers;
}

Result<> Node::check_exposure(const Address& address, bool is_protected,
                              ByteView protection) const {
  if (is_protected || options_.insecure || net::is_loopback(address)) return {};
  return fail("{} is beyond loopback, and its traffic would be unprotected. Give {}, or --insecure",
              address, protection);
}

Result<> Node::check_link_exposure(const Address& address) const {
  return check_exposure(address, uses_tls(), "--credentials");
}

Address Node::advertised(const Address& listening) const {
  net::HostPort parts = net::parse_address(listening).value();
  if (!net::is_loopback(listening)) {
    parts.host = options_.advertise.empty() ? reachable_name(parts.host) : options_.advertise;
  }
  return parts.address();
}

void Node::describe(cluster::NodeRecord& record) const {
  record = {.id = options_.id,
            .machine = options_.machine,
            .pid = ::getpid(),
            .admin = admin_url_,
            .zone = options_.zone,
            .release = TERCET_VERSION};
}

SideLoop& Node::side_loop() {
  const net::Tls* tls = uses_tls() ? credentials_->in_force().for_links.get() : nullptr;
  if (!side_loop_) side_loop_ = std::make_unique<SideLoop>(options_.id, tls);
  return *side_loop_;
}

cluster::Context Node::context() {
  const auto on_rollback = [this] {
    if (is_leaving_) return loop_.stop();  // Its next life would not know that it was told to stop.
    log_.warning("etcd has gone back in time, as after a restore: starting again");
    give_up(restart_process());
  };
  cluster::Context context = store_ ? cluster::Context{.loop = loop_,
                                                       .network = *network_,
                                                       .store = *store_,
                                                       .on_rollback = on_rollback}
                                    : remote_store_->context(*network_, on_rollback);
  context.log = [this](const std::string& line) { log_.info(line); };
  context.on_unfit = [this](const Error& error) { give_up(error); };
  return context;
}

Result<> Node::serve(NodeRole& role) {
  add_routes(role);
  follow_revocations();
  loop_.on_signals({SIGTERM, SIGINT}, [&] {
    if (std::exchange(is_leaving_, true)) return loop_.stop();
    log_.info("stopping");
    role.leave([this] { loop_.stop(); });
  });
  // By default it would end the node with no handover, and systemd would take that for a clean
  // exit.
  loop_.on_signals({SIGHUP}, [this] {
    log_.info("ignoring SIGHUP: new credentials are taken up without it, and SIGTERM stops a node");
  });
  log_.info(fmt::format("started, with its admin port at {}", admin_url_));
  loop_.run(pins_ ? net::EventLoop::Pinning::kWhileHarmless : net::EventLoop::Pinning::kNever);
  if (outcome_) log_.info("stopped");
  return outcome_;
}

void Node::give_up(const Error& error) {
  log_.error(error.message);
  outcome_ = tl::unexpected(error);
  loop_.stop();
}

void Node::add_routes(NodeRole& role) {
  router_->add(
      "GET", "/health",
      [&](const Exchange& exchange) {
        if (is_leaving_) return exchange.refuse_for_now(api::kNodeIsStopping);
        if (role.ready()) return exchange.reply_bytes("text/plain", "ready\n");
        exchange.refuse_for_now("it is waiting for etcd or for a leading controller");
      },
      Audience::kViewersToo);
  router_->add(
      "GET", "/v1/counters", [&](const Exchange& exchange) { exchange.reply(counters(role)); },
      Audience::kViewersToo);
  router_->add(
      "GET", "/metrics",
      [&](const Exchange& exchange) {
        Metrics metrics;
        metrics.counter("process_cpu_seconds_total", "User and system CPU time.", cpu_seconds());
        metrics.gauge("process_resident_memory_bytes", "Resident memory.", resident_bytes());
        metrics.gauge("tercet_ready", "Whether the node is ready for work.", role.ready());
        if (credentials_) credentials_->measure(metrics);
        role.measure(metrics);
        exchange.reply_printed(
            loop_, "text/plain; version=0.0.4",
            [metrics = std::move(metrics), measure_rest = role.measure_off_loop()]() mutable {
              measure_rest(metrics);
              return std::move(metrics).print();
            });
      },
      Audience::kViewersToo);
  router_->add("GET", "/v1/credentials",
               [&](const Exchange& exchange) { exchange.reply(credentials_view()); });
  router_->add("GET", "/v1/credentials/revoked/*", [&](const Exchange& exchange) {
    if (revoked_->get(cluster::keys::kRevoked + std::string(exchange.name)).value)
      return exchange.reply_done();
    revoked_->refresh();  // The asker may know better, and a watch can stall without breaking.
    exchange.refuse(409, "it has read no such revocation from etcd");
  });
  router_->add("GET", "/v1/routes",
               [&](const Exchange& exchange) { exchange.reply(router_->describe()); });
  router_->add("PUT", "/v1/fault", [&](const Exchange& exchange) { inject_fault(role, exchange); });
}

api::CredentialsView Node::credentials_view() const {
  if (!credentials_) return {.fault = "it was started without --credentials"};
  return {credentials_->in_force().digest, !links_ || !links_->is_reviewing(),
          credentials_->fault()};
}

api::NodeCounters Node::counters(const NodeRole& role) const {
  api::NodeCounters counters{options_.id, role_name_, incarnation_, cpu_seconds(),
                             resident_bytes()};
  role.count(counters);
  return counters;
}

void Node::inject_fault(NodeRole& role, const Exchange& exchange) {
  if (!faults_) {
    return exchange.refuse(403, options_.id + " refuses faults: start it with --allow-inject");
  }
  const auto fault = exchange.parse_body<api::FaultRequest>();
  if (!fault) return;
  if (fault->corrupt != 0 && !role.corrupt(GuestId{fault->corrupt})) {
    return exchange.refuse(404, options_.id + " runs no replica of that guest");
  }
  if (const Result<> injected = inject(*faults_, *fault); !injected) {
    return exchange.refuse(400, injected.error().message);
  }
  log_.info("injected " + json::print(*fault));
  exchange.reply_done();
}

}  // namespace tercet::node
