// The verbs that change tenants' and callers' tokens, and that shut nodes out.
#pragma once

#include <map>
#include <string>

#include "controller/main/management_api.h"

namespace tercet::controller {

class CredentialVerbs {
 public:
  explicit CredentialVerbs(ManagementApi& api);

 private:
  void issue_token(const node::Exchange& exchange, TokenChange::Kind kind);
  void give_caller_token(const node::Exchange& exchange, TokenChange change);
  void change_caller_token(const node::Exchange& exchange, const TokenChange& change);

  ManagementApi& api_;
  node::Node& node_ = api_.node();
  Controller& controller_ = api_.controller();
  std::map<std::string, TokenBucket> token_changes_;
};

}  // namespace tercet::controller
