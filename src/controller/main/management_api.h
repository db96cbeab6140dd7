// The routes by which operators and tenants manage a cluster. Only the leader answers them: other
// controllers redirect to it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/token_bucket.h"
#include "controller/core/controller.h"
#include "controller/main/admission.h"
#include "controller/main/admission_queue.h"
#include "node/core/node.h"
#include "platform/http/client.h"

namespace tercet::node {

class ManagementApi {
 public:
  ManagementApi(Node& node, controller::Controller& controller, HouseRules rules);

 private:
  // The leader also detects failures, so no tenant may keep it busy.
  TokenBucket& allowance_of(const std::string& tenant);

  void add_viewer_routes();
  void add_guest_routes();
  void add_operator_routes();
  void add(const char* method, const char* pattern, Audience audience, Router::Handler handler);

  void status(const Exchange& exchange);
  void print_status();
  void deploy(const Exchange& exchange);
  void check_and_deploy(const Exchange& exchange);
  void issue_token(const Exchange& exchange);
  // Passes on what the guest's gateway knows of it.
  void relay(const Exchange& exchange, const char* topic);

  // To a tenant, another's guest is like one that does not exist.
  controller::Outcome<controller::GuestStatus> find_guest(const Exchange& exchange) const;

  controller::Done<> when_done(const Exchange& exchange) const;
  controller::Done<controller::GuestStatus> when_serving(const Exchange& exchange) const;
  void refuse(const Exchange& exchange, const controller::Refusal& refusal) const;

  Node& node_;
  controller::Controller& controller_;
  const HouseRules rules_;
  http::Client gateways_;
  AdmissionQueue admissions_;
  std::map<std::string, TokenBucket> allowances_;
  std::vector<Exchange> status_callers_;
  bool printing_status_ = false;
};

}  // namespace tercet::node
