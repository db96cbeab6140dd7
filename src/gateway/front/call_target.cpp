#include "gateway/front/call_target.h"

#include <algorithm>

#include "common/base/format_rules.h"
#include "common/exchange/retry_rules.h"
#include "common/exchange/siblings.h"
#include "common/exchange/untrusted_url.h"
#include "platform/http/headers.h"

namespace tercet::front {
namespace {

// The program's own header overrules that of its replicas, and "true" overrules all.
bool has_untrusted_url(const Request& call, const AllowedOrigins& origins) {
  bool is_webhook = false, is_vouched_for = false;
  ByteView rest = call.headers;
  while (const auto header = http::take_header(rest)) {
    if (!header->is(kUntrustedUrlHeader)) continue;
    if (header->value == kUntrustedIfAnyClass) {
      is_webhook = true;
    } else if (http::lists_token(header->value, "false")) {
      is_vouched_for = true;
    } else {
      return true;
    }
  }
  return is_webhook && !is_vouched_for && origins.has_a_class();
}

}  // namespace

bool is_marked_as_webhook(const Request& call) {
  return call.headers.ends_with(
      fmt::format("{}: {}\r\n", kUntrustedUrlHeader, kUntrustedIfAnyClass));
}

Result<CallTarget> target_of(const GuestSpec& spec, const AllowedOrigins& origins,
                             const Request& call, std::optional<VirtualTime> inherited) {
  const bool printable =
      std::ranges::all_of(call.target, [](char letter) { return letter > ' ' && letter <= '~'; });
  if (!printable || !http::is_token(call.method) || call.method == "CONNECT")
    return fail("the call's method or URL is malformed");
  const net::UrlParts url = net::split_url(call.target);
  // The reason reaches the guest's log, so it must not quote a password.
  if (url.origin.find('@') != ByteView::npos)
    return fail("a call's URL cannot have credentials: send an Authorization header");
  const Result<net::Origin> origin = net::parse_origin(url.origin);
  TERCET_TRY(origin);
  const std::string name = origin->text();
  const std::optional<std::string> sibling = sibling_in(name);
  if (sibling != sibling_in(call.target))
    return fail("another guest is called at http://NAME.tercet");

  const auto leave = origins.leave_for(*origin, sibling.has_value(), inherited);
  if (!leave)
    return fail("this guest was not deployed with leave to call {}", origin->server.address());
  CallTarget target{.url = leave->spelling.empty() ? name : leave->spelling,
                    .path = {.tenant = spec.tenant, .is_public_only = leave->is_public_only}};

  const auto secret = [&](GuestSecret::Kind kind) {
    const GuestSecret* found = find_secret(spec.secrets.value, kind, name);
    return found ? ByteView(found->value) : ByteView();
  };
  target.path.client_certificate = secret(GuestSecret::Kind::kClientCertificate);
  if ((sibling || !target.path.client_certificate.empty()) && has_untrusted_url(call, origins)) {
    return fail(
        "a stranger may have chosen this URL, and it would be shown {}. If it is the program's "
        "own, "
        "add the header Tercet-Untrusted-Url: false",
        sibling ? "Tercet-Caller" : "the client certificate");
  }
  target.path.authorities = secret(GuestSecret::Kind::kCallAuthority);
  target.path.is_http2 = has_true_header(call.headers, kHttp2Header);
  target.url += url.target;
  if (format_rules::has_partner_settings(spec.format)) target.sibling = sibling;
  return target;
}

}  // namespace tercet::front
