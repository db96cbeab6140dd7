// What all verbs of the management API share: only the leader answers them, other controllers
// redirect to it, tenants have a limited rate, and a tenant is told nothing of hosts.
// cluster/api/verbs.h lists the verbs, and the *_verbs files here carry them out.
#pragma once

#include <map>
#include <string>

#include "cluster/api/verbs.h"
#include "common/base/json_members.h"
#include "common/base/token_bucket.h"
#include "controller/core/controller.h"
#include "controller/main/answer_pacer.h"
#include "controller/main/views.h"
#include "node/core/node.h"

namespace tercet::controller {

namespace verbs = api::verbs;

class ManagementApi {
 public:
  // Converts to the Done of any outcome whose view is an `Answer`, and answers the request with it.
  template <class Answer>
  struct Answerer {
    const ManagementApi* api;
    node::Exchange exchange;

    template <class T>
    void operator()(const Outcome<T>& outcome) const {
      if (!outcome) return api->refuse(exchange, outcome.error());
      if constexpr (std::is_void_v<Answer>) {
        exchange.reply_done();
      } else if constexpr (std::same_as<T, Answer>) {
        exchange.reply(*outcome);
      } else if constexpr (std::same_as<Answer, api::GuestView>) {
        api->show_guest(exchange, *outcome);
      } else {
        exchange.reply<Answer>(view(*outcome));
      }
    }
  };

  template <class Body, class Answer>
  struct VerbCall : node::Exchange {
    Body request;  // The body, parsed. Bytes stay in `body`.
    Answerer<Answer> done;
  };

  ManagementApi(node::Node& node, Controller& controller);

  // `handler` takes a const VerbCall<Body, Answer>&.
  template <class Body, class Answer, class Handler>
  void serve(const api::ApiVerb<Body, Answer>& verb, Handler handler) {
    add(verb, [this, handler](const node::Exchange& exchange) {
      Result<Body> request = Body{};
      if constexpr (!std::same_as<Body, Bytes>) {
        if (!exchange.has_short_body()) return;
        request = read_body<Body>(exchange.body.view());
      }
      if (!request) return exchange.refuse(400, request.error().message);
      const VerbCall<Body, Answer> call{exchange, std::move(*request), answer<Answer>(exchange)};
      handler(call);
    });
  }

  template <class Answer = void>
  Answerer<Answer> answer(const node::Exchange& exchange) const {
    return {this, exchange};
  }
  void refuse(const node::Exchange& exchange, const Refusal& refusal) const;

  // To a tenant, another's guest is like one that does not exist.
  Outcome<GuestStatus> find_guest(const node::Exchange& exchange) const;
  // The same, but a quarantined guest is refused.
  Outcome<GuestStatus> find_sound_guest(const node::Exchange& exchange) const;
  // And one whose environment cannot be read yet.
  Outcome<GuestStatus> find_guest_with_env(const node::Exchange& exchange) const;

  node::Node& node() { return node_; }
  Controller& controller() { return controller_; }
  AnswerPacer& pacer() { return pacer_; }

 private:
  template <class Body>
  static Result<Body> read_body(ByteView text) {
    if constexpr (std::same_as<Body, api::NoBody>) {
      if (text.empty()) return Body{};
      const Result<json::Value> given = json::parse_value(text);
      TERCET_TRY(given);
      TERCET_TRY(json::check_members(*given, {}));
      return Body{};
    } else {
      if constexpr (requires { Body::kIsOptional; }) {
        if (text.empty()) return Body{};
      }
      return json::parse_strictly<Body>(text);
    }
  }

  // The leader also detects failures, so no tenant may keep it busy.
  TokenBucket& allowance_of(const std::string& tenant);
  void add(const api::AdminRoute& route, node::Router::Handler handler);
  void show_guest(const node::Exchange& exchange, const GuestStatus& guest) const;

  node::Node& node_;
  Controller& controller_;
  AnswerPacer pacer_{node_.loop()};
  std::map<std::string, TokenBucket> allowances_;
};

}  // namespace tercet::controller
