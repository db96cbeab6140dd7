#pragma once

#include <deque>

#include "platform/net/tcp_network.h"
#include "support/loop_test.h"

namespace tercet::net {

inline bool anybody(const NodeIdentity&) { return true; }

struct LinkEnd {
  explicit LinkEnd(std::unique_ptr<Link> given) : link(std::move(given)) {
    link->start({[this](SharedBytes message) { heard.emplace_back(message.view()); },
                 [this] { closed = true; }});
  }

  std::unique_ptr<Link> link;
  std::vector<Bytes> heard;
  bool closed = false;
};

class LinkTest : public test::LoopTest {
 protected:
  void listen(TcpNetwork::Options options = {}) {
    listener = *TcpNetwork(loop, options).listen(kAnyPort, [this](std::unique_ptr<Link> link) {
      accepted.emplace_back(std::move(link));
    });
  }
  std::unique_ptr<Link> connect(TcpNetwork::Options options = {}, PeerCheck expected = anybody) {
    return TcpNetwork(loop, options).connect(listener->address(), std::move(expected));
  }
  [[nodiscard]] bool await_accepted(size_t count = 1) {
    return eventually([&] { return accepted.size() == count; });
  }
  [[nodiscard]] bool await_heard(const LinkEnd& end, size_t count) {
    return eventually([&] { return end.heard.size() == count; });
  }

  static constexpr const char* kAnyPort = test::kAnyPort;

  Faults faults{loop};
  std::unique_ptr<Listener> listener;
  std::deque<LinkEnd> accepted;
};

}  // namespace tercet::net
