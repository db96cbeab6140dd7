#include "platform/os/origin_pattern.h"

namespace tercet::net {

Result<OriginPattern> OriginPattern::parse(ByteView text) {
  OriginPattern pattern{.has_any_port = text.ends_with(":*")};
  // It is parsed with a stand-in for each star.
  std::string plain(text);
  if (pattern.has_any_port) plain.back() = '0';
  const size_t star = plain.find("://*");
  pattern.has_any_host = star != std::string::npos;
  if (pattern.has_any_host) plain[star + 3] = 'x';

  Result<Origin> origin = parse_origin(plain);
  if (origin && pattern.has_any_host) {
    const std::string& ending = origin->server.host.erase(0, 1);
    if (!ending.empty() && (ending[0] != '.' || ending.size() == 1)) origin = fail("");
  }
  if (!origin) {
    return fail(
        "'{}' is not an origin: write http://HOST:PORT or https://HOST:PORT, with no slash or path "
        "after it. For a class of them, HOST may be * or *.DOMAIN, and PORT may be *",
        text);
  }
  pattern.origin = std::move(*origin);
  return pattern;
}

bool OriginPattern::covers(const OriginPattern& other) const {
  const HostPort &ours = origin.server, &theirs = other.origin.server;
  return origin.secure == other.origin.secure &&
         (has_any_port || (!other.has_any_port && ours.port == theirs.port)) &&
         (has_any_host ? theirs.host.ends_with(ours.host)
                       : !other.has_any_host && ours.host == theirs.host);
}

}  // namespace tercet::net
