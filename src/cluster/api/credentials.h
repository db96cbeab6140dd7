// Which credentials a node has in force, so that `tercet rotate` knows when it may go on.
#pragma once

#include <string>
#include <vector>

#include "common/base/fields.h"

namespace tercet::api {

struct CredentialsView {
  std::string digest;    // Of the files that it has taken up.
  bool settled = false;  // It has also checked each of its links against them.
  std::string fault;     // Why it cannot use the files that are there now.

  TERCET_FIELDS(digest, settled, fault)
};

// As a controller finds it.
struct EtcdCredentialsView {
  std::string endpoint;
  std::string node;
  std::string fingerprint;               // Of its certificate.
  std::vector<std::string> authorities;  // Their names, in order.
  std::string fault;                     // Why nothing is known.

  TERCET_FIELDS(endpoint, node, fingerprint, authorities, fault)
};

}  // namespace tercet::api
