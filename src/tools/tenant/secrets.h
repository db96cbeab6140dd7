// A guest's secrets from files, since any user of a machine can read its command lines.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/requests.h"
#include "common/base/bytes.h"
#include "tools/command/command.h"

namespace tercet::cli {

// --env-file and --caller-token-file. The file "-" is stdin.
class SecretFiles {
 public:
  void add_env_option(Command command);
  // --caller-token, into `token`, and --caller-token-file.
  void add_caller_token_options(Command command, std::string& token, const std::string& help);

  // Adds each variable that `env` does not have: first of the files, and then of `fallbacks`.
  Result<> read_env(std::vector<std::string>& env, const std::vector<std::string>& fallbacks) const;
  // It reads `variable`, if that is not null, where neither option is given.
  Result<> read_caller_token(std::string& caller_token, const char* variable = nullptr) const;

 private:
  std::vector<std::string> env_files_;
  std::string caller_token_file_;
};

// Each is KEY=VALUE. No error quotes a line, which may be a secret.
Result<std::vector<std::string>> read_variables(const std::string& file);
// The file "-" is stdin.
Result<Bytes> read_secret(const std::string& file);
// One line of text loses its byte order mark and line ending. Anything else is kept byte for byte.
Result<api::NamedSecret> read_named_secret(const std::string& name, const std::string& file);
// Without the white space around it. It is not empty.
Result<std::string> read_token(const std::string& file);

}  // namespace tercet::cli
