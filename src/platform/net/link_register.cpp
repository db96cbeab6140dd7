#include "platform/net/link_register.h"

#include <spdlog/spdlog.h>

namespace tercet::net {
namespace {

// A review checks signatures on the loop, and a gateway has a link to every host.
constexpr Duration kReviewPeriod = 5ms;

}  // namespace

LinkRegister::LinkRegister(Loop& loop, std::shared_ptr<const Tls> tls)
    : loop_(loop), tls_(std::move(tls)), timer_(loop.make_timer([this] { review_next(); })) {}

uint64_t LinkRegister::enter(Entry& link) {
  links_[++entered_] = &link;
  return entered_;
}

void LinkRegister::leave(uint64_t number) {
  const auto link = links_.extract(number);
  const CertifiedPeer* peer = link ? link.mapped()->certified_peer() : nullptr;
  if (peer && peer->identity().role == Role::kHost) of_hosts_[peer->identity().id].erase(number);
  unreviewed_.erase(number);
}

void LinkRegister::on_met(uint64_t number, const CertifiedPeer& peer) {
  if (!links_.contains(number)) return;
  if (peer.identity().role == Role::kHost) of_hosts_[peer.identity().id].insert(number);
  if (!peer.met_under(*tls_)) review_soon(number);
}

bool LinkRegister::is_over_its_share(const NodeIdentity& peer) const {
  const auto numbers = of_hosts_.find(peer.id);
  if (peer.role != Role::kHost || numbers == of_hosts_.end()) return false;
  size_t accepted = 0, bytes = 0;
  for (const uint64_t number : numbers->second) {
    const Entry& link = *links_.at(number);
    accepted += link.was_accepted() ? 1 : 0;
    bytes += link.bytes_held();
  }
  return accepted > kMostLinksOfAHost || bytes > kMostBytesOfAHost;
}

void LinkRegister::set_revoked(std::set<std::string> nodes) {
  revoked_ = std::move(nodes);
  for (auto next = links_.begin(); next != links_.end();) {
    const auto [number, link] = *next;
    const CertifiedPeer* peer = link->certified_peer();
    if (peer && is_revoked(peer->identity().id)) {
      spdlog::warn("closed a link to {}, which is revoked", peer->identity().id);
      link->cut();
    } else {
      link->release();
    }
    next = links_.upper_bound(number);
  }
}

void LinkRegister::review_all() {
  for (const auto& [number, link] : links_) review_soon(number);
}

void LinkRegister::review_soon(uint64_t number) {
  if (unreviewed_.empty()) timer_->set(loop_.now());
  unreviewed_.insert(number);
}

void LinkRegister::review_next() {
  if (unreviewed_.empty()) return;
  Entry& link = *links_.at(unreviewed_.extract(unreviewed_.begin()).value());
  timer_->set(loop_.now() + kReviewPeriod);
  CertifiedPeer* peer = link.certified_peer();
  if (!peer) return;
  if (!peer->is_trusted_by(*tls_)) {
    spdlog::warn("closed a link to {}, whose authority is no longer trusted", peer->identity().id);
    return link.cut();
  }
  if (std::optional<Bytes> proof = peer->prove_self(*tls_)) link.send_proof(std::move(*proof));
}

}  // namespace tercet::net
