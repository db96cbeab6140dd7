// tercet.toml: a guest's settings in one file, for `deploy`, `upgrade` and `run`. Its keys are the
// options of `tercet deploy`, so a new option needs nothing here. See docs/guest-interface.md.
#pragma once

#include "tools/command/command.h"

namespace tercet::cli {

class GuestManifest {
 public:
  // `positionals` are the arguments without which the command cannot go on.
  void add_option(Command command, std::vector<std::string> positionals);

  // Gives the command's options what the command line has not. Call it first in the action.
  // Without --manifest, it reads ./tercet.toml only if no positional argument was given.
  // The manifest's variables go to variables() instead.
  Result<> apply();
  // Those that the command line has not unset, for SecretFiles::read_env(). A later one wins.
  const std::vector<std::string>& variables() const { return variables_; }

 private:
  std::optional<Command> command_;
  std::vector<std::string> positionals_;
  std::string file_;
  std::vector<std::string> variables_;
};

}  // namespace tercet::cli
