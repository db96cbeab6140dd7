// One origin, or a class of them: "https://*", "https://*.example.com" or "http://10.1.2.3:*".
#pragma once

#include "platform/os/address.h"

namespace tercet::net {

struct OriginPattern {
  Origin origin;  // With `has_any_host`, its host is how a name must end: "" or ".example.com".
  bool has_any_host = false;
  bool has_any_port = false;

  static Result<OriginPattern> parse(ByteView text);

  // Whether every origin of `other` is one of this.
  bool covers(const OriginPattern& other) const;
  bool covers(const Origin& other) const { return covers(OriginPattern{other}); }
};

}  // namespace tercet::net
