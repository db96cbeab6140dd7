#pragma once

#include <functional>
#include <memory>

#include "base/ids.h"
#include "base/result.h"
#include "net/descriptor.h"
#include "net/event_loop.h"
#include "net/poller.h"
#include "net/stream.h"
#include "net/tls.h"
#include "runtime/lifetime.h"

namespace tercet::net {

// A listening socket. Destroying it is allowed inside its callback.
class Acceptor final : private Poller::Watcher {
 public:
  using OnAccept = std::function<void(std::unique_ptr<Stream>)>;

  // With `tls`, a stream carries no bytes until its handshake has succeeded.
  static Result<std::unique_ptr<Acceptor>> open(EventLoop& loop, const Address& address,
                                                std::shared_ptr<Tls> tls, OnAccept on_accept);

  Acceptor(EventLoop& loop, Descriptor socket, Address address, std::shared_ptr<Tls> tls,
           OnAccept on_accept);

  // With the real port.
  const Address& address() const { return address_; }

 private:
  void on_ready(bool readable, bool writable) override;

  EventLoop& loop_;
  Descriptor socket_;
  Address address_;
  std::shared_ptr<Tls> tls_;
  OnAccept on_accept_;
  std::unique_ptr<Poller::Watch> watch_;
  std::unique_ptr<Timer> resume_;
  Lifetime lifetime_;
};

}  // namespace tercet::net
