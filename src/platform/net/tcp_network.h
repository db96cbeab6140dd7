// The real Network: links are TCP connections, under mutual TLS if the node has credentials.
#pragma once

#include <memory>
#include <string>

#include "common/runtime/network.h"
#include "platform/faults/faults.h"
#include "platform/loop/event_loop.h"
#include "platform/tls/tls.h"

namespace tercet::net {

class LinkRegister;

class TcpNetwork final : public Network {
 public:
  struct Options {
    std::string name;          // This node's id, by which a peer's Faults can single it out.
    std::shared_ptr<Tls> tls;  // From Tls::for_peers(), or null for plain TCP.
    Faults* faults = nullptr;
    std::shared_ptr<LinkRegister> links;  // Optional, and only with `tls`.
    bool leads_to_etcd = false;  // The links that it dials suffer the faults of etcd's traffic.
  };

  TcpNetwork(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address, OnAccept on_accept) override;
  std::unique_ptr<Link> connect(const Address& address, PeerCheck expected) override;

 private:
  EventLoop& loop_;
  Options options_;
};

}  // namespace tercet::net
