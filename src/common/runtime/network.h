// Links between nodes: whole messages, in order, each at most once, until the link closes.
#pragma once

#include <functional>
#include <memory>

#include "common/base/bytes.h"
#include "common/base/identity.h"
#include "common/base/ids.h"
#include "common/base/result.h"

namespace tercet {

// Destroying a link closes it, and no callback follows. That is allowed inside its own callbacks.
// A link has no timeout: a silent peer looks like a slow one.
class Link {
 public:
  static constexpr size_t kMaxMessage = 64 << 20;

  struct Handler {
    std::function<void(SharedBytes message)> on_message;
    // The peer closed, refused or reset the link, or failed to prove who it is.
    std::function<void()> on_close;
  };

  virtual ~Link() = default;

  // Must be called before control returns to the loop. May be called again, to hand the link on.
  virtual void start(Handler handler) = 0;
  // Never blocks and never refuses, even while connecting: the sender watches backlog().
  virtual void send(Bytes message) = 0;
  // Bytes given to send() that the kernel has not yet taken.
  virtual size_t backlog() const = 0;
  // The peer's kernel acknowledges what is sent in good time. If the peer is silent then, it is
  // busy or frozen, and a new link would only cost it a handshake.
  virtual bool is_acknowledged() const { return false; }

  // Who the other end has proved to be. Null in a cluster without TLS, where nobody proves
  // anything, and on a link that was dialled until it is connected.
  virtual const NodeIdentity* peer() const = 0;
  bool peer_may_be(const PeerCheck& check) const { return !peer() || check(*peer()); }
};

// Destroying a listener stops it.
class Listener {
 public:
  virtual ~Listener() = default;
  // With the real port, if port 0 was asked for.
  virtual Address address() const = 0;
};

class Network {
 public:
  using OnAccept = std::function<void(std::unique_ptr<Link>)>;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, OnAccept on_accept) = 0;
  // If another node than the `expected` answers, the link closes and has sent it nothing.
  virtual std::unique_ptr<Link> connect(const Address& address, PeerCheck expected) = 0;
};

}  // namespace tercet
