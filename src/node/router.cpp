#include "node/router.h"

#include "http/headers.h"
#include "node/credentials.h"

namespace tercet::node {
namespace {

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

}  // namespace

void Exchange::reply_bytes(ByteView content_type, ByteView bytes) const {
  Bytes headers = "Cache-Control: no-store\r\n";
  http::append_header(headers, "Content-Type", content_type);
  responder.send({200, headers, bytes});
}

void Exchange::refuse_for_now(ByteView detail) const {
  responder.send_problem(503, detail, "Retry-After: 1\r\n");
}

Router::Router(const std::string& operator_token)
    : operator_hash_(operator_token.empty() ? "" : hash_token(operator_token)) {}

void Router::add(std::string method, std::string pattern, Handler handler, Audience audience) {
  routes_.push_back({std::move(method), std::move(pattern), std::move(handler), audience});
}

// Only hashes are compared, so the time that it takes tells nothing of a token.
bool Router::identify(ByteView headers, std::optional<std::string>& tenant) const {
  const std::optional<ByteView> token = http::bearer_token(headers);
  if (!token) return operator_hash_.empty();
  const std::string hash = hash_token(*token);
  if (hash == operator_hash_) return true;
  if (find_tenant_) tenant = find_tenant_(hash);
  return tenant.has_value();
}

void Router::handle(const Request& request, const http::Responder& responder) const {
  std::optional<std::string> tenant;
  if (!identify(request.headers, tenant)) {
    return responder.send_problem(
        401, "the token is missing, wrong or revoked: use the one in this cluster's cluster.json",
        "WWW-Authenticate: Bearer\r\n");
  }

  const ByteView path = request.target.substr(0, request.target.find('?'));
  std::string allowed;
  for (const Route& route : routes_) {
    const std::optional<ByteView> name = match(route.pattern, path);
    if (!name) continue;
    if (route.method != request.method) {
      allowed += (allowed.empty() ? "" : ", ") + route.method;
    } else if (tenant && route.audience == Audience::kOperator) {
      return responder.send_problem(403, "only the cluster's operator may do that");
    } else {
      return route.handler({std::string(path), std::string(*name), std::move(tenant),
                            SharedBytes(Bytes(request.body)), responder});
    }
  }
  if (allowed.empty()) return responder.send_problem(404, "there is no such route");
  responder.send_problem(405, "use " + allowed, "Allow: " + allowed + "\r\n");
}

}  // namespace tercet::node
