// A tenant's word that a server acts only once for each idempotency key.
#pragma once

#include <string>
#include <vector>

#include "platform/os/address.h"

namespace tercet::http {

struct IdempotentOrigin {
  static constexpr ByteView kUsualHeader = "Idempotency-Key";

  net::Origin origin;
  ByteView header;  // From which it reads the key.

  // "ORIGIN" or "ORIGIN=HEADER". The result has a view of `text`.
  static Result<IdempotentOrigin> parse(ByteView text);
};

// Each must be well formed, be among the `allowed` origins, and be declared once.
Result<> check_idempotent_origins(const std::vector<std::string>& declared,
                                  const std::vector<std::string>& allowed);
// Those of `declared` that are among the `allowed`.
std::vector<std::string> still_allowed(std::vector<std::string> declared,
                                       const std::vector<std::string>& allowed);

}  // namespace tercet::http
