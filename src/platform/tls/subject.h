// How a certificate's subject says who a node is: OU is its id, title its role, L its machine, and
// description the most that it may offer.
#pragma once

#include <openssl/x509.h>

#include <optional>

#include "common/base/identity.h"

namespace tercet::net {

// For a certificate that is no node's.
bool set_subject(X509* certificate, const std::string& name);
bool set_subject(X509* certificate, const NodeIdentity& node);
// Empty if it is no node's.
std::optional<NodeIdentity> identity_in(const X509* certificate);

}  // namespace tercet::net
