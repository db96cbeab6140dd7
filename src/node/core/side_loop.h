// A second loop, on a thread of its own, for links that must never wait for a node's other work.
// They have the node's credentials, and refuse the nodes that it refuses.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <thread>

#include "platform/loop/event_loop.h"
#include "platform/net/link_register.h"
#include "platform/net/tcp_network.h"

namespace tercet::node {

class SideLoop {
 public:
  // `tls` is copied, and may be null.
  SideLoop(const std::string& node, const net::Tls* tls);
  ~SideLoop() { stop(); }

  // Between start() and stop(), only the loop's own callbacks may use these.
  Loop& loop() { return loop_; }
  Network& network() { return network_; }

  void start();
  // Call it before destroying whatever uses the loop.
  void stop();

  void set_tls(const net::Tls& tls);
  void set_revoked(const std::set<std::string>& nodes);

 private:
  net::EventLoop loop_;
  const std::shared_ptr<net::Tls> tls_;
  const std::shared_ptr<net::LinkRegister> links_;
  net::TcpNetwork network_;
  std::thread thread_;
};

}  // namespace tercet::node
