#include "node/core/router.h"

#include <algorithm>

#include "cluster/api/tokens.h"
#include "common/base/clock.h"
#include "platform/http/headers.h"

#include "common/runtime/offload.h"

namespace tercet::node {
namespace {

// Parsing takes about 0.1 ms a KiB, and a tenant may ask 50 times a second.
constexpr size_t kLongestTenantJson = 8 << 10;
constexpr size_t kLongestOperatorJson = 256 << 10;
constexpr size_t kLongestDetail = 4 << 10;
// With its head. Anything larger is read only if it is an upload, or is the operator's.
constexpr size_t kLongestRequest = 128 << 10;
// For each tenant. To read that much takes the loop about a tenth of its time.
constexpr uint32_t kUploadMibPerSecond = 64;
constexpr Duration kLongestWaitToUpload = 10s;

constexpr http::Server::Rejection kUnknownToken{
    401, "the token is missing, wrong or revoked: use the one in this cluster's cluster.json",
    "WWW-Authenticate: Bearer\r\n"};

ByteView path_of(const Request& request) {
  return request.target.substr(0, request.target.find('?'));
}

// What * stood for, if `path` fits.
std::optional<ByteView> match(ByteView pattern, ByteView path) {
  const size_t star = pattern.find('*');
  if (star == ByteView::npos) return pattern == path ? std::optional<ByteView>("") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, star))) return std::nullopt;
  const ByteView name = path.substr(star, path.find('/', star) - star);
  if (name.empty() || path.substr(star + name.size()) != pattern.substr(star + 1)) {
    return std::nullopt;
  }
  return name;
}

Actor actor_of(const std::optional<std::string>& tenant, ByteView headers) {
  const std::optional<ByteView> token = http::bearer_token(headers);
  return {tenant.value_or(""), token ? name_token(*token) : "", wall_now()};
}

}  // namespace

void Exchange::reply_bytes(ByteView content_type, ByteView bytes, ByteView headers) const {
  Bytes all = "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n";
  http::append_header(all, "Content-Type", content_type);
  responder.send({200, all.append(headers), bytes});
}

void Exchange::reply_printed(Loop& loop, const char* content_type,
                             std::function<Bytes()> print) const {
  offload(loop, Lane::kBulk, std::move(print),
          [*this, content_type](const Bytes& printed) { reply_bytes(content_type, printed); });
}

void Exchange::refuse(uint16_t status, ByteView detail) const {
  responder.send_problem(status, detail.substr(0, kLongestDetail));
}

void Exchange::refuse_for_now(ByteView detail) const {
  responder.send_problem(503, detail.substr(0, kLongestDetail), "Retry-After: 1\r\n");
}

bool Exchange::has_short_body() const {
  const size_t longest = tenant ? kLongestTenantJson : kLongestOperatorJson;
  if (body.size() <= longest) return true;
  refuse(413, fmt::format("the body is too long: it may be {} KiB", longest >> 10));
  return false;
}

void Router::add(const api::AdminRoute& route, Handler handler) {
  routes_.push_back({route, std::move(handler)});
}

std::vector<std::string> Router::describe() const {
  std::vector<std::string> lines;
  for (const Route& route : routes_)
    lines.push_back(fmt::format("{} {}", route.method, route.pattern));
  return lines;
}

// Only hashes are compared, so the time that it takes tells nothing of a token.
std::optional<Router::Caller> Router::identify(ByteView headers, ByteView& path) const {
  const bool is_open = hashes_.operators.empty();
  if (path.starts_with(api::kViewPrefix)) {
    path.remove_prefix(api::kViewPrefix.size());
    const ByteView token = path.substr(0, path.find('/'));
    path.remove_prefix(token.size());
    if (!is_open && !hashes_.viewers.contains(hash_token(token))) return std::nullopt;
    return Caller{.is_viewer = true};
  }
  const std::optional<ByteView> token = http::bearer_token(headers);
  if (!token) return is_open ? std::optional(Caller{}) : std::nullopt;
  const std::string hash = hash_token(*token);
  if (hashes_.operators.contains(hash)) return Caller{};
  if (hashes_.viewers.contains(hash)) return Caller{.is_viewer = true};
  const auto tenant = find_tenant_ ? find_tenant_(hash) : std::nullopt;
  return tenant ? std::optional(Caller{.tenant = tenant}) : std::nullopt;
}

bool Router::Caller::belongs_to(Audience audience) const {
  if (audience == Audience::kTenantsAndViewersToo) return true;
  if (is_viewer) return audience == Audience::kViewersToo;
  return !tenant || audience == Audience::kTenantsToo;
}

std::optional<http::Server::Rejection> Router::screen(const Request& head, size_t size) const {
  if (size <= kLongestRequest) return std::nullopt;
  ByteView path = path_of(head);
  const std::optional<Caller> caller = identify(head.headers, path);
  if (!caller) return kUnknownToken;
  const auto takes_it = [&](const Route& route) {
    return route.body_size == api::BodySize::kUpload && route.method == head.method &&
           match(route.pattern, path) && caller->belongs_to(route.audience);
  };
  if (caller->belongs_to(Audience::kOperator) || std::ranges::any_of(routes_, takes_it)) {
    return std::nullopt;
  }
  return http::Server::Rejection{413, "the body is too long"};
}

std::optional<RealTime> Router::pace(const Request& head, size_t bytes, RealTime now) {
  ByteView path = path_of(head);
  const std::optional<Caller> caller = identify(head.headers, path);
  if (!caller || !caller->tenant) return now;
  ByteAllowance<RealTime>& allowance = uploads_[*caller->tenant];
  if (allowance.turn_of(bytes, kUploadMibPerSecond, now) > now + kLongestWaitToUpload) {
    return std::nullopt;
  }
  return allowance.take(bytes, kUploadMibPerSecond, now);
}

void Router::handle(const Request& request, const http::Responder& responder) const {
  const ByteView whole_path = path_of(request);
  ByteView path = whole_path;
  const std::optional<Caller> caller = identify(request.headers, path);
  if (!caller) {
    return responder.send_problem(kUnknownToken.status, kUnknownToken.reason,
                                  kUnknownToken.headers);
  }

  std::string allowed;
  for (const Route& route : routes_) {
    const std::optional<ByteView> name = match(route.pattern, path);
    if (!name) continue;
    if (route.method != request.method) {
      allowed.append(allowed.empty() ? "" : ", ").append(route.method);
    } else if (!caller->belongs_to(route.audience)) {
      return responder.send_problem(403, "only the cluster's operator may do that");
    } else {
      return route.handler({std::string(whole_path), std::string(*name), caller->tenant,
                            SharedBytes(Bytes(request.body)), responder,
                            actor_of(caller->tenant, request.headers),
                            std::string(request.target.substr(whole_path.size()))});
    }
  }
  if (allowed.empty()) return responder.send_problem(404, "there is no such route");
  responder.send_problem(405, "use " + allowed, "Allow: " + allowed + "\r\n");
}

}  // namespace tercet::node
