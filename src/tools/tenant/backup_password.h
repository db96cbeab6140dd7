// --password-file: a backup that is encrypted whole. Encrypting only its settings would hide
// nothing, since a program's memory holds its environment. No node learns the password.
#pragma once

#include "cluster/api/status.h"
#include "common/base/bytes.h"
#include "tools/command/command.h"

namespace tercet::cli {

class BackupPassword {
 public:
  void add_option(Command command);
  // For a command that writes a backup: that option, and --plain.
  void add_options_for_writing(Command command);
  bool was_given() const { return !file_.empty(); }
  // Call it once, before the next two.
  Result<> read();

  bool is_plain() const { return is_plain_; }
  // Refuses to write a guest's secrets in the clear, unless the user has asked for that.
  Result<> check_may_write(const api::GuestView& guest) const;

  // With no password, the backup stays as it is.
  Result<Bytes> encrypt(Bytes backup) const;
  // A file that is not encrypted stays as it is, unless a password was given.
  Result<Bytes> decrypt(Bytes file) const;

 private:
  std::string file_;
  bool is_plain_ = false;
  std::string password_;
  std::string undecoded_;  // Release 0.2.0 encrypted under the very bytes of a file in UTF-16.
};

}  // namespace tercet::cli
