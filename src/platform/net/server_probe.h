// What a TLS server shows in a handshake. That is the only way to learn which files etcd has read.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "platform/loop/event_loop.h"
#include "platform/os/address.h"
#include "platform/streams/stream.h"
#include "platform/tls/tls.h"

namespace tercet::net {

struct ServerFacts {
  std::string node;  // Empty if its certificate names none.
  std::string fingerprint;
  WallTime expiry;
  std::set<std::string> authorities;  // The names of those whose clients it takes.
};

// Destroying a probe ends it, also from inside `done`.
class ServerProbe final : private Stream::Reader {
 public:
  using Done = std::function<void(const Result<ServerFacts>&)>;

  ServerProbe(EventLoop& loop, const HostPort& server, const Tls& tls, Duration patience,
              Done done);

 private:
  void on_bytes(ByteView) override {}
  void on_error(ByteView reason) override;

  const Done done_;
  const std::unique_ptr<Timer> deadline_;
  std::optional<ServerFacts> facts_;
  std::unique_ptr<Stream> stream_;
};

}  // namespace tercet::net
