// The verbs that change nothing: the status, the history, and what a gateway knows of a guest.
#pragma once

#include <vector>

#include "controller/main/history_reader.h"
#include "controller/main/management_api.h"
#include "platform/http/client.h"

namespace tercet::controller {

class QueryVerbs {
 public:
  // `usual` is the timing that a tenant's new guests get.
  QueryVerbs(ManagementApi& api, const Timing& usual);

 private:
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
  http::Client gateways_{node_.loop(),
                         {.tls = node_.client_tls(), .connections = 4, .waiting = 256}};
  HistoryReader history_{node_.context()};
  std::vector<node::Exchange> status_callers_;
  bool printing_status_ = false;
};

}  // namespace tercet::controller
