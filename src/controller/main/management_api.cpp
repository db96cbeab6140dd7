#include "controller/main/management_api.h"

#include <absl/strings/numbers.h>

#include "cluster/api/history.h"
#include "controller/main/page.h"
#include "controller/main/views.h"
#include "node/core/credentials.h"
#include "platform/http/headers.h"

#include "common/runtime/offload.h"

namespace tercet::controller {
namespace {

using Kind = Refusal::Kind;

constexpr uint32_t kTenantRequestsPerSecond = 50;
constexpr size_t kMaxStatusCallers = 256;
// Each rewrites a guest's settings, for etcd, its hosts and every gateway.
constexpr uint32_t kTokenChangesPerSecond = 2;
constexpr size_t kLongestNote = 512;
constexpr Duration kGatewayTimeout = 2s;

}  // namespace

ManagementApi::ManagementApi(node::Node& node, Controller& controller, HouseRules rules)
    : node_(node),
      controller_(controller),
      rules_(std::move(rules)),
      gateways_(node.loop(), {.tls = node.client_tls(), .connections = 4, .waiting = 256}) {
  node.router().admit_tenants(std::bind_front(&Controller::tenant_of, &controller));
  add_viewer_routes();
  add_guest_routes();
  add_backup_routes();
  add_operator_routes();
  add_credential_routes();
  add_history_routes();
  for (const char* pattern : {"/v1/guests", "/v1/guests/*/upgrade", "/v1/uploads/*/restore"}) {
    node.router().take_uploads("POST", pattern);
  }
  node.router().take_uploads("PUT", "/v1/uploads/*");
}

void ManagementApi::add_viewer_routes() {
  add("GET", "/v1/leader", node::Audience::kTenantsAndViewersToo,
      [](const node::Exchange& exchange) { exchange.reply_done(); });
  add("GET", "/v1/status", node::Audience::kTenantsAndViewersToo,
      [this](const node::Exchange& exchange) { status(exchange); });
  add("GET", "/v1/guests/*/decisions", node::Audience::kViewersToo,
      [this](const node::Exchange& exchange) { relay(exchange, "decisions"); });
  add("GET", "/v1/guests/*/deadlines", node::Audience::kViewersToo,
      [this](const node::Exchange& exchange) { relay(exchange, "deadlines"); });
  add("GET", "/v1/targets", node::Audience::kViewersToo, [this](const node::Exchange& exchange) {
    const Outcome<Status> status = controller_.status();
    if (!status) return refuse(exchange, status.error());
    exchange.reply(scrape_targets(*status, std::bind_front(&node::Node::token_for, &node_)));
  });
  add("GET", "/page/*", node::Audience::kViewersToo, send_page_file);
}

void ManagementApi::add_guest_routes() {
  const auto route = [this](const char* method, const char* pattern,
                            node::Router::Handler handler) {
    add(method, pattern, node::Audience::kTenantsToo, std::move(handler));
  };
  route("POST", "/v1/guests", [this](const node::Exchange& exchange) { deploy(exchange); });
  route("GET", "/v1/guests/*",
        [this](const node::Exchange& exchange) { when_serving(exchange)(find_guest(exchange)); });
  route("DELETE", "/v1/guests/*",
        [this](const node::Exchange& exchange) { stop(exchange, false); });
  route("DELETE", "/v1/protected-guests/*",
        [this](const node::Exchange& exchange) { stop(exchange, true); });
  route("POST", "/v1/guests/*/upgrade",
        [this](const node::Exchange& exchange) { upgrade(exchange); });
  route("GET", "/v1/guests/*/logs",
        [this](const node::Exchange& exchange) { relay(exchange, "logs"); });
  route("GET", "/v1/guests/*/usage",
        [this](const node::Exchange& exchange) { relay(exchange, "usage"); });
  route("GET", "/v1/tenants/*/quota",
        [this](const node::Exchange& exchange) { show_quota(exchange); });
}

void ManagementApi::add_backup_routes() {
  const auto route = [this](const char* method, const char* pattern,
                            node::Router::Handler handler) {
    add(method, pattern, node::Audience::kTenantsToo, std::move(handler));
  };
  route("POST", "/v1/guests/*/backup",
        [this](const node::Exchange& exchange) { back_up(exchange); });
  route("GET", "/v1/downloads/*", std::bind_front(&node::Transfers::send_piece, &transfers_));
  route("PUT", "/v1/uploads/*", std::bind_front(&node::Transfers::receive_piece, &transfers_));
  route("POST", "/v1/uploads/*/restore", [this](const node::Exchange& exchange) {
    auto origin = transfers_.seal(exchange.tenant, exchange.name);
    if (origin && !origin->empty()) return deploy(exchange, std::move(origin));
    exchange.refuse(404, "that upload has been lost, perhaps with a controller: begin again");
  });
}

void ManagementApi::add_operator_routes() {
  const auto route = [this](const char* method, const char* pattern,
                            node::Router::Handler handler) {
    add(method, pattern, node::Audience::kOperator, std::move(handler));
  };
  route("POST", "/v1/guests/*/move", [this](const node::Exchange& exchange) {
    if (const auto move = exchange.parse_body<api::MoveRequest>()) {
      controller_.move(exchange.name, {move->gateway}, when_serving(exchange), exchange.by);
    }
  });
  route("POST", "/v1/guests/*/recover", [this](const node::Exchange& exchange) {
    controller_.force_recovery(exchange.name, when_done(exchange), exchange.by);
  });
  route("PUT", "/v1/hosts/*/drain", [this](const node::Exchange& exchange) {
    controller_.drain({exchange.name}, true, when_done(exchange), exchange.by);
  });
  route("DELETE", "/v1/hosts/*/drain", [this](const node::Exchange& exchange) {
    controller_.drain({exchange.name}, false, when_done(exchange), exchange.by);
  });
  route("DELETE", "/v1/nodes/*", [this](const node::Exchange& exchange) {
    controller_.forget(exchange.name, when_done(exchange), exchange.by);
  });
  route("DELETE", "/v1/kept/*", [this](const node::Exchange& exchange) {
    GuestId guest;
    if (!absl::SimpleAtoi(exchange.name, &guest.value)) {
      return exchange.refuse(400, "give the guest's id, a number: see `tercet status`");
    }
    controller_.discard(guest, when_done(exchange), exchange.by);
  });
  route("POST", "/v1/rebuild", [this](const node::Exchange& exchange) { rebuild(exchange); });
  route("PUT", "/v1/tenants/*/quota", [this](const node::Exchange& exchange) {
    if (const auto quota = exchange.parse_body<Quota>()) {
      controller_.set_quota(exchange.name, *quota, when_done(exchange), exchange.by);
    }
  });
}

void ManagementApi::add_credential_routes() {
  using enum node::Audience;
  using enum TokenChange::Kind;
  add("POST", "/v1/tenants/*/token", kOperator,
      [this](const node::Exchange& exchange) { issue_token(exchange, kReplace); });
  add("POST", "/v1/tenants/*/next-token", kOperator,
      [this](const node::Exchange& exchange) { issue_token(exchange, kOverlap); });
  add("DELETE", "/v1/tenants/*/former-token", kOperator, [this](const node::Exchange& exchange) {
    controller_.set_token(exchange.name, {kEndOverlap}, when_done(exchange), exchange.by);
  });
  add("DELETE", "/v1/tenants/*/token", kOperator, [this](const node::Exchange& exchange) {
    controller_.set_token(exchange.name, {kReplace}, when_done(exchange), exchange.by);
  });
  add("PUT", "/v1/guests/*/caller-token", kTenantsToo,
      [this](const node::Exchange& exchange) { set_caller_token(exchange); });
  add("DELETE", "/v1/guests/*/former-caller-token", kTenantsToo,
      [this](const node::Exchange& exchange) { change_caller_token(exchange, {kEndOverlap}); });
  add("GET", "/v1/revoked", kOperator,
      [this](const node::Exchange& exchange) { exchange.reply(controller_.revoked()); });
  add("PUT", "/v1/revoked/*", kOperator, [this](const node::Exchange& exchange) {
    controller_.revoke(exchange.name, when_done(exchange), exchange.by);
  });
  add("POST", "/v1/rotations", kOperator,
      [this](const node::Exchange& exchange) { note_rotation(exchange); });
}

void ManagementApi::add_history_routes() {
  add("GET", "/v1/history", node::Audience::kTenantsToo, [this](const node::Exchange& exchange) {
    if (may_read_history(exchange))
      HistoryReader::send_books(exchange, controller_.books().value());
  });
  add("GET", "/v1/history/*", node::Audience::kTenantsToo, [this](const node::Exchange& exchange) {
    if (may_read_history(exchange)) history_.send_page(exchange);
  });
}

// The moment at which a deployment's entry appears would tell what the pacer hides.
bool ManagementApi::may_read_history(const node::Exchange& exchange) const {
  const auto is_own = [&](const auto& open) { return open.second.tenant == exchange.tenant; };
  if (std::ranges::none_of(pacer_.unanswered(), is_own)) return true;
  exchange.refuse_for_now("a deployment of yours is under way: try again");
  return false;
}

void ManagementApi::add(const char* method, const char* pattern, node::Audience audience,
                        node::Router::Handler handler) {
  const auto if_leading = [this, handler = std::move(handler)](const node::Exchange& exchange) {
    if (exchange.tenant && !allowance_of(*exchange.tenant).take(node_.loop().now())) {
      return exchange.responder.send_problem(429, "too many requests: slow down",
                                             "Retry-After: 1\r\n");
    }
    controller_.leads() ? handler(exchange) : refuse(exchange, {Kind::kNotLeader});
  };
  node_.router().add(method, pattern, if_leading, audience);
}

TokenBucket& ManagementApi::allowance_of(const std::string& tenant) {
  return allowances_.try_emplace(tenant, kTenantRequestsPerSecond).first->second;
}

void ManagementApi::status(const node::Exchange& exchange) {
  // Half of the places are kept for the operator, whom no tenant may shut out.
  if (status_callers_.size() >= kMaxStatusCallers / (exchange.tenant ? 2 : 1)) {
    return exchange.refuse_for_now("too many ask at once");
  }
  status_callers_.push_back(exchange);
  if (!printing_status_) print_status();
}

// A large fleet's status takes long enough to print that it would hold up a failover. So that is
// done off the loop, once for all who have asked meanwhile.
void ManagementApi::print_status() {
  const std::vector<node::Exchange> callers = std::exchange(status_callers_, {});
  Outcome<Status> status = controller_.status();
  if (!status) {
    for (const node::Exchange& caller : callers) refuse(caller, status.error());
    return;
  }
  const auto texts = std::make_shared<std::map<std::optional<std::string>, std::string>>();
  for (const node::Exchange& caller : callers) texts->try_emplace(caller.tenant);
  printing_status_ = true;
  node_.loop().offload(
      Lane::kBulk,
      [texts, status = std::move(*status), unanswered = pacer_.unanswered(),
       usual = rules_.timing] {
        for (auto& [tenant, text] : *texts) {
          text = tenant ? json::print(tenant_view(status, *tenant, unanswered))
                        : json::print(view(status, usual));
        }
      },
      [this, texts, callers] {
        printing_status_ = false;
        const bool still_leads = controller_.leads();  // It may have been paused meanwhile.
        for (const node::Exchange& caller : callers) {
          still_leads ? caller.reply_bytes("application/json", texts->at(caller.tenant))
                      : refuse(caller, {Kind::kNotLeader});
        }
        if (!status_callers_.empty()) print_status();
      });
}

void ManagementApi::stop(const node::Exchange& exchange, bool even_if_protected) {
  // An earlier stop may not have reached etcd, and the next leader would then have the guest.
  if (const Outcome<> able = controller_.check_writable(); !able)
    return refuse(exchange, able.error());
  const Outcome<GuestStatus> guest = find_guest(exchange);
  if (!guest) return refuse(exchange, guest.error());
  if (guest->spec.protect && !even_if_protected) {
    return exchange.refuse(
        403, fmt::format("{0} was deployed with --protect, so it was not stopped. To delete it and "
                         "all its state, use `tercet stop {0} --unprotect`",
                         exchange.name));
  }
  controller_.stop(exchange.name, exchange.tenant, when_done(exchange), exchange.by);
}

void ManagementApi::back_up(const node::Exchange& exchange) {
  const Outcome<GuestStatus> guest = find_guest(exchange);
  if (!guest) return refuse(exchange, guest.error());
  if (!backups_.has_room(exchange.tenant))
    return exchange.refuse_for_now("too many backups at once: try again");
  if (exchange.tenant && !backups_.allows_tenant(guest->spec)) {
    return exchange.refuse(429, "you have made too many backups of late: wait for a minute");
  }
  const auto answer = [this, exchange](const Outcome<api::Parcel>& parcel) {
    parcel ? exchange.reply(*parcel) : refuse(exchange, parcel.error());
  };
  // No copy of a guest leaves unless the history tells of it.
  const auto on_noted = [this, exchange, answer, spec = guest->spec](const Outcome<>& noted) {
    noted ? backups_.back_up(spec, exchange.tenant, answer) : refuse(exchange, noted.error());
  };
  controller_.note({"backup", exchange.name, guest->spec.tenant}, on_noted, exchange.by);
}

void ManagementApi::show_quota(const node::Exchange& exchange) {
  const bool asks_for_own = exchange.name == api::kOwnTenant || exchange.name == exchange.tenant;
  if (exchange.tenant && !asks_for_own)
    return exchange.refuse(403, "a tenant sees only its own quota");
  if (!exchange.tenant && asks_for_own) return exchange.refuse(400, "name the tenant");
  const auto uses = controller_.quota_of(exchange.tenant.value_or(exchange.name));
  uses ? exchange.reply(view(*uses)) : refuse(exchange, uses.error());
}

bool ManagementApi::lets_in(const node::Exchange& exchange) {
  if (!admissions_.has_room(exchange.tenant, exchange.body.size())) {
    exchange.refuse_for_now("too many deployments at once: try again");
    return false;
  }
  if (!exchange.tenant || controller_.take_deployment(*exchange.tenant)) return true;
  exchange.responder.send_problem(
      429, "that is over your quota of deployments a minute: wait, and see `tercet quota`",
      "Retry-After: 1\r\n");
  return false;
}

void ManagementApi::deploy(const node::Exchange& exchange, std::shared_ptr<const Bytes> origin) {
  if (!lets_in(exchange)) return;
  admissions_.add(
      exchange.tenant, exchange.body.size(),
      [this, exchange, origin = std::move(origin)] { check_and_deploy(exchange, origin); });
}

void ManagementApi::check_and_deploy(const node::Exchange& exchange,
                                     std::shared_ptr<const Bytes> origin) {
  const Outcome<std::vector<QuotaUse>> quota =
      origin && exchange.tenant ? controller_.quota_of(*exchange.tenant) : std::vector<QuotaUse>();
  offload(
      node_.loop(), Lane::kBulk,
      [body = exchange.body, tenant = exchange.tenant, rules = rules_, quota,
       origin = std::move(origin)] {
        return quota.and_then([&](const std::vector<QuotaUse>& uses) {
          return admit(body.view(), {tenant, rules, uses}, origin);
        });
      },
      [this,
       exchange =
           node::Exchange{
               exchange.path, exchange.name, exchange.tenant, {}, exchange.responder, exchange.by}](
          Outcome<Deployment> admitted) {
        admissions_.finish(exchange.tenant);
        // A restore that is told to try again will need its upload.
        const auto drop_upload = [this, exchange](const auto& outcome) {
          if (outcome || outcome.error().kind != Kind::kNotYet)
            transfers_.drop(exchange.tenant, exchange.name);
        };
        if (!admitted) {
          drop_upload(admitted);
          return refuse(exchange, admitted.error());
        }
        admitted->by = exchange.by;
        const Done<GuestStatus> answer = when_deployed(exchange, admitted->spec.name);
        controller_.deploy(std::move(*admitted),
                           [drop_upload, answer](Outcome<GuestStatus> outcome) {
                             drop_upload(outcome);
                             answer(std::move(outcome));
                           });
      });
}

void ManagementApi::upgrade(const node::Exchange& exchange) {
  Outcome<GuestStatus> guest = find_guest(exchange);
  if (!guest) return refuse(exchange, guest.error());
  if (!lets_in(exchange)) return;
  admissions_.add(
      exchange.tenant, exchange.body.size(),
      [this, exchange, spec = std::move(guest->spec)] { check_and_upgrade(exchange, spec); });
}

// The answer needs no pacing: it follows an output of the guest, which has left on the schedule.
void ManagementApi::check_and_upgrade(const node::Exchange& exchange, const GuestSpec& guest) {
  offload(
      node_.loop(), Lane::kBulk,
      [body = exchange.body, applicant = Applicant{exchange.tenant, rules_}, guest] {
        return admit_upgrade(body.view(), applicant, guest);
      },
      [this,
       exchange =
           node::Exchange{exchange.path, {}, exchange.tenant, {}, exchange.responder, exchange.by}](
          Outcome<UpgradeOrder> admitted) {
        admissions_.finish(exchange.tenant);
        if (!admitted) return refuse(exchange, admitted.error());
        admitted->by = exchange.by;
        controller_.upgrade(std::move(*admitted), when_serving(exchange));
      });
}

Done<GuestStatus> ManagementApi::when_deployed(const node::Exchange& exchange,
                                               const std::string& name) {
  if (!exchange.tenant) return when_serving(exchange);
  OpenDeployment open{*exchange.tenant};
  if (const auto namesake = controller_.guest_status(name)) open.namesake = namesake->spec.id;
  return [later = pacer_.begin(name, std::move(open)),
          answer = when_serving(exchange)](Outcome<GuestStatus> outcome) {
    later([answer, outcome = std::move(outcome)] { answer(outcome); });
  };
}

void ManagementApi::rebuild(const node::Exchange& exchange) {
  const auto request = exchange.parse_body<api::RebuildRequest>();
  if (!request) return;
  RebuildOrder order{.dry_run = request->dry_run, .by = exchange.by, .guest = request->guest};
  for (const std::string& host : request->lost) order.lost.insert({host});
  for (const uint64_t guest : request->force) order.forced.insert({guest});
  controller_.rebuild(std::move(order), [this, exchange](Outcome<RebuildReport> report) {
    report ? exchange.reply(view(*report)) : refuse(exchange, report.error());
  });
}

void ManagementApi::issue_token(const node::Exchange& exchange, TokenChange::Kind kind) {
  const api::Token issued{node::draw_token()};
  const auto answer = [=, this](Outcome<> stored) {
    stored ? exchange.reply(issued) : refuse(exchange, stored.error());
  };
  controller_.set_token(exchange.name, {kind, node::hash_token(issued.token)}, answer, exchange.by);
}

void ManagementApi::set_caller_token(const node::Exchange& exchange) {
  const auto asked = exchange.parse_body<api::CallerTokenRequest>();
  if (!asked) return;
  if (asked->token.empty() && asked->overlap)
    return exchange.refuse(400, "an overlap needs a new token");
  const TokenChange change{
      asked->overlap ? TokenChange::Kind::kOverlap : TokenChange::Kind::kReplace,
      asked->token.empty() ? "" : node::hash_token(asked->token), asked->token};
  change_caller_token(exchange, change);
}

void ManagementApi::change_caller_token(const node::Exchange& exchange, const TokenChange& change) {
  if (exchange.tenant && !token_changes_.try_emplace(*exchange.tenant, kTokenChangesPerSecond)
                              .first->second.take(node_.loop().now())) {
    return exchange.refuse_for_now("too many tokens have just been changed: try again");
  }
  controller_.set_caller_token(exchange.name, change, when_done(exchange), exchange.by);
}

void ManagementApi::note_rotation(const node::Exchange& exchange) {
  if (exchange.body.size() > kLongestNote) return exchange.refuse(400, "the note is too long");
  if (const auto note = exchange.parse_body<api::RotationNote>()) {
    controller_.note({.verb = "rotate", .subject = note->subject, .detail = note->detail},
                     when_done(exchange), exchange.by);
  }
}

void ManagementApi::relay(const node::Exchange& exchange, const char* topic) {
  const Outcome<GuestStatus> guest = find_guest(exchange);
  if (!guest) return refuse(exchange, guest.error());

  const AdminPort& gateway = guest->gateway_admin;
  const Bytes headers = node_.headers_for(gateway.node);
  const std::string url = fmt::format("{}/v1/hosted/{}/{}", gateway.url, guest->spec.id, topic);
  gateways_.send({"GET", url, headers}, kGatewayTimeout, [exchange](const Result<Response>& got) {
    if (got && got->status == 200) return exchange.reply_bytes("application/json", got->body);
    exchange.refuse_for_now("the guest's gateway does not answer for it: try again");
  });
}

Outcome<GuestStatus> ManagementApi::find_guest(const node::Exchange& exchange) const {
  Outcome<GuestStatus> guest = controller_.guest_status(exchange.name);
  const bool hidden = guest ? exchange.tenant && guest->spec.tenant != *exchange.tenant
                            : guest.error().kind == Kind::kNotFound;
  if (!hidden) return guest;
  return no_such_guest(exchange.name);
}

Done<> ManagementApi::when_done(const node::Exchange& exchange) const {
  return [this, exchange](Outcome<> outcome) {
    outcome ? exchange.reply_done() : refuse(exchange, outcome.error());
  };
}

Done<GuestStatus> ManagementApi::when_serving(const node::Exchange& exchange) const {
  return [this, exchange](Outcome<GuestStatus> guest) {
    if (!guest) return refuse(exchange, guest.error());
    exchange.tenant ? exchange.reply(tenant_view(*guest, pacer_.unanswered()))
                    : exchange.reply(view(*guest));
  };
}

// The controller's own words may tell of hosts and their load, so tenants are given others.
void ManagementApi::refuse(const node::Exchange& exchange, const Refusal& refusal) const {
  const auto words = [&](const char* for_tenants) {
    return exchange.tenant ? ByteView(for_tenants) : ByteView(refusal.message);
  };
  switch (refusal.kind) {
    case Kind::kInvalid:
      return exchange.refuse(400, refusal.message);
    case Kind::kForbidden:
      return exchange.refuse(403, refusal.message);
    case Kind::kNotFound:
      return exchange.refuse(404, refusal.message);
    case Kind::kConflict:
      return exchange.refuse(409, words("that name is taken: choose another, or stop that guest"));
    case Kind::kNoRoom:
      return exchange.refuse(507, words("there is no room for the guest: ask the operator"));
    case Kind::kUndone:
      return exchange.refuse(422, refusal.message);
    case Kind::kNotYet:
      return exchange.refuse_for_now(words("try again"));
    case Kind::kUnavailable:
      return exchange.refuse(504, words("it may or may not have been done: see `tercet status`"));
    case Kind::kNotLeader:
      break;
  }
  const std::optional<cluster::ControllerRecord> leader = controller_.leader();
  if (!leader || leader->id == node_.options().id) {
    return exchange.refuse_for_now("no controller leads just now. If that lasts, look at etcd");
  }
  Bytes headers;
  http::append_header(headers, "Location", leader->admin + exchange.path);
  exchange.responder.send_problem(
      307, fmt::format("the leader is at {}: is it running, and in cluster.json?", leader->admin),
      headers);
}

}  // namespace tercet::controller
