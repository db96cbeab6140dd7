// Which headers of a request say who is calling.
//
// A repeat is answered without the guest, and so without the guest's own authentication. It must
// therefore show the same credentials as the first request. Its other headers are free to differ,
// since an honest retry has a new trace id, date or signature.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/model/spec.h"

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
