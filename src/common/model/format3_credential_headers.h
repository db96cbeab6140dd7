// The headers by which format 3 told callers apart: those whose names look like a credential's.
// Keys that it recorded, which a backup may hold, are still compared so. See caller_identity.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/spec/spec.h"

namespace tercet {

class CredentialHeaders {
 public:
  explicit CredentialHeaders(const GuestSpec& spec)
      : added_(spec.credential_headers), ignored_(spec.ignored_headers) {}

  // Each cookie is a credential of its own, however the client has ordered or grouped them.
  // A header's name is given in the case in which it was sent.
  void find_in(ByteView headers,
               absl::FunctionRef<void(ByteView name, ByteView value)> found) const;

 private:
  bool contains(ByteView name) const;

  std::vector<std::string> added_;
  std::vector<std::string> ignored_;
};

}  // namespace tercet
