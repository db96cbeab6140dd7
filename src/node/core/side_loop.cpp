#include "node/core/side_loop.h"

namespace tercet::node {

SideLoop::SideLoop(const std::string& node, const net::Tls* tls)
    : tls_(tls ? std::make_shared<net::Tls>(*tls) : nullptr),
      links_(tls ? std::make_shared<net::LinkRegister>(loop_, tls_) : nullptr),
      network_(loop_, {.name = node, .tls = tls_, .links = links_}) {}

void SideLoop::start() {
  thread_ = std::thread([this] { loop_.run(); });
}

void SideLoop::stop() {
  if (!thread_.joinable()) return;
  loop_.post([this] { loop_.stop(); });
  thread_.join();
  loop_.abandon_work();
}

void SideLoop::set_tls(const net::Tls& tls) {
  loop_.post([this, tls] {
    tls_->replace(tls);
    links_->review_all();
  });
}

void SideLoop::set_revoked(const std::set<std::string>& nodes) {
  loop_.post([this, nodes] { links_->set_revoked(nodes); });
}

}  // namespace tercet::node
