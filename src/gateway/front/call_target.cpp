#include "gateway/front/call_target.h"

#include <algorithm>

#include "common/base/format_rules.h"
#include "common/exchange/retry_rules.h"
#include "common/exchange/siblings.h"
#include "platform/http/headers.h"
#include "platform/os/origin_pattern.h"

namespace tercet::front {

Result<CallTarget> target_of(const GuestSpec& spec, const Request& call) {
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

  CallTarget target{.url = name, .path = {.tenant = spec.tenant, .is_public_only = true}};
  bool is_allowed = false;
  for (const std::string& allowed : spec.allowed_calls) {
    const ByteView spelling = net::split_url(allowed).origin;
    const auto pattern = net::OriginPattern::parse(spelling);
    // A merchant's URL, which "http://*" allows, must not reach the tenant's own guests.
    if (!pattern || !pattern->covers(*origin) || (sibling && !sibling_in(spelling))) continue;
    is_allowed = true;
    if (pattern->has_any_host) continue;
    if (!pattern->has_any_port) target.url = spelling;
    target.path.is_public_only &= std::ranges::count(spec.calls.value.public_only, allowed) > 0;
  }
  if (!is_allowed)
    return fail("this guest was not deployed with leave to call {}", origin->server.address());

  const auto secret = [&](GuestSecret::Kind kind) {
    const GuestSecret* found = find_secret(spec.secrets.value, kind, name);
    return found ? ByteView(found->value) : ByteView();
  };
  target.path.client_certificate = secret(GuestSecret::Kind::kClientCertificate);
  target.path.authorities = secret(GuestSecret::Kind::kCallAuthority);
  target.path.is_http2 = has_true_header(call.headers, kHttp2Header);
  target.url += url.target;
  if (format_rules::has_partner_settings(spec.format)) target.sibling = sibling;
  return target;
}

}  // namespace tercet::front
