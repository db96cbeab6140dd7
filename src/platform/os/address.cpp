#include "platform/os/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace tercet::net {
namespace {

bool is_host_name(ByteView host) {
  constexpr size_t kLongestName = 253;  // In the DNS, without a final dot.
  if (host.size() > kLongestName + (host.ends_with('.') ? 1 : 0)) return false;
  return !host.empty() && std::ranges::all_of(host, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '-' || letter == '_';
  });
}

}  // namespace

Address HostPort::address() const {
  const bool version_6 = host.find(':') != std::string::npos;
  return version_6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<HostPort> parse_address(ByteView address) {
  const auto refusal = [&] { return fail("'{}' is not an address: write HOST:PORT", address); };
  const size_t colon = address.rfind(':');
  if (colon == ByteView::npos) return refusal();

  HostPort parsed{std::string(address.substr(0, colon))};
  const auto [stop, error] =
      std::from_chars(address.data() + colon + 1, address.end(), parsed.port);
  if (error != std::errc{} || stop != address.end()) return refusal();

  if (parsed.host.starts_with('[') && parsed.host.ends_with(']')) {
    parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
    in6_addr ignored;
    if (parsed.host.find('\0') != std::string::npos ||
        inet_pton(AF_INET6, parsed.host.c_str(), &ignored) != 1) {
      return refusal();
    }
  } else if (!is_host_name(parsed.host)) {
    return refusal();
  }
  return parsed;
}

bool is_loopback(ByteView address) {
  const Result<HostPort> parsed = parse_address(address);
  if (!parsed) return false;
  const char* host = parsed->host.c_str();
  if (in_addr four; inet_pton(AF_INET, host, &four) == 1) return ntohl(four.s_addr) >> 24 == 127;
  if (in6_addr six; inet_pton(AF_INET6, host, &six) == 1) return IN6_IS_ADDR_LOOPBACK(&six);
  return parsed->host == "localhost";
}

std::string Origin::text() const {
  std::string text = (secure ? "https://" : "http://") + server.address();
  return server.port == (secure ? 443 : 80) ? text.erase(text.rfind(':')) : text;
}

Result<Origin> parse_origin(ByteView origin) {
  std::string rest(origin);
  absl::AsciiStrToLower(&rest);
  const bool secure = rest.starts_with("https://");
  if (secure || rest.starts_with("http://")) {
    rest.erase(0, rest.find('/') + 2);
    if (rest.ends_with(']') || rest.find(':') == std::string::npos) rest += secure ? ":443" : ":80";
    if (auto server = parse_address(rest)) return Origin{secure, std::move(*server)};
  }
  return fail("'{}' is not an origin: write http://HOST:PORT or https://HOST:PORT", origin);
}

UrlParts split_url(ByteView url) {
  const size_t scheme_end = url.find("://");
  if (scheme_end == ByteView::npos) return {url, {}};
  const size_t origin_end = std::min(url.find_first_of("/?#", scheme_end + 3), url.size());
  const ByteView rest = url.substr(origin_end);
  return {url.substr(0, origin_end), rest.substr(0, rest.find('#'))};
}

}  // namespace tercet::net
