#include "gateway/front/allowed_origins.h"

#include <set>

#include "common/exchange/siblings.h"
#include "platform/http/idempotent_origin.h"
#include "platform/os/origin_pattern.h"

namespace tercet::front {

AllowedOrigins::AllowedOrigins(const GuestSpec& spec)
    : allowed_(spec.allowed_calls),
      public_only_(spec.calls.value.public_only),
      idempotent_(spec.idempotent_origins.value),
      former_(spec.former_calls.value) {
  const std::set<ByteView> public_only(public_only_.begin(), public_only_.end());
  for (const std::string& text : allowed_) add(text, std::nullopt, public_only.contains(text));
  for (const FormerOrigin& former : former_) {
    add(former.origin, former.until,
        former.is_public_only.value || public_only.contains(former.origin));
  }
  for (const std::string& text : idempotent_) {
    const Result<http::IdempotentOrigin> declared = http::IdempotentOrigin::parse(text);
    if (!declared) continue;
    const net::Origin& origin = declared->origin;
    key_headers_.try_emplace({origin.secure, origin.server.host, origin.server.port},
                             declared->header);
  }
}

void AllowedOrigins::add(ByteView text, std::optional<VirtualTime> until, bool is_public_only) {
  const ByteView spelling = net::split_url(text).origin;
  const Result<net::OriginPattern> pattern = net::OriginPattern::parse(spelling);
  if (!pattern) return;
  const net::HostPort& server = pattern->origin.server;
  const Place place{pattern->origin.secure, (pattern->has_any_host ? "*" : "") + server.host,
                    pattern->has_any_port ? std::nullopt : std::optional(server.port)};
  const bool names_siblings = sibling_in(spelling).has_value();
  rules_[place].push_back({std::string(spelling), until, is_public_only, names_siblings});
  has_a_class_ |= !until && !names_siblings && (pattern->has_any_host || pattern->has_any_port);
}

bool AllowedOrigins::is_current(const GuestSpec& spec, bool for_inherited) const {
  return spec.allowed_calls == allowed_ && spec.calls.value.public_only == public_only_ &&
         spec.idempotent_origins.value == idempotent_ &&
         (!for_inherited || spec.former_calls.value == former_);
}

std::optional<AllowedOrigins::Leave> AllowedOrigins::leave_for(
    const net::Origin& origin, bool is_sibling, std::optional<VirtualTime> inherited) const {
  bool is_allowed = false, is_public_only = true;
  ByteView spelling;
  const auto consult = [&](const std::string& host, std::optional<uint16_t> port) {
    const auto found = rules_.find({origin.secure, host, port});
    if (found == rules_.end()) return;
    for (const Rule& rule : found->second) {
      if (rule.until && (!inherited || *inherited >= *rule.until)) continue;
      // A merchant's URL, which "http://*" allows, must not reach the tenant's own guests.
      if (is_sibling && !rule.names_siblings) continue;
      is_allowed = true;
      if (host.starts_with('*')) continue;
      if (port) spelling = rule.spelling;
      is_public_only &= rule.is_public_only;
    }
  };
  const auto consult_host = [&](const std::string& host) {
    consult(host, origin.server.port);
    consult(host, std::nullopt);
  };
  const std::string& host = origin.server.host;
  consult_host(host);
  if (!is_allowed) consult_host("*");
  for (size_t dot = host.find('.'); dot != std::string::npos && !is_allowed;
       dot = host.find('.', dot + 1)) {
    consult_host('*' + host.substr(dot));
  }
  if (!is_allowed) return std::nullopt;
  return Leave{std::string(spelling), is_public_only};
}

std::optional<ByteView> AllowedOrigins::key_header_for(ByteView url) const {
  if (key_headers_.empty()) return std::nullopt;
  const Result<net::Origin> origin = net::parse_origin(net::split_url(url).origin);
  if (!origin) return std::nullopt;
  const auto found = key_headers_.find({origin->secure, origin->server.host, origin->server.port});
  return found == key_headers_.end() ? std::nullopt : std::optional<ByteView>(found->second);
}

const AllowedOrigins& KnownOrigins::of(const GuestSpec& spec, bool for_inherited, RealTime now) {
  constexpr Duration kUnusedLife = 1min;
  if (now - tidied_at_ > kUnusedLife) {
    std::erase_if(known_, [&](const auto& each) { return each.second.last_used < tidied_at_; });
    tidied_at_ = now;
  }
  auto found = known_.find(spec.id);
  if (found == known_.end() || !found->second.origins.is_current(spec, for_inherited)) {
    found = known_.insert_or_assign(spec.id, Known{AllowedOrigins(spec)}).first;
    ++times_parsed_;
  }
  found->second.last_used = now;
  return found->second.origins;
}

}  // namespace tercet::front
