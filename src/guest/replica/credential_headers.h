// Which headers of a request say who is calling.
//
// A repeat is answered without the guest, and so without the guest's own authentication. It must
// therefore show the same credentials as the first request. Its other headers are free to differ,
// since an honest retry has a new trace id, date or signature.
#pragma once

#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/model/spec.h"

namespace tercet::replica {

class CredentialHeaders {
 public:
  struct Credential {
    ByteView header;  // Its name, in the case in which it was sent.
    ByteView value;
  };

  explicit CredentialHeaders(const GuestSpec& spec)
      : added_(spec.credential_headers), ignored_(spec.ignored_headers) {}

  // Each cookie is a credential of its own, however the client has ordered or grouped them.
  std::vector<Credential> find_in(ByteView headers) const;

 private:
  bool contains(ByteView name) const;

  std::vector<std::string> added_;
  std::vector<std::string> ignored_;
};

}  // namespace tercet::replica
