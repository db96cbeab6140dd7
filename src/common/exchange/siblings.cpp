#include "common/exchange/siblings.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/exchange/header_lines.h"

namespace tercet {

std::optional<std::string> sibling_in(ByteView url) {
  constexpr ByteView kScheme = "http://", kDomain = ".tercet", kPort = ":80";
  if (!header_lines::is_named(url.substr(0, kScheme.size()), kScheme)) return std::nullopt;
  url.remove_prefix(kScheme.size());
  url = url.substr(0, url.find_first_of("/?#"));
  if (url.ends_with(kPort)) url.remove_suffix(kPort.size());
  std::string host(url);
  std::ranges::transform(host, host.begin(), header_lines::lower);
  if (!host.ends_with(kDomain)) return std::nullopt;
  return host.erase(host.size() - kDomain.size());
}

Digest stamped(Digest key, Stamp stamp) {
  key.high =
      static_cast<uint64_t>(std::clamp<Stamp>(stamp, 0, kMaxStamp)) << 16 | (key.high & 0xffff);
  return key;
}

std::string as_uuid7(const Digest& stamped_key) {
  const uint64_t high = stamped_key.high, low = stamped_key.low;
  return fmt::format("{:08x}-{:04x}-7{:03x}-{:04x}-{:012x}", high >> 32, high >> 16 & 0xffff,
                     high & 0xfff, 0x8000 | (low >> 48 & 0x3fff), low & 0xffff'ffff'ffff);
}

bool is_a_siblings_read(const Request& request) {
  if (request.method != "GET" && request.method != "HEAD") return false;
  bool names_a_caller = false;
  for (ByteView rest = request.headers; !rest.empty(); header_lines::take_until(rest, '\n')) {
    const ByteView name = header_lines::take_until(rest, ':');
    if (header_lines::is_named(name, "idempotency-key")) return false;
    names_a_caller |= header_lines::is_named(name, kCallerHeader);
  }
  return names_a_caller;
}

}  // namespace tercet
