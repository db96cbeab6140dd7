// The other end of a link under TLS, and what it has proved.
//
// A link outlasts the certificates that it was opened with, and to close it would fail requests. So
// an end that gets a new certificate shows it on the link, and signs with the new key a value that
// only this session's two ends know. It is the idea of RFC 9261, which OpenSSL lacks.
#pragma once

#include <memory>
#include <optional>

#include "common/base/identity.h"
#include "platform/tls/certificate.h"

struct ssl_st;

namespace tercet::net {

class CertifiedPeer {
 public:
  static constexpr size_t kLongestProof = 16 << 10;

  // For a session whose handshake is over. Empty if the other end is no node.
  static std::optional<CertifiedPeer> of(ssl_st* session);

  const NodeIdentity& identity() const { return identity_; }
  // Whether the handshake was made under what `tls` now is.
  bool met_under(const Tls& tls) const { return context_.get() == tls.context(); }

  // What to send, unless the peer has been shown the certificate of `tls`.
  std::optional<Bytes> prove_self(const Tls& tls);
  // Only the last is kept, and it is checked only when needed. So a flood of them costs nothing.
  void take_proof(Bytes proof) { proof_ = std::move(proof); }
  // Whether it has shown a certificate from an authority of `tls`. Expiry closes no link.
  bool is_trusted_by(const Tls& tls) const;

 private:
  NodeIdentity identity_;
  std::shared_ptr<ssl_ctx_st> context_;
  Certificate certificate_;  // From the handshake.
  Bytes proof_;
  std::string shown_;  // The fingerprint of our own.
  // What each end signs. They differ, so that no proof can be sent back.
  Bytes own_challenge_;
  Bytes peers_challenge_;
};

}  // namespace tercet::net
