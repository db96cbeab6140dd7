// `tercet gateway`: a Gateway behind its HTTP front, given its guests by a GatewayAgent.
#include "gateway/main/gateway_process.h"

#include <absl/strings/numbers.h>

#include <limits>

#include "cluster/api/file_access.h"
#include "cluster/api/names.h"
#include "cluster/api/token_text.h"
#include "cluster/api/views.h"
#include "cluster/membership/gateway_agent.h"
#include "cluster/membership/store_proxy.h"
#include "common/base/files.h"
#include "common/exchange/file_order.h"
#include "common/model/token_mark.h"
#include "gateway/core/gateway.h"
#include "gateway/front/file_ticket.h"
#include "gateway/front/outbound_caller.h"
#include "gateway/main/directory_age.h"
#include "gateway/main/heap_grower.h"
#include "gateway/main/review_routes.h"
#include "gateway/main/tenant_routes.h"
#include "gateway/relay/relay.h"
#include "gateway/threads/client_threads.h"
#include "node/core/node.h"
#include "node/core/recording.h"
#include "platform/loop/poller.h"
#include "platform/net/accept_queue.h"
#include "platform/os/address.h"
#include "platform/os/process_limits.h"
#include "platform/tls/site_certificates.h"

namespace tercet::gateway {
namespace {

// How long clients get to take their last replies when the gateway stops.
constexpr Duration kLastReplies = 2s;
// A gateway that stops stays until nobody has asked it about calls for this long. Those that have
// its guests ask ten times a second while a call is under way.
constexpr Duration kLastInquiries = 2s;
constexpr Duration kSlowTakeover = 8s;  // Until the first question about a call that it has sent.
// The last gateway has nobody to hand calls to. While none is under way, it waits this long for
// those that are yet to be sent: a review or an archive may hold them for good.
constexpr Duration kLastCalls = 5s;
constexpr Duration kNextCall = 250ms;  // For the call that a result leads to.
// A guest that has not moved by then has no controller, or no other gateway that is up.
constexpr Duration kNoSuccessor = 3s;
constexpr Duration kLongestStay = kLastCalls + front::OutboundCaller::kLongestTimeout;
constexpr Duration kLongestDrain = 1s;  // See PlannedMove.
constexpr Duration kLongestHop = 500ms;
constexpr uint32_t kMaxThreads = 64;
// The most clients that a server takes, and the calls, links and files beside them.
constexpr size_t kDescriptors = 1 << 16;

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
  metrics.gauge("tercet_guest_key_fill_ratio",
                "The share of its room for idempotency keys that is taken.",
                report.key_fill_percent.value / 100.0, {{"guest", name}});
  metrics.gauge("tercet_guest_longest_pause_seconds", "The longest inbound pause of this epoch.",
                to_seconds(counters.longest_pause), {{"guest", name}});
  metrics.gauge("tercet_guest_state", "1 for the state that the guest is in.", 1,
                {{"guest", name}, {"state", api::name_of(report.state)}});
  const DataFill fill = report.data_fill.value;
  metrics.gauge("tercet_guest_data_used_percent", "How much of its --data-mib it uses.",
                fill.used_percent, {{"guest", name}});
  metrics.gauge("tercet_guest_store_full", "1 if only its store's reserve is left.",
                fill.store_is_full ? 1 : 0, {{"guest", name}});
  metrics.gauge("tercet_guest_archive_lag_seconds",
                "The age of the oldest saved entry that its archive cannot replay.",
                to_seconds(report.archive.value.lag), {{"guest", name}});
  metrics.gauge("tercet_guest_archivers_behind", "Its archivers that are down or far behind.",
                report.archive.value.behind.size(), {{"guest", name}});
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
  const LeakBound bound = timing.is_scheduled() ? leak_bound() : LeakBound{kNone, kNone};
  gauge("leak_bound_burst", "The bits that one host can tell it at once.", bound.burst_bits);
  gauge("leak_bound_rate", "The further bits that one host can tell it each second.",
        bound.bits_per_second);
  if (!timing.is_scheduled() || report.state == GuestState::kRecovering) return;

  gauge("slip_budget", "The slips that it may owe.", timing.slip_burst);
  gauge("slips_left", "The slips left of that budget.", slips_left(timing, report.slip_debt));
  gauge("rung", "Its rung of the ladder.", report.rung);
  gauge("deadline_seconds", "Its deadline on rung 0.", to_seconds(report.deadline));
  gauge("deadline_needed_seconds", "The deadline that its last steps call for.",
        to_seconds(report.deadline_needed));
  gauge("slowdown", "How often its speed is cut by a sixth.", report.slowdown);
  const LeakCount& leak = report.leak.value;
  metrics.counter("tercet_guest_one_host_leak_total", "The bits that one host can have told it.",
                  leak.bits(), {{"guest", spec.name}});
  gauge("one_host_debt", "The bits that it has yet to pay off.", leak.bits_owed());
  gauge("least_rung", "The lowest rung that its debt allows.", leak.rung);
  const auto count_tries = [&](const char* copies, uint64_t tries) {
    metrics.counter("tercet_guest_close_tries_total", "Tries of a step that found under 3 copies.",
                    tries, {{"guest", spec.name}, {"copies", copies}});
  };
  count_tries("0", leak.tries_with_no_copy);
  count_tries("1", leak.tries_with_one_copy);
  count_tries("2", leak.tries_with_two_copies);
  for (const SlipType& type : kSlipTypes) {
    metrics.counter("tercet_guest_slips_total", "Times that its schedule could not be kept.",
                    report.counters.slips_by_kind[static_cast<size_t>(type.kind)],
                    {{"guest", spec.name}, {"kind", std::string(type.name)}});
  }
}

// Without credentials the key is empty, so that MACs find accidents but stop no liar.
Result<std::string> read_log_key(const node::NodeOptions& options) {
  return options.credentials.empty() ? "" : node::Credentials{options.credentials}.log_key();
}

class GatewayRole final : public node::NodeRole {
 public:
  GatewayRole(node::Node& node, const GatewayProcessOptions& options)
      : node_(node),
        options_(options),
        log_key_(read_log_key(options)),
        gateway_(node.loop(), node.network(), gateway_options()),
        recording_(node, [this](trace::Sink* to) { gateway_.set_trace_sink(to); }) {}

  Result<> start() {
    TERCET_TRY(log_key_);
    if (!options_.tenant.empty()) TERCET_TRY(cluster::check_name("tenant", options_.tenant));
    if (options_.threads > kMaxThreads) return fail("give at most {} threads", kMaxThreads);
    Result<front::HttpTransportOptions> transport = transport_options();
    TERCET_TRY(transport);
    routes_.fresh_until = RealTime::min();
    TERCET_TRY(listen_for_clients());
    prepare_calls(std::move(*transport));
    self_ = describe_self();
    TERCET_TRY(listen_for_gateways());
    TERCET_TRY(listen_for_hosts());
    cluster::Context context = node_.context();
    context.measure_effort = [this] { return cluster::Effort{.waited = gateway_.time_missed()}; };
    agent_.emplace(std::move(context), self_, agent_handler());
    directory_age_.emplace(node_.loop(), node_.context().store, *agent_,
                           [this](RealTime until) { routes_.fresh_until = until; });
    add_guest_route("GET", "/v1/hosted/*/logs",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      send_guest_log(gateway_, reports_, *gateway_.spec_of(guest), exchange);
                    });
    add_guest_route("GET", "/v1/hosted/*/metrics",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      send_guest_metrics(gateway_, *gateway_.spec_of(guest), exchange);
                    });
    add_guest_route("GET", "/v1/hosted/*/usage",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      exchange.reply(api::view(gateway_.usage_of(guest)));
                    });
    add_guest_route(
        "GET", "/v1/hosted/*/file-ticket", [this](GuestId guest, const node::Exchange& exchange) {
          const Result<FilePurpose> purpose = FilePurpose::parse(exchange.query);
          if (!purpose) return exchange.refuse(400, purpose.error().message);
          exchange.reply(api::FileTicket{
              fmt::format("{}{}{}", self_.url, kFileOrdersPath, gateway_.spec_of(guest)->name),
              front::make_file_ticket(front::file_ticket_key(*log_key_, guest),
                                      node_.loop().wall_time(), *purpose)});
        });
    add_guest_route("GET", "/v1/hosted/*/calls",
                    std::bind_front(list_held_calls, std::cref(gateway_), std::ref(reports_)));
    add_guest_route("POST", "/v1/hosted/*/calls",
                    std::bind_front(decide_held_call, std::ref(gateway_), std::ref(reports_)));
    add_guest_route("POST", "/v1/hosted/*/snapshot",
                    std::bind_front(&GatewayRole::order_snapshot, this));
    add_guest_route("POST", "/v1/hosted/*/backed-up",
                    std::bind_front(&GatewayRole::conclude_backup, this));
    add_guest_route("GET", "/v1/hosted/*/decisions",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      exchange.reply(api::view_all(gateway_.decisions_of(guest)));
                    });
    add_guest_route("GET", "/v1/hosted/*/deadlines",
                    [this](GuestId guest, const node::Exchange& exchange) {
                      exchange.reply(api::view(gateway_.deadline_trials_of(guest)));
                    });
    return {};
  }

  bool ready() const override { return agent_->ready() && directory_age_->has_heard_a_leader(); }

  void leave(Task done) override {
    routes_.is_leaving = true;
    const RealTime limit = node_.loop().now() + kLongestStay;
    await_calls([this] { return agent_->knows_other_gateways(); }, limit,
                [this, limit, done] { hand_guests_over(limit, done); });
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
    metrics.gauge("tercet_gateway_bystanders", "Bystanders that it is in touch with.",
                  own.bystanders);
    count("late_roll_calls", "Ticks for which no bystander answered within 4 ms.",
          own.late_roll_calls);
    const http::ServerCounters clients = clients_->counters();
    count("http_requests", "Requests from clients.", clients.requests);
    count("http_malformed", "Requests that were not HTTP.", clients.malformed);
    count("http_evicted", "Connections closed to make room.", clients.evicted);
    count("http_timed_out", "Connections closed for slowness.", clients.timed_out);
    const net::AcceptQueue unaccepted = net::AcceptQueue::of(clients_->port().socket);
    const net::HandshakeCounters& handshakes = *clients_->port().handshakes;
    count("dials_dropped", "Attempts to connect that found the accept queue full.",
          unaccepted.dropped);
    count("handshakes", "TLS handshakes completed with clients.", handshakes.completed);
    count("handshakes_failed", "TLS handshakes that failed, or whose client gave up.",
          handshakes.failed);
    metrics.gauge("tercet_gateway_accept_queue", "Connections that wait to be accepted.",
                  unaccepted.length);
    metrics.gauge("tercet_gateway_handshakes_waiting", "Connections that wait for a handshake.",
                  handshakes.waiting);
    count("shed", "Requests refused because the gateway was overloaded.", own.shed);
    count("late_inputs", "Inputs that were read too late for their tick.", own.late_inputs);
    const RelayCounters& hops = relay_->counters();
    count("passed_on", "Requests passed on to their guest's gateway.", hops.passed_on);
    count("passed_on_unknown", "Passed-on requests that were under way when their link broke.",
          hops.unknown);
    count("passed_on_late", "Passed-on requests whose answer came after its allowance.",
          hops.late_answers);
    count("passed_in", "Requests that other gateways passed on to this one.", hops.taken);
    if (certificates_) {
      metrics.gauge("tercet_gateway_certificate_faults", "Certificates whose files cannot be used.",
                    certificates_->faults());
      metrics.gauge("tercet_gateway_certificate_expiry_seconds",
                    "When the first certificate in force expires, in Unix time.",
                    to_seconds(certificates_->first_expiry().time_since_epoch()));
      node::measure_expiry(metrics, "site", certificates_->first_expiry());
    }
    metrics.gauge("tercet_gateway_http_connections", "Clients connected.", clients.connections);
    metrics.gauge("tercet_gateway_queue_seconds",
                  "The longest that a request now waits to be read.",
                  to_seconds(std::max(clients_->longest_queue(), intake_.longest_wait())));
    metrics.gauge("tercet_gateway_client_threads", "Threads that have clients.",
                  clients_->threads_in_use());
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
  // Until their results are in their guests' logs.
  void await_calls(const std::function<bool()>& is_needless, RealTime limit, const Task& then) {
    if (is_needless()) return then();
    gateway_.refuse_requests_that_may_call();
    const auto is_over = [=, this, began = node_.loop().now()] {
      const RealTime now = node_.loop().now();
      if (gateway_.has_unsaved_calls()) call_under_way_at_ = now;
      return is_needless() ||
             now > (gateway_.has_calls_ahead() ? std::max(began, call_under_way_at_) + kLastCalls
                                               : call_under_way_at_ + kNextCall);
    };
    wait_for(is_over, limit, then);
  }

  // The last gateway stays until `limit` for a call that leaves during the drain.
  void hand_guests_over(RealTime limit, const Task& done) {
    agent_->leave([this, limit, done] {
      if (!agent_->knows_other_gateways())
        return finish_calls(limit, [=, this] { leave_with_guests(limit, done); });
      const auto is_rid_of_calls = [this] {
        return !agent_->knows_other_gateways() ||
               (!gateway_.has_calls_ahead() && !gateway_.has_unsaved_calls());
      };
      wait_for(is_rid_of_calls, node_.loop().now() + kNoSuccessor, [=, this] {
        if (is_rid_of_calls()) return give_last_answers(done);
        const RealTime end = node_.loop().now() + kLongestStay;
        stay_for_calls(end, [=, this] { leave_with_guests(end, done); });
      });
    });
  }

  // The agent goes on offering the guests to others. Callers that nobody takes are drained again,
  // or they could send a call while this gateway leaves.
  void stay_for_calls(RealTime limit, const Task& then) {
    for (const auto& [guest, name] : names_) gateway_.resume(guest);
    await_calls([this] { return names_.empty(); }, limit,
                [=, this] { drain_callers([=, this] { finish_calls(limit, then); }); });
  }

  void finish_calls(RealTime limit, const Task& then) {
    if (gateway_.has_unsaved_calls() && node_.loop().now() < limit)
      return stay_for_calls(limit, then);
    then();
  }

  // A call that a guest made in the last moment of its drain leaves during the last answers.
  void leave_with_guests(RealTime limit, const Task& done) {
    give_last_answers([=, this] { finish_calls(limit, done); });
  }

  // A drained guest's clock stands still, so the others are left to give their last replies.
  void drain_callers(const Task& then) {
    const auto left = std::make_shared<size_t>(0);
    for (const auto& [guest, name] : names_) {
      if (!gateway_.may_have_calls(guest)) continue;
      ++*left;
      gateway_.quiesce(guest, [left] { --*left; });
    }
    wait_for([left] { return *left == 0; }, node_.loop().now() + kLongestDrain, then);
  }

  // It stays for the requests that it has passed on or claimed, and for questions about its calls.
  void give_last_answers(const Task& done) {
    asked_of_calls_at_ = last_replies_from_ = node_.loop().now();
    relay_->drain([this] { has_relay_drained_ = true; });
    clients_->drain([this] { have_clients_drained_ = true; });
    const auto is_over = [this] {
      const RealTime now = node_.loop().now();
      const bool is_last = !agent_->knows_other_gateways();
      if ((!is_last && !relay_->is_idle()) || clients_->counters().last_requests > 0)
        last_replies_from_ = now;
      const bool has_replied = has_relay_drained_ && have_clients_drained_ && relay_->is_idle();
      if (!has_replied && now - last_replies_from_ < kLastReplies) return false;
      const auto has_successor = [this](GuestId guest) {
        return !agent_->find(guest).owner_relay.empty();
      };
      return is_last || !gateway_.may_have_call_news() ||
             (now - asked_of_calls_at_ > kLastInquiries &&
              !gateway_.has_unclaimed_calls(now - kSlowTakeover) &&
              !gateway_.former_epochs().any_is_sole_witness(
                  now - front::OutboundCaller::kLongestTimeout, has_successor));
    };
    wait_for(is_over, node_.loop().now() + front::OutboundCaller::kLongestTimeout + kLastInquiries,
             done);
  }

  // Only one wait is under way at a time.
  void wait_for(const std::function<bool()>& condition, RealTime limit, const Task& then) {
    if (condition() || node_.loop().now() >= limit) return then();
    leaving_timer_ = node_.loop().make_timer(
        [=, this] { node_.loop().defer([=, this] { wait_for(condition, limit, then); }); });
    leaving_timer_->set(node_.loop().now() + 10ms);
  }

  void publish_routes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const cluster::GatewayAgent::Route found = agent_->find(name);
      if (const auto old = routes_.find(name); old && !agent_->find(old->spec.id).spec) {
        clients_->uploads().forget(old->spec.id);
      }
      std::shared_ptr<RouteTable::Route> route;
      if (found.spec) {
        route = std::make_shared<RouteTable::Route>(
            RouteTable::Route{*found.spec, found.local, !self_.may_serve(found.spec->tenant),
                              front::file_ticket_key(*log_key_, found.spec->id)});
        if (!found.key_seed.empty()) route->spec.inherited_key_seed.value = found.key_seed;
        // The controller refuses such a name, but this gateway may have come later.
        if (route->spec.host_name == self_.host_name()) route->spec.host_name.clear();
      }
      routes_.set(name, std::move(route));
    }
    routes_.is_complete = true;
    routes_.are_all_listed = agent_->are_all_listed();
    directory_age_->review();
    relay_->on_routes_changed();
  }

  Relay::Handler relay_handler() {
    const auto find = [this](GuestId guest) -> std::optional<Relay::Owner> {
      const cluster::GatewayAgent::Route route = agent_->find(guest);
      if (!route.spec) return std::nullopt;
      return Relay::Owner{route.epoch, route.local, route.owner_relay, route.version,
                          route.spec->bandwidth_mib};
    };
    const auto accepts = [this](GuestId guest, uint64_t token) {
      return accepts_token(*agent_->find(guest).spec, token);
    };
    const auto set_watchful = [this](bool is_watchful) {
      vigil_.reset();
      if (is_watchful) vigil_.emplace(node_.loop().poller());
    };
    return {find,
            std::bind_front(&Gateway::submit, &gateway_),
            std::bind_front(&GatewayRole::admits, this),
            set_watchful,
            std::bind_front(&Gateway::withdraw, &gateway_),
            accepts,
            [this](const CallId& call) {
              asked_of_calls_at_ = node_.loop().now();
              return gateway_.news_of(call);
            }};
  }

  size_t inquire(const CallId& call, const HearCallNews& hear) {
    // This gateway may have had the guest before, too.
    node_.loop().defer([this, call, hear] { hear(gateway_.news_of(call)); });
    const auto hear_former = [this, hear](const CallNews& news) {
      if (news.is_under_way) call_under_way_at_ = node_.loop().now();
      hear(news);
    };
    return 1 + std::ranges::count_if(agent_->former_relays(call.guest), [&](const Address& relay) {
             return relay_->inquire(relay, call, hear_former);
           });
  }

  Duration hop_allowance() const {
    return from_milliseconds(
        options_.hop_allowance_ms.value_or(to_milliseconds(Relay::kUsualAllowance)));
  }

  Result<> listen_for_gateways() {
    const Duration allowance = hop_allowance();
    if (allowance < 0ns || allowance > kLongestHop) {
      return fail("the allowance for a hop must be from 0 to {} ms", to_milliseconds(kLongestHop));
    }
    Address address = options_.relay;
    if (address.empty())
      address = net::HostPort{net::parse_address(node_.options().admin)->host, 0}.address();
    TERCET_TRY(node_.check_link_exposure(address));
    relay_.emplace(node_.loop(), node_.network(), options_.id, allowance, intake_, relay_handler());
    const Result<Address> listening = relay_->listen(address, self_.url);
    TERCET_TRY(listening);
    self_.relay = node_.advertised(*listening);
    return {};
  }

  Result<> listen_for_hosts() {
    if (options_.proxy.empty()) return {};
    TERCET_TRY(node_.check_link_exposure(options_.proxy));
    auto listener = node_.network().listen(options_.proxy,
                                           std::bind_front(&cluster::StoreProxy::accept, &proxy_));
    TERCET_TRY(listener);
    proxy_listener_ = std::move(*listener);
    return {};
  }

  GatewayOptions gateway_options() {
    GatewayOptions options{.log_key = log_key_.value_or(""),
                           .entropy_key = node_.loop().random_bytes(32)};
    options.have_clients_been_read = [this](RealTime tick) {
      return clients_->have_been_read(tick);
    };
    options.pass_on = [this](auto&&... request) {
      relay_->pass_on(std::forward<decltype(request)>(request)...);
    };
    options.on_report = [this](const GuestReport& report) { agent_->report(report); };
    options.on_unreached = [this](std::vector<HostId> hosts) {
      agent_->tell_unreached(std::move(hosts));
    };
    options.on_barely_saved = [this](GuestId guest, const SavedMark& saved) {
      agent_->tell_saved(guest, saved);
    };
    options.has_many_calls_waiting = [this](GuestId guest) {
      return caller_->has_many_waiting(guest);
    };
    options.place_call = [this](const GuestSpec& spec, uint64_t number, const Call& call,
                                gateway::CallHandler handler) {
      caller_->place(spec, number, call, std::move(handler));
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
                  gateway_.unassign(guest);
                },
            .quiesce = std::bind_front(&Gateway::quiesce, &gateway_),
            .resume = std::bind_front(&Gateway::resume, &gateway_),
            .reports = std::bind_front(&Gateway::reports, &gateway_),
            .set_cluster_timing = std::bind_front(&Gateway::set_cluster_timing, &gateway_),
            .reaches = std::bind_front(&Gateway::reaches, &gateway_),
            .on_routes = std::bind_front(&GatewayRole::publish_routes, this)};
  }

  Result<front::HttpTransportOptions> transport_options() const {
    Result<std::shared_ptr<net::Tls>> tls;
    if (!options_.call_authority.empty()) {
      tls = net::Tls::for_client({.authority = options_.call_authority});
    }
    TERCET_TRY(tls);
    if (options_.call_proxy.empty()) {
      if (options_.call_proxy_auth.empty() && options_.call_proxy_for.empty())
        return front::HttpTransportOptions{*tls};
      return fail("--call-proxy-auth and --call-proxy-for go with --call-proxy");
    }
    const Result<Bytes> file =
        options_.call_proxy_auth.empty() ? Bytes() : read_file(options_.call_proxy_auth);
    TERCET_TRY(file);
    const auto proxy = net::CallProxy::parse(options_.call_proxy, api::first_line_of(*file),
                                             options_.call_proxy_for);
    TERCET_TRY(proxy);
    return front::HttpTransportOptions{*tls, *proxy};
  }

  void prepare_calls(front::HttpTransportOptions transport) {
    transport.client_port = &clients_->port();
    caller_.emplace(node_.loop(),
                    front::CallTransport::over_http(node_.loop(), std::move(transport)),
                    std::bind_front(&GatewayRole::inquire, this));
    const auto find = [this](const std::string& name) {
      return front::SiblingCalls::Callee{agent_->find_callee(name)};
    };
    const auto submit = [this](GuestId guest, const ClientInput& input, Await await,
                               Respond respond, Arrival arrival) {
      if (agent_->find(guest).local && !admits(guest, size_of(input), 0ns))
        return respond(
            {.verdict = Verdict::kRateLimited, .reason = "over the guest's allowance of bytes"});
      gateway_.submit(guest, input, await, std::move(respond), arrival);
    };
    caller_->reach_siblings_by({find, submit, [this] {
                                  return agent_->are_all_listed() &&
                                         node_.loop().now() < directory_age_->fresh_until();
                                }});
  }

  // Relay::Handler::admits.
  bool admits(GuestId guest, size_t bytes, Duration waited) {
    if (bytes <= http::Server::kUnpacedBytes) return true;
    const GuestSpec* spec = agent_->find(guest).spec;
    return clients_->uploads().admit_passed(spec, bytes, waited, node_.loop().now());
  }

  bool serves_tls() const { return !options_.tls_certificate.empty(); }

  Result<> load_certificates() {
    const auto log = [this](const Result<std::string>& file) {
      file ? node_.log().info("took up the certificate " + *file)
           : node_.log().warning(file.error().message);
    };
    auto certificates = net::SiteCertificates::open(
        node_.loop(), {.usual = {.certificate = options_.tls_certificate, .key = options_.tls_key},
                       .folder = options_.tls_folder,
                       .on_change = log});
    TERCET_TRY(certificates);
    certificates_ = std::move(*certificates);
    return {};
  }

  Result<> listen_for_clients() {
    TERCET_TRY(node_.check_exposure(options_.listen, serves_tls(), "--tls-cert and --tls-key"));
    if (serves_tls() == options_.tls_key.empty()) return fail("give both --tls-cert and --tls-key");
    if (!serves_tls() && !options_.tls_folder.empty())
      return fail("--tls-dir needs --tls-cert too");
    if (serves_tls()) TERCET_TRY(load_certificates());
    const auto tls = certificates_ ? certificates_->tls() : nullptr;
    auto clients = ClientThreads::start(
        node_.loop(), routes_,
        {.listen = options_.listen,
         .tls = tls,
         .threads = options_.threads,
         .hop_allowance = hop_allowance()},
        {[this](GuestId guest, const ClientInput& input, Await await, Respond respond,
                Arrival arrival) {
           intake_.offer(guest, {arrival.connection, arrival.request}, input, std::move(respond),
                         [this, guest, await, arrival](const ClientInput& taken, Respond in_turn) {
                           gateway_.submit(guest, taken, await, std::move(in_turn), arrival);
                         });
         },
         std::bind_front(&Gateway::count_shed, &gateway_),
         std::bind_front(&Gateway::on_clients_read, &gateway_),
         [this](const Withdrawal& withdrawal) { relay_->withdraw(withdrawal); }});
    TERCET_TRY(clients);
    clients_ = std::move(*clients);
    return {};
  }

  cluster::GatewayRecord describe_self() const {
    cluster::GatewayRecord record;
    node_.describe(record);
    record.tenant = options_.tenant;
    record.url = options_.url;
    if (record.url.empty()) {
      record.url = (serves_tls() ? "https://" : "http://") + node_.advertised(clients_->address());
    }
    return record;
  }

  // By id, not by name, so that no answer can come from a later guest of another tenant.
  void order_snapshot(GuestId guest, const node::Exchange& exchange) {
    const auto order = exchange.parse_body<api::SnapshotOrder>();
    if (!order) return;
    const std::optional<Index> index = gateway_.order_snapshot(guest, order->at_least);
    if (!index) return exchange.refuse_for_now("the guest's log takes no entries just now");
    exchange.reply(api::SnapshotOrder{*index});
  }

  void conclude_backup(GuestId guest, const node::Exchange& exchange) {
    const auto order = exchange.parse_body<api::SnapshotOrder>();
    if (!order) return;
    if (gateway_.conclude_backup(guest, order->at_least)) return exchange.reply(*order);
    exchange.refuse(409, "a request that waits in that snapshot may have been refused since");
  }

  void add_guest_route(const char* method, const char* pattern,
                       std::function<void(GuestId, const node::Exchange&)> answer) {
    node_.router().add(method, pattern, [this, answer](const node::Exchange& exchange) {
      GuestId guest;
      if (!absl::SimpleAtoi(exchange.name, &guest.value) || !gateway_.spec_of(guest)) {
        return exchange.refuse(404, "this gateway has no guest with that id");
      }
      const std::string tenant = gateway_.spec_of(guest)->tenant;
      reports_.charge_for(tenant, [&] { answer(guest, exchange); });
    });
  }

  node::Node& node_;
  HeapGrower heap_grower_{node_.loop()};
  const GatewayProcessOptions& options_;
  std::unordered_map<GuestId, std::string> names_;
  const Result<std::string> log_key_;
  Gateway gateway_;
  node::Recording recording_;
  std::optional<front::OutboundCaller> caller_;
  TenantReports reports_{node_.loop(), [this](ByteView tenant, Task work, Task done) {
                           caller_->offload(tenant, std::move(work), std::move(done));
                         }};
  cluster::GatewayRecord self_;
  RouteTable routes_;
  std::unique_ptr<net::SiteCertificates> certificates_;
  std::unique_ptr<ClientThreads> clients_;
  std::optional<net::Poller::StayAwake> vigil_;
  Intake intake_{node_.loop(),
                 {std::bind_front(&net::Poller::pressed_for, &node_.loop().poller()),
                  std::bind_front(&Gateway::count_shed, &gateway_)}};
  std::optional<Relay> relay_;
  std::optional<cluster::GatewayAgent> agent_;
  std::optional<DirectoryAge> directory_age_;
  cluster::StoreProxy proxy_{node_.context()};
  std::unique_ptr<Listener> proxy_listener_;
  std::unique_ptr<Timer> last_replies_;
  std::unique_ptr<Timer> leaving_timer_;
  RealTime asked_of_calls_at_;
  RealTime call_under_way_at_;  // When one of its guests' was last known to be, here or elsewhere.
  RealTime last_replies_from_;
  bool has_relay_drained_ = false;
  bool have_clients_drained_ = false;
};

}  // namespace

Result<> run_gateway(const GatewayProcessOptions& options) {
  net::reserve_descriptors(kDescriptors);
  // A gateway lists every guest, which takes etcd a while, and no failover waits for that.
  return node::Node::run<GatewayRole>(options, {.role = Role::kGateway, .etcd_hedge_after = 500ms});
}

}  // namespace tercet::gateway
