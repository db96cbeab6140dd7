// A setting that no command prints, that etcd and backups hold only encrypted, and that an upgrade
// changes with no restart. See cluster/records/env_encryption.h.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

struct GuestSecret {
  // For the first two, `name` is an origin as Origin::text() spells it, and `value` an encoded
  // TlsBundle. Only gateways use them. The guest reads only the third, by its name.
  enum class Kind : uint8_t { kClientCertificate, kCallAuthority, kForProgram };

  Kind kind = Kind::kClientCertificate;
  std::string name;
  Bytes value;
  std::optional<WallTime> expires;

  // The option that gives it, without the dashes.
  const char* option() const {
    if (kind == Kind::kForProgram) return "secret";
    return kind == Kind::kClientCertificate ? "client-cert" : "call-authority";
  }
  std::string label() const { return option() + (' ' + name); }

  bool operator==(const GuestSecret&) const = default;
  TERCET_FIELDS(kind, name, value, expires)
};

// Null if there is none.
inline const GuestSecret* find_secret(const std::vector<GuestSecret>& secrets,
                                      GuestSecret::Kind kind, ByteView name) {
  const auto found = std::ranges::find_if(
      secrets, [&](const GuestSecret& each) { return each.kind == kind && each.name == name; });
  return found == secrets.end() ? nullptr : &*found;
}

// False if there was none.
inline bool erase_secret(std::vector<GuestSecret>& secrets, GuestSecret::Kind kind, ByteView name) {
  return std::erase_if(secrets, [&](const GuestSecret& each) {
           return each.kind == kind && each.name == name;
         }) > 0;
}

}  // namespace tercet
