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
#include "controller/main/answer_pacer.h"
#include "controller/main/backup_service.h"
#include "controller/main/history_reader.h"
#include "node/core/node.h"
#include "platform/http/client.h"

namespace tercet::controller {

class ManagementApi {
 public:
  ManagementApi(node::Node& node, Controller& controller, HouseRules rules);

 private:
  // The leader also detects failures, so no tenant may keep it busy.
  TokenBucket& allowance_of(const std::string& tenant);

  void add_viewer_routes();
  void add_guest_routes();
  void add_backup_routes();
  void add_operator_routes();
  void add_credential_routes();
  void add_history_routes();
  void add(const char* method, const char* pattern, node::Audience audience,
           node::Router::Handler handler);

  void status(const node::Exchange& exchange);
  void print_status();
  void show_quota(const node::Exchange& exchange);
  // Whether a module may be checked now. If not, this has answered.
  bool lets_in(const node::Exchange& exchange);
  void deploy(const node::Exchange& exchange, std::shared_ptr<const Bytes> origin = nullptr);
  // For a restore, `origin` is the upload that the exchange names.
  void check_and_deploy(const node::Exchange& exchange, std::shared_ptr<const Bytes> origin);
  void stop(const node::Exchange& exchange, bool even_if_protected);
  void back_up(const node::Exchange& exchange);
  void upgrade(const node::Exchange& exchange);
  void check_and_upgrade(const node::Exchange& exchange, const GuestSpec& guest);
  // Answers a tenant only at one of the pacer's times.
  Done<GuestStatus> when_deployed(const node::Exchange& exchange, const std::string& name);
  void rebuild(const node::Exchange& exchange);
  void issue_token(const node::Exchange& exchange, TokenChange::Kind kind);
  void set_caller_token(const node::Exchange& exchange);
  void change_caller_token(const node::Exchange& exchange, const TokenChange& change);
  void note_rotation(const node::Exchange& exchange);
  // If not, it has said so.
  bool may_read_history(const node::Exchange& exchange) const;
  // Passes on what the guest's gateway knows of it.
  void relay(const node::Exchange& exchange, const char* topic);

  // To a tenant, another's guest is like one that does not exist.
  Outcome<GuestStatus> find_guest(const node::Exchange& exchange) const;

  Done<> when_done(const node::Exchange& exchange) const;
  Done<GuestStatus> when_serving(const node::Exchange& exchange) const;
  void refuse(const node::Exchange& exchange, const Refusal& refusal) const;

  node::Node& node_;
  Controller& controller_;
  const HouseRules rules_;
  http::Client gateways_;
  AdmissionQueue admissions_;
  node::Transfers transfers_{node_.loop()};
  BackupService backups_{node_, controller_, transfers_};
  HistoryReader history_{node_.context()};
  AnswerPacer pacer_{node_.loop()};
  std::map<std::string, TokenBucket> allowances_;
  std::map<std::string, TokenBucket> token_changes_;
  std::vector<node::Exchange> status_callers_;
  bool printing_status_ = false;
};

}  // namespace tercet::controller
