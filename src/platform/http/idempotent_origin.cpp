#include "platform/http/idempotent_origin.h"

#include <algorithm>

#include "platform/http/headers.h"
#include "platform/os/origin_pattern.h"

namespace tercet::http {
namespace {

bool is_among(const net::Origin& origin, const std::vector<std::string>& allowed) {
  return std::ranges::any_of(allowed, [&](const std::string& each) {
    const auto pattern = net::OriginPattern::parse(each);
    return pattern && pattern->covers(origin);
  });
}

bool can_carry_a_key(ByteView name) {
  constexpr size_t kLongestName = 128;
  Bytes sent;
  append_end_to_end(sent, Bytes(name) + ": key\r\n");
  return is_token(name) && name.size() <= kLongestName && !sent.empty() && !Header{name}.is("host");
}

}  // namespace

Result<IdempotentOrigin> IdempotentOrigin::parse(ByteView text) {
  const size_t equals = text.find('=');
  Result<net::Origin> origin = net::parse_origin(text.substr(0, equals));
  TERCET_TRY(origin);
  const ByteView header = equals == ByteView::npos ? kUsualHeader : text.substr(equals + 1);
  if (!can_carry_a_key(header)) {
    return fail(
        "'{}' is no header that can carry a key: write ORIGIN, or ORIGIN=HEADER as in "
        "https://bank.example=Request-Id",
        header);
  }
  return IdempotentOrigin{std::move(*origin), header};
}

Result<> check_idempotent_origins(const std::vector<std::string>& declared,
                                  const std::vector<std::string>& allowed) {
  std::vector<net::Origin> seen;
  for (const std::string& text : declared) {
    const Result<IdempotentOrigin> parsed = IdempotentOrigin::parse(text);
    TERCET_TRY(parsed);
    if (!is_among(parsed->origin, allowed))
      return fail("the guest may not call the idempotent origin {}: give it with --allow-call too",
                  text);
    if (std::ranges::count(seen, parsed->origin) > 0)
      return fail("the idempotent origin {} is given twice", text);
    seen.push_back(parsed->origin);
  }
  return {};
}

std::vector<std::string> still_allowed(std::vector<std::string> declared,
                                       const std::vector<std::string>& allowed) {
  std::erase_if(declared, [&](const std::string& text) {
    const Result<IdempotentOrigin> parsed = IdempotentOrigin::parse(text);
    return !parsed || !is_among(parsed->origin, allowed);
  });
  return declared;
}

}  // namespace tercet::http
