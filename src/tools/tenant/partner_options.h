// The options for a guest's partners and secrets, which `deploy`, `upgrade`, `restore` and `run`
// share.
#pragma once

#include "cluster/api/requests.h"
#include "tools/command/command.h"

namespace tercet::cli {

class PartnerOptions {
 public:
  void add_to(Command command);
  // For a guest that may have certificates already.
  void add_unset_options_to(Command command);

  // Reads the files.
  Result<> read(api::PartnerChanges& into) const;

 private:
  api::PartnerChanges changes_;
  std::optional<double> reply_timeout_ms_;
  std::vector<std::string> certificates_;  // Each is "FILE" or "ORIGIN=FILE".
  std::vector<std::string> keys_;
  std::vector<std::string> authorities_;
  std::string password_file_;
  bool overlap_ = false;
  bool no_overlap_ = false;
  std::string feed_;
  bool no_feed_ = false;
  std::vector<std::string> secrets_;  // Each is "NAME=FILE".
};

}  // namespace tercet::cli
