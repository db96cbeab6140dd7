// A node's open links, so that it can close those whose peer it no longer trusts.
//
// A host is trusted only with its own guests, so it is also held to a share of the node's links and
// memory. Otherwise it could open thousands of links, and leave 64 MiB unfinished on each.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "common/runtime/loop.h"
#include "platform/tls/certified_peer.h"

namespace tercet::net {

class LinkRegister {
 public:
  // For each host: the links that it has dialled, and what all its links may hold.
  static constexpr size_t kMostLinksOfAHost = 256;
  static constexpr size_t kMostBytesOfAHost = 256 << 20;

  class Entry {
   public:
    // Null until the handshake is over.
    virtual CertifiedPeer* certified_peer() = 0;
    virtual void send_proof(Bytes proof) = 0;
    // Lets an accepted link be heard. It calls nobody back before it returns.
    virtual void release() = 0;
    // Closes it, and tells its owner, who may destroy any link.
    virtual void cut() = 0;
    virtual bool was_accepted() const = 0;
    // The memory that its peer makes it take.
    virtual size_t bytes_held() const = 0;

   protected:
    ~Entry() = default;
  };

  LinkRegister(Loop& loop, std::shared_ptr<const Tls> tls);

  // Returns the number by which the calls below know it.
  uint64_t enter(Entry& link);
  void leave(uint64_t number);
  // Its handshake is over, and may have begun before the certificates changed.
  void on_met(uint64_t number, const CertifiedPeer& peer);
  // If so, the link that has just come, or grown, is to be closed.
  bool is_over_its_share(const NodeIdentity& peer) const;

  // Until it does, an accepted link is not heard: else a revoked node could use every restart.
  bool knows_revoked() const { return revoked_.has_value(); }
  bool is_revoked(const std::string& node) const { return revoked_ && revoked_->contains(node); }
  // Closes their links before it returns.
  void set_revoked(std::set<std::string> nodes);

  // The Tls has been replaced. Each peer is checked again, and is shown a new certificate.
  void review_all();
  bool is_reviewing() const { return !unreviewed_.empty(); }

 private:
  void review_soon(uint64_t number);
  void review_next();

  Loop& loop_;
  const std::shared_ptr<const Tls> tls_;
  const std::unique_ptr<Timer> timer_;
  std::map<uint64_t, Entry*> links_;
  std::map<std::string, std::set<uint64_t>> of_hosts_;
  uint64_t entered_ = 0;
  std::set<uint64_t> unreviewed_;
  std::optional<std::set<std::string>> revoked_;
};

}  // namespace tercet::net
