#include "controller/main/query_verbs.h"

#include <absl/strings/escaping.h>

#include "common/exchange/file_purpose.h"
#include "controller/main/page.h"
#include "platform/http/headers.h"

namespace tercet::controller {
namespace {

constexpr size_t kMaxStatusCallers = 256;
constexpr Duration kGatewayTimeout = 2s;
constexpr uint32_t kRelayedMibPerSecond = 16;

std::string describe(const FilePurpose& purpose) {
  constexpr size_t kLongestPathShown = 128;
  return fmt::format("{} {}", purpose.operation,
                     absl::Utf8SafeCEscape(purpose.path.substr(0, kLongestPathShown)));
}

}  // namespace

void QueryVerbs::show_own(const node::Exchange& exchange, const auto& show) {
  const std::string& tenant = exchange.tenant.value();
  const RealTime now = node_.loop().now();
  if (!shares_.has_left(tenant, now))
    return exchange.refuse_for_now("you have asked for your status too often of late: try again");
  shares_.charge_for(tenant, now, [&] {
    const Outcome<Status> own = controller_.status_of(tenant);
    if (!own) return api_.refuse(exchange, own.error());
    exchange.reply(show(tenant_view(*own, tenant, api_.pacer().unanswered())));
  });
}

QueryVerbs::QueryVerbs(ManagementApi& api, const Timing& usual) : api_(api), usual_(usual) {
  api.serve(verbs::kLeader, [](auto& call) { call.reply_done(); });
  api.serve(verbs::kStatus, [this](auto& call) { status(call); });
  api.serve(verbs::kTargets, [this](auto& call) {
    call.done(controller_.status_of_nodes().map([this](const Status& status) {
      return scrape_targets(status, std::bind_front(&node::Node::token_for, &node_));
    }));
  });
  api.serve(verbs::kPageFile, send_page_file);
  api.serve(verbs::kHistoryBooks, [this](auto& call) {
    if (may_read_history(call)) HistoryReader::send_books(call, controller_.books().value());
  });
  api.serve(verbs::kHistoryPage, [this](auto& call) {
    if (may_read_history(call)) history_.send_page(call);
  });
  api.serve(verbs::kGuest, [this](auto& call) { call.done(api_.find_guest(call)); });
  api.serve(verbs::kLogs, [this](auto& call) { relay_long(call, "logs"); });
  api.serve(verbs::kUsage, [this](auto& call) { relay(call, "usage"); });
  api.serve(verbs::kGuestMetrics, [this](auto& call) { relay(call, "metrics"); });
  api.serve(verbs::kGuestTargets, [this](auto& call) {
    if (!call.tenant) return call.refuse(400, "this is for tenants: the operator has /v1/targets");
    show_own(call, [this](const api::TenantView& own) {
      return scrape_targets(own, controller_.leader()->admin);
    });
  });
  api.serve(verbs::kFileTicket, [this](auto& call) {
    const node::Exchange& exchange = call;
    const Result<FilePurpose> purpose = FilePurpose::parse(exchange.query);
    if (!purpose) return exchange.refuse(400, purpose.error().message);
    record(exchange, "files", describe(*purpose),
           [this, exchange] { relay(exchange, "file-ticket"); });
  });
  api.serve(verbs::kHeldCalls, [this](auto& call) { relay_long(call, "calls"); });
  api.serve(verbs::kDecideCall, [this](auto& call) { decide_call(call, call.request); });
  api.serve(verbs::kDecisions, [this](auto& call) { relay(call, "decisions"); });
  api.serve(verbs::kDeadlines, [this](auto& call) { relay(call, "deadlines"); });
}

// The moment at which a deployment's entry appears would tell what the pacer hides.
bool QueryVerbs::may_read_history(const node::Exchange& exchange) const {
  const auto is_own = [&](const auto& open) { return open.second.tenant == exchange.tenant; };
  if (std::ranges::none_of(api_.pacer().unanswered(), is_own)) return true;
  exchange.refuse_for_now("a deployment of yours is under way: try again");
  return false;
}

void QueryVerbs::status(const node::Exchange& exchange) {
  if (exchange.tenant) return show_own(exchange, std::identity());
  if (exchange.query == verbs::kOnlyGateways) {
    const Outcome<Status> nodes = controller_.status_of_gateways();
    if (!nodes) return api_.refuse(exchange, nodes.error());
    return exchange.reply(view(*nodes, usual_));
  }
  if (!exchange.query.empty()) return exchange.refuse(400, "the only parameter is only=gateways");
  if (status_callers_.size() >= kMaxStatusCallers) {
    return exchange.refuse_for_now("too many ask at once");
  }
  status_callers_.push_back(exchange);
  if (!printing_status_) print_status();
}

// A large fleet's status takes long enough to print that it would hold up a failover. So that is
// done off the loop, once for all who have asked meanwhile.
void QueryVerbs::print_status() {
  const std::vector<node::Exchange> callers = std::exchange(status_callers_, {});
  Outcome<StatusSnapshot> status = controller_.snapshot();
  if (!status) {
    for (const node::Exchange& caller : callers) api_.refuse(caller, status.error());
    return;
  }
  const auto text = std::make_shared<std::string>();
  printing_status_ = true;
  node_.loop().offload(
      Lane::kBulk,
      [text, status = std::move(*status), usual = usual_]() mutable {
        *text = json::print(view(std::move(status).finish(), usual));
      },
      [this, text, callers] {
        printing_status_ = false;
        const bool still_leads = controller_.leads();  // It may have been paused meanwhile.
        for (const node::Exchange& caller : callers) {
          still_leads ? caller.reply_bytes("application/json", *text)
                      : api_.refuse(caller, {Refusal::Kind::kNotLeader});
        }
        if (!status_callers_.empty()) print_status();
      });
}

// A decision is recorded before the gateway hears of it, and only if that gateway has just
// answered.
void QueryVerbs::decide_call(const node::Exchange& exchange, const api::CallDecisions& decisions) {
  if (decisions.calls.empty() || decisions.calls.size() > api::CallDecisions::kMost)
    return exchange.refuse(400, fmt::format("give 1 to {} calls", api::CallDecisions::kMost));
  std::set<uint64_t> to_send, answered;
  for (const api::CallDecision& call : decisions.calls) {
    if (!call.status && !call.body.empty())
      return exchange.refuse(400,
                             fmt::format("call {} has a body, and so needs a status", call.number));
    if (call.status) answered.insert(call.number);
    if (!call.status) to_send.insert(call.number);
  }
  const auto first = std::make_shared<std::vector<uint64_t>>();
  const auto tell_gateway = [=, this](const Outcome<>& recorded) {
    const api::CallDecisions told{decisions.calls, *first};
    recorded ? relay(exchange, "calls", json::print(told))
             : api_.refuse(exchange, recorded.error());
  };
  const auto record_sendings = [=, this] {
    if (to_send.empty()) return tell_gateway({});
    if (const auto guest = api_.find_sound_guest(exchange); !guest)
      return api_.refuse(exchange, guest.error());
    controller_.change_hold(exchange.name, HoldChange::send(to_send, first), tell_gateway,
                            exchange.by);
  };
  relay(exchange, "calls", {}, [=, this] {
    if (answered.empty()) return record_sendings();
    record(exchange, "answer-call",
           fmt::format("{} of the calls {} to {}", answered.size(), *answered.begin(),
                       *answered.rbegin()),
           record_sendings);
  });
}

void QueryVerbs::record(const node::Exchange& exchange, const char* verb, const std::string& detail,
                        const Task& then) {
  const Outcome<GuestStatus> guest = api_.find_sound_guest(exchange);
  if (!guest) return api_.refuse(exchange, guest.error());
  const auto go_on = [=, this](const Outcome<>& recorded) {
    recorded ? then() : api_.refuse(exchange, recorded.error());
  };
  controller_.note({verb, exchange.name, guest->spec.tenant, detail}, go_on, exchange.by);
}

QueryVerbs::Asker& QueryVerbs::asker_of(const node::Exchange& exchange) {
  return askers_.try_emplace(exchange.tenant, node_, exchange.tenant ? 2 : 4).first->second;
}

void QueryVerbs::relay_long(const node::Exchange& exchange, const char* topic) {
  const RealTime now = node_.loop().now();
  if (exchange.tenant &&
      asker_of(exchange).answers.turn_of(0, kRelayedMibPerSecond, now) > now + 1s)
    return exchange.refuse_for_now("you have read too much of late: try again");
  relay(exchange, topic);
}

void QueryVerbs::relay(const node::Exchange& exchange, const char* topic, ByteView posted,
                       const Task& instead) {
  const Outcome<GuestStatus> guest = api_.find_sound_guest(exchange);
  if (!guest) return api_.refuse(exchange, guest.error());

  const AdminPort& gateway = guest->gateway_admin;
  const Bytes headers = node_.headers_for(gateway.node);
  const std::string url =
      fmt::format("{}/v1/hosted/{}/{}{}", gateway.url, guest->spec.id, topic, exchange.query);
  Asker& asker = asker_of(exchange);
  asker.gateways.send(
      {posted.empty() ? "GET" : "POST", url, headers, posted}, kGatewayTimeout,
      [this, &asker, exchange, instead](const Result<Response>& got) {
        if (got) asker.answers.take(got->body.size(), kRelayedMibPerSecond, node_.loop().now());
        if (got && got->status == 200 && instead) return instead();
        if (got && got->status == 200)
          return exchange.reply_bytes(http::find_header(got->headers, "Content-Type").value_or(""),
                                      got->body);
        if (got && (got->status == 400 || got->status == 409))
          return exchange.responder.send(
              {got->status, "Content-Type: application/problem+json\r\n", got->body});
        exchange.refuse_for_now("the guest's gateway does not answer for it: try again");
      });
}

}  // namespace tercet::controller
