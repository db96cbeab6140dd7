// A guest's secrets from files, since any user of a machine can read its command lines.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/command.h"

namespace tercet::cli {

// --env-file and --caller-token-file. The file "-" is stdin.
class SecretFiles {
 public:
  void add_env_option(Command command);
  void add_caller_token_option(Command command);

  // Adds each variable of the files that `env` does not have, and fills in `caller_token`.
  Result<> read_env(std::vector<std::string>& env) const;
  Result<> read_caller_token(std::string& caller_token) const;

 private:
  std::vector<std::string> env_files_;
  std::string caller_token_file_;
};

// Without the white space around it. It is not empty.
Result<std::string> read_token(const std::string& file);

}  // namespace tercet::cli
