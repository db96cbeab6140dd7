// The verbs that change nothing: the status, the history, and what a gateway knows of a guest.
#pragma once

#include <map>
#include <vector>

#include "common/base/byte_allowance.h"
#include "common/base/loop_shares.h"
#include "controller/main/history_reader.h"
#include "controller/main/management_api.h"
#include "platform/http/client.h"

namespace tercet::controller {

class QueryVerbs {
 public:
  // `usual` is the timing that a tenant's new guests get.
  QueryVerbs(ManagementApi& api, const Timing& usual);

 private:
  // A tenant chooses how long its guest's log is, and how slow its list of calls. So it has its own
  // connections to the gateways, and an allowance for the bytes that this loop passes on.
  struct Asker {
    Asker(node::Node& node, size_t connections)
        : gateways(node.loop(),
                   {.tls = node.client_tls(), .connections = connections, .waiting = 256}) {}

    http::Client gateways;
    ByteAllowance<RealTime> answers;
  };

  Asker& asker_of(const node::Exchange& exchange);
  // As relay(), unless its tenant has read too much of late.
  void relay_long(const node::Exchange& exchange, const char* topic);
  // Answers with what `show` makes of the status of the tenant's guests, within its share.
  void show_own(const node::Exchange& exchange, const auto& show);
  void status(const node::Exchange& exchange);
  void print_status();
  // If not, it has said so.
  bool may_read_history(const node::Exchange& exchange) const;
  // Runs `then` once the history has this action on the guest.
  void record(const node::Exchange& exchange, const char* verb, const std::string& detail,
              const Task& then);
  void decide_call(const node::Exchange& exchange, const api::CallDecisions& decisions);
  // Passes on what the guest's gateway knows of it, or with `instead` only its refusal.
  void relay(const node::Exchange& exchange, const char* topic, ByteView posted = {},
             const Task& instead = nullptr);

  ManagementApi& api_;
  node::Node& node_ = api_.node();
  Controller& controller_ = api_.controller();
  const Timing usual_;
  std::map<std::optional<std::string>, Asker> askers_;  // By tenant.
  LoopShares shares_;
  HistoryReader history_{node_.context()};
  std::vector<node::Exchange> status_callers_;
  bool printing_status_ = false;
};

}  // namespace tercet::controller
