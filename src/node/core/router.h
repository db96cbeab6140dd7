// The routes of an admin port, and who may use each. A caller is identified before its path is
// looked at, so no route can be left open by mistake, and a stranger learns of none.
//
// The port is served on the node's loop, where a controller also notices failures. So whatever a
// caller can make it read, parse or print has a small bound. Only uploads are large: they are read
// at a limited pace, and their handlers must parse them on another thread.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/api/route.h"
#include "common/base/byte_allowance.h"
#include "common/base/json_members.h"
#include "common/model/action.h"
#include "node/core/credentials.h"
#include "platform/http/server.h"

namespace tercet::node {

// One request. It owns its parts, so a handler may keep it and answer later.
struct Exchange {
  std::string path;
  std::string name;                   // What the pattern's * stood for.
  std::optional<std::string> tenant;  // Empty for the operator and for viewers.
  SharedBytes body;
  http::Responder responder;
  Actor by;           // For the history.
  std::string query;  // With its question mark, or empty.

  void reply_done() const { responder.send({.status = 204}); }
  void reply_bytes(ByteView content_type, ByteView bytes, ByteView headers = {}) const;
  // For a body that grows with the cluster: `print` runs on another thread.
  void reply_printed(Loop& loop, const char* content_type, std::function<Bytes()> print) const;
  template <class T>
  void reply(const T& value) const {
    reply_bytes("application/json", json::print(value));
  }
  // A long `detail` is cut short, since it may repeat what the caller sent.
  void refuse(uint16_t status, ByteView detail) const;
  // Says that nothing was done, and that asking again may succeed.
  void refuse_for_now(ByteView detail) const;

  // Refuses the request if its body is not a T, or is too long to be parsed on the loop.
  template <class T>
  std::optional<T> parse_body() const {
    if (!has_short_body()) return std::nullopt;
    Result<T> value = json::parse_strictly<T>(body.view());
    if (value) return std::move(*value);
    refuse(400, value.error().message);
    return std::nullopt;
  }
  // If not, this has answered.
  bool has_short_body() const;
};

using api::Audience;

class Router {
 public:
  using Handler = std::function<void(const Exchange&)>;
  using FindTenant = std::function<std::optional<std::string>(const std::string& token_hash)>;

  explicit Router(TokenHashes hashes) : hashes_(std::move(hashes)) {}

  void add(const api::AdminRoute& route, Handler handler);
  void add(const char* method, const char* pattern, Handler handler,
           Audience audience = Audience::kOperator) {
    add({method, pattern, audience}, std::move(handler));
  }
  void set_hashes(TokenHashes hashes) { hashes_ = std::move(hashes); }
  void admit_tenants(FindTenant find_tenant) { find_tenant_ = std::move(find_tenant); }

  // Each as "METHOD PATTERN".
  std::vector<std::string> describe() const;

  void handle(const Request& request, const http::Responder& responder) const;
  // See http::Server::Screen and Pace.
  std::optional<http::Server::Rejection> screen(const Request& head, size_t size) const;
  std::optional<RealTime> pace(const Request& head, size_t bytes, RealTime now);

 private:
  struct Route : api::AdminRoute {
    Handler handler;
  };

  struct Caller {
    bool is_viewer = false;
    std::optional<std::string> tenant;

    bool belongs_to(Audience audience) const;
  };

  // Takes a viewer's token off the front of `path`, if it is there.
  std::optional<Caller> identify(ByteView headers, ByteView& path) const;

  TokenHashes hashes_;
  FindTenant find_tenant_;
  std::vector<Route> routes_;
  std::map<std::string, ByteAllowance<RealTime>> uploads_;  // By tenant.
};

}  // namespace tercet::node
