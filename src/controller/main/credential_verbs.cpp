#include "controller/main/credential_verbs.h"

#include "cluster/api/token_text.h"
#include "node/core/credentials.h"

namespace tercet::controller {
namespace {

// Each rewrites a guest's settings, for etcd, its hosts and every gateway.
constexpr uint32_t kTokenChangesPerSecond = 2;
constexpr size_t kLongestNote = 512;

}  // namespace

CredentialVerbs::CredentialVerbs(ManagementApi& api) : api_(api) {
  using Change = TokenChange::Kind;
  api.serve(verbs::kIssueToken, [this](auto& call) { issue_token(call, Change::kReplace); });
  api.serve(verbs::kIssueNextToken, [this](auto& call) { issue_token(call, Change::kOverlap); });
  api.serve(verbs::kEndFormerToken, [this](auto& call) {
    controller_.set_token(call.name, {Change::kEndOverlap}, call.done, call.by);
  });
  api.serve(verbs::kRevokeToken, [this](auto& call) {
    controller_.set_token(call.name, {Change::kReplace}, call.done, call.by);
  });
  api.serve(verbs::kSetCallerToken, [this](auto& call) {
    const api::CallerTokenRequest& asked = call.request;
    give_caller_token(call, {.kind = asked.overlap ? Change::kOverlap : Change::kReplace,
                             .text = asked.token,
                             .keeps_overlap = asked.keeps_overlap,
                             .keeps_closed = asked.keeps_closed});
  });
  api.serve(verbs::kNameFormerCallerToken, [this](auto& call) {
    give_caller_token(call, {.kind = Change::kFormer, .text = call.request.token});
  });
  api.serve(verbs::kOpenToCallers,
            [this](auto& call) { change_caller_token(call, {Change::kReplace}); });
  api.serve(verbs::kCloseToCallers, [this](auto& call) {
    change_caller_token(call, {Change::kReplace, std::string(kClosedToCallers)});
  });
  api.serve(verbs::kEndFormerCallerToken,
            [this](auto& call) { change_caller_token(call, {Change::kEndOverlap}); });
  api.serve(verbs::kRevokedNodes, [this](auto& call) { call.reply(controller_.revoked()); });
  api.serve(verbs::kRevokeNode,
            [this](auto& call) { controller_.revoke(call.name, call.done, call.by); });
  api.serve(verbs::kRevokeNeeded, [this](auto& call) {
    controller_.revoke(call.name, call.done, call.by, /*is_forced=*/true);
  });
  api.serve(verbs::kNoteRotation, [this](auto& call) {
    if (call.body.size() > kLongestNote) return call.refuse(400, "the note is too long");
    controller_.note(
        {.verb = "rotate", .subject = call.request.subject, .detail = call.request.detail},
        call.done, call.by);
  });
}

void CredentialVerbs::issue_token(const node::Exchange& exchange, TokenChange::Kind kind) {
  const api::Token issued{node::draw_token()};
  const auto answer = [=, this](Outcome<> stored) {
    stored ? exchange.reply(issued) : api_.refuse(exchange, stored.error());
  };
  controller_.set_token(exchange.name, {kind, node::hash_token(issued.token)}, answer, exchange.by);
}

void CredentialVerbs::give_caller_token(const node::Exchange& exchange, TokenChange change) {
  const Result<std::string> token = api::clean_token("token", change.text);
  if (!token) return exchange.refuse(400, token.error().message);
  change.text = *token;
  change.hash = node::hash_token(*token);
  change_caller_token(exchange, change);
}

void CredentialVerbs::change_caller_token(const node::Exchange& exchange,
                                          const TokenChange& change) {
  if (exchange.tenant && !token_changes_.try_emplace(*exchange.tenant, kTokenChangesPerSecond)
                              .first->second.take(node_.loop().now())) {
    return exchange.refuse_for_now("too many tokens have just been changed: try again");
  }
  controller_.set_caller_token(exchange.name, change, api_.answer(exchange), exchange.by);
}

}  // namespace tercet::controller
