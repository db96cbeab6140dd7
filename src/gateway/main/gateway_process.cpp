// `tercet gateway`: a Gateway behind its HTTP front, given its guests by a GatewayAgent.
#include "gateway/main/gateway_process.h"

#include <absl/strings/numbers.h>

#include <limits>

#include "cluster/api/names.h"
#include "cluster/api/views.h"
#include "cluster/membership/gateway_agent.h"
#include "gateway/core/gateway.h"
#include "gateway/front/front.h"
#include "gateway/front/outbound_caller.h"
#include "gateway/front/upload_pacer.h"
#include "node/core/node.h"
#include "node/core/recording.h"
#include "platform/net/poller.h"

namespace tercet::gateway {
namespace {

// How long clients get to take their last replies when the gateway stops.
constexpr Duration kLastReplies = 2s;
// About what a request costs after it has been read. Uncounted, it would seem cheaper than a
// refusal, and a guest that was refused would fall further behind. It is not measured, since that
// would bring in the hosts.
constexpr Duration kCostOfReply = 5us;

void measure_guest(node::Metrics& metrics, const std::string& name, const GuestReport& report) {
  const auto count = [&](const char* what, const char* help, uint64_t value) {
    metrics.counter(fmt::format("tercet_guest_{}_total", what), help, value, {{"guest", name}});
  };
  const GuestCounters& counters = report.counters;
  count("requests", "Requests taken.", counters.requests);
  count("replies", "Voted replies released.", counters.replies);
  count("refused", "Requests refused before they were saved.", counters.refused);
  count("batches", "Batches sealed.", counters.batches);
  count("late_medians", "Decisions later than their anchor.", counters.late_medians);
  count("missed_ticks", "Outputs whose second copy missed its tick.", counters.missed_ticks);
  count("divergences", "Replicas that disagreed with the others.", counters.divergences);
  count("rebuilds", "Replicas rebuilt or replaced.", counters.rebuilds);
  metrics.gauge("tercet_guest_longest_pause_seconds", "The longest inbound pause of this epoch.",
                to_seconds(counters.longest_pause), {{"guest", name}});
  metrics.gauge("tercet_guest_state", "1 for the state that the guest is in.", 1,
                {{"guest", name}, {"state", api::name_of(report.state)}});
  for (const ReplicaReport& replica : report.replicas) {
    metrics.gauge("tercet_replica_lag_seconds", "How far the replica is behind.",
                  to_seconds(replica.lag), {{"guest", name}, {"host", replica.host.value}});
  }
}

void measure_leak(node::Metrics& metrics, const GuestSpec& spec, const GuestReport& report) {
  const auto gauge = [&](const char* what, const char* help, double value) {
    metrics.gauge(fmt::format("tercet_guest_{}", what), help, value, {{"guest", spec.name}});
  };
  const Timing& timing = spec.timing;
  constexpr double kNone = std::numeric_limits<double>::infinity();
  const LeakBound bound = timing.is_scheduled() ? leak_bound(timing) : LeakBound{kNone, kNone};
  gauge("leak_bound_burst", "The bits that its slips can tell at once.", bound.burst_bits);
  gauge("leak_bound_rate", "The bits a second that they can tell beside.", bound.bits_per_second);
  if (!timing.is_scheduled() || report.state == GuestState::kRecovering) return;

  gauge("slip_budget", "The slips that it may owe.", timing.slip_burst);
  gauge("slips_left", "The slips left of that budget.", slips_left(timing, report.slip_debt));
  gauge("rung", "Its rung of the ladder.", report.rung);
  gauge("slowdown", "How often its speed is halved.", report.slowdown);
  gauge("suspended", "1 if that is the top rung.", report.rung == top_rung(timing));
  for (size_t kind = 0; kind < kSlipKinds; ++kind) {
    metrics.counter("tercet_guest_slips_total", "Times that its schedule could not be kept.",
                    report.counters.slips_by_kind[kind],
                    {{"guest", spec.name}, {"kind", api::kSlipNames[kind]}});
  }
}

class GatewayRole final : public node::NodeRole, front::Directory {
 public:
  GatewayRole(node::Node& node, const GatewayProcessOptions& options)
      : node_(node),
        options_(options),
        gateway_(node.loop(), node.network(), gateway_options()),
        recording_(node, [this](trace::Sink* to) { gateway_.set_trace_sink(to); }),
        front_(*this, std::bind_front(&Gateway::submit, &gateway_),
               std::bind_front(&GatewayRole::admits, this)) {}

  Result<> start() {
    if (!options_.tenant.empty()) TERCET_TRY(cluster::check_name("tenant", options_.tenant));
    TERCET_TRY(prepare_calls());
    TERCET_TRY(listen_for_clients());
    agent_.emplace(node_.context(), self(), agent_handler());
    add_guest_route("/v1/hosted/*/logs", [this](GuestId guest, const node::Exchange& exchange) {
      exchange.reply(api::view_all(gateway_.log_of(guest)));
    });
    add_guest_route("/v1/hosted/*/decisions",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      exchange.reply(api::view_all(gateway_.decisions_of(guest)));
                    });
    add_guest_route("/v1/hosted/*/deadlines",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      exchange.reply(api::view(gateway_.deadline_trials_of(guest)));
                    });
    return {};
  }

  bool ready() const override { return agent_->ready(); }

  void leave(Task done) override {
    agent_->leave([this, done] {
      last_replies_ = node_.loop().make_timer(done);
      last_replies_->set(node_.loop().now() + kLastReplies);
      server_->drain(done);
    });
  }

  void count(api::NodeCounters& into) const override {
    const GatewayCounters counters = gateway_.counters();
    into.frames_sent = counters.frames_sent;
    into.frames_received = counters.frames_received;
    into.proposal_frames = counters.proposal_frames;
    into.bytes_sent = counters.bytes_sent;
    into.bytes_received = counters.bytes_received;
  }

  void measure(node::Metrics& metrics) const override {
    const auto count = [&](const char* what, const char* help, uint64_t value) {
      metrics.counter(fmt::format("tercet_gateway_{}_total", what), help, value);
    };
    const GatewayCounters own = gateway_.counters();
    count("frames_sent", "Frames sent to hosts.", own.frames_sent);
    count("frames_received", "Frames received from hosts.", own.frames_received);
    count("proposal_frames", "Frames that carried a proposal or an offer.", own.proposal_frames);
    count("bytes_sent", "Bytes sent to hosts.", own.bytes_sent);
    count("bytes_received", "Bytes received from hosts.", own.bytes_received);
    const http::ServerCounters clients = server_->counters();
    count("http_requests", "Requests from clients.", clients.requests);
    count("http_malformed", "Requests that were not HTTP.", clients.malformed);
    count("http_evicted", "Connections closed to make room.", clients.evicted);
    count("http_timed_out", "Connections closed for slowness.", clients.timed_out);
    count("shed", "Requests refused because the gateway was overloaded.", own.shed);
    count("late_inputs", "Inputs that were read too late for their tick.", own.late_inputs);
    metrics.gauge("tercet_gateway_http_connections", "Clients connected.", clients.connections);
    metrics.gauge("tercet_gateway_queue_seconds",
                  "The longest that a request now waits to be read.",
                  to_seconds(node_.loop().poller().queue().longest_wait(node_.loop().now())));
    metrics.histogram("tercet_gateway_latency_seconds", "From a request's arrival to its reply.",
                      gateway_.latencies());

    for (const GuestReport& report : gateway_.reports()) {
      const auto name = names_.find(report.guest);
      if (name == names_.end()) continue;
      measure_guest(metrics, name->second, report);
      if (const GuestSpec* spec = agent_->find(name->second).spec)
        measure_leak(metrics, *spec, report);
    }
  }

 private:
  Location locate(ByteView name) const override {
    const cluster::GatewayAgent::Route route = agent_->find(name);
    if (!route.spec) return agent_->knows_routes() ? Location(Unknown{}) : Unsure{};
    if (route.local) return Here{route.spec};
    return route.owner_url.empty() ? Location(Unsure{}) : Elsewhere{route.owner_url};
  }

  // It needs neither etcd nor a controller once it has started. If it did, their loss would take
  // every gateway out of its load balancer at once.
  bool is_healthy() const override { return agent_->knows_routes() && !agent_->is_leaving(); }

  bool admits(GuestId guest) {
    net::FairQueue& queue = node_.loop().poller().queue();
    const net::Party party = net::party_of(guest);
    const RealTime now = node_.loop().now();
    if (!gateway_.admits(guest, {queue.wait_of(party, now), queue.size()}, now)) return false;
    queue.surcharge(party, kCostOfReply);
    return true;
  }

  GatewayOptions gateway_options() {
    GatewayOptions options;
    options.on_report = [this](const GuestReport& report) { agent_->report(report); };
    options.place_call = [this](const GuestSpec& spec, uint64_t number, const Call& call,
                                std::function<void(const Response&)> done) {
      caller_->place(spec, number, call, std::move(done));
    };
    return options;
  }

  cluster::GatewayAgent::Handler agent_handler() {
    return {.assign =
                [this](const GuestSpec& spec, const Assignment& assignment) {
                  names_[spec.id] = spec.name;
                  gateway_.assign(spec, assignment);
                },
            .release =
                [this](GuestId guest) {
                  names_.erase(guest);
                  uploads_.forget(guest);
                  gateway_.unassign(guest);
                },
            .quiesce = std::bind_front(&Gateway::quiesce, &gateway_),
            .reports = std::bind_front(&Gateway::reports, &gateway_)};
  }

  Result<> prepare_calls() {
    Result<std::shared_ptr<net::Tls>> tls;
    if (!options_.call_authority.empty()) {
      tls = net::Tls::for_client({.authority = options_.call_authority});
    }
    TERCET_TRY(tls);
    caller_.emplace(node_.loop(), *tls);
    return {};
  }

  bool serves_tls() const { return !options_.tls_certificate.empty(); }

  Result<> listen_for_clients() {
    TERCET_TRY(node_.check_exposure(options_.listen, serves_tls(), "--tls-cert and --tls-key"));
    if (serves_tls() == options_.tls_key.empty()) return fail("give both --tls-cert and --tls-key");
    Result<std::shared_ptr<net::Tls>> tls;
    if (serves_tls()) {
      tls =
          net::Tls::for_server({.certificate = options_.tls_certificate, .key = options_.tls_key});
    }
    TERCET_TRY(tls);
    const auto pace = [this](const Request& head, size_t bytes, const http::Responder& client) {
      return uploads_.take(front_.identify(head, client), bytes, node_.loop().now());
    };
    auto server = http::Server::listen(node_.loop(), options_.listen, {.tls = *tls, .pace = pace},
                                       std::bind_front(&front::Front::handle, &front_));
    TERCET_TRY(server);
    server_ = std::move(*server);
    return {};
  }

  cluster::GatewayRecord self() const {
    cluster::GatewayRecord record;
    node_.describe(record);
    record.tenant = options_.tenant;
    record.url = options_.url;
    if (record.url.empty()) {
      record.url = (serves_tls() ? "https://" : "http://") + node_.advertised(server_->address());
    }
    return record;
  }

  // By id, not by name, so that no answer can come from a later guest of another tenant.
  void add_guest_route(const char* pattern,
                       std::function<void(GuestId, const node::Exchange&)> answer) {
    node_.router().add("GET", pattern, [this, answer](const node::Exchange& exchange) {
      GuestId guest;
      if (!absl::SimpleAtoi(exchange.name, &guest.value) || !names_.contains(guest)) {
        return exchange.refuse(404, "this gateway has no guest with that id");
      }
      answer(guest, exchange);
    });
  }

  node::Node& node_;
  const GatewayProcessOptions& options_;
  std::unordered_map<GuestId, std::string> names_;
  Gateway gateway_;
  node::Recording recording_;
  front::Front front_;
  std::optional<front::OutboundCaller> caller_;
  front::UploadPacer uploads_;
  std::unique_ptr<http::Server> server_;
  std::optional<cluster::GatewayAgent> agent_;
  std::unique_ptr<Timer> last_replies_;
};

}  // namespace

Result<> run_gateway(const GatewayProcessOptions& options) {
  // A gateway lists every guest, which takes etcd a while, and no failover waits for that.
  return node::Node::run<GatewayRole>(options, {.role = "gateway", .etcd_hedge_after = 500ms});
}

}  // namespace tercet::gateway
