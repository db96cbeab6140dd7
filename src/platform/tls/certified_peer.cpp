// A proof is a certificate in DER, and then the signature.
#include "platform/tls/certified_peer.h"

#include <openssl/ssl.h>

#include "common/base/check.h"
#include "platform/tls/subject.h"

namespace tercet::net {
namespace {

using Digest = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

const uint8_t* start_of(ByteView bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

// The label leads, so that nothing else that the key signs can be taken for this.
Bytes challenge_of(SSL* session, bool server) {
  const Bytes label = server ? "EXPORTER-tercet server's new certificate"
                             : "EXPORTER-tercet client's new certificate";
  Bytes secret(32, '\0');
  TERCET_CHECK(SSL_export_keying_material(session, reinterpret_cast<uint8_t*>(secret.data()),
                                          secret.size(), label.data(), label.size(), nullptr, 0,
                                          0) == 1);
  return label + secret;
}

Bytes encoded(const X509* certificate) {
  Bytes bytes(i2d_X509(certificate, nullptr), '\0');
  auto* end = reinterpret_cast<uint8_t*>(bytes.data());
  i2d_X509(certificate, &end);
  return bytes;
}

// Empty if the key cannot sign so, which leaves the proof worthless.
Bytes sign(EVP_PKEY* key, ByteView text) {
  const Digest digest(EVP_MD_CTX_new());
  Bytes signature(EVP_PKEY_get_size(key), '\0');
  size_t size = signature.size();
  const bool done = digest &&
                    EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key) == 1 &&
                    EVP_DigestSign(digest.get(), reinterpret_cast<uint8_t*>(signature.data()),
                                   &size, start_of(text), text.size()) == 1;
  ERR_clear_error();
  return signature.substr(0, done ? size : 0);
}

bool has_signed(const X509* signer, ByteView text, ByteView signature) {
  const Digest digest(EVP_MD_CTX_new());
  const bool valid = digest &&
                     EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr,
                                          X509_get0_pubkey(signer)) == 1 &&
                     EVP_DigestVerify(digest.get(), start_of(signature), signature.size(),
                                      start_of(text), text.size()) == 1;
  ERR_clear_error();
  return valid;
}

}  // namespace

std::optional<CertifiedPeer> CertifiedPeer::of(SSL* session) {
  CertifiedPeer peer;
  peer.certificate_.reset(SSL_get1_peer_certificate(session));
  std::optional<NodeIdentity> identity = identity_in(peer.certificate_.get());
  if (!identity) return std::nullopt;
  peer.identity_ = std::move(*identity);
  SSL_CTX_up_ref(SSL_get_SSL_CTX(session));
  peer.context_.reset(SSL_get_SSL_CTX(session), SSL_CTX_free);
  if (const X509* own = SSL_get_certificate(session)) peer.shown_ = fingerprint_of(own);
  const bool serves = SSL_is_server(session) != 0;
  peer.own_challenge_ = challenge_of(session, serves);
  peer.peers_challenge_ = challenge_of(session, !serves);
  return peer;
}

std::optional<Bytes> CertifiedPeer::prove_self(const Tls& tls) {
  const X509* own = SSL_CTX_get0_certificate(tls.context());
  if (const std::string now = fingerprint_of(own); std::exchange(shown_, now) == now)
    return std::nullopt;
  return encoded(own) + sign(SSL_CTX_get0_privatekey(tls.context()), own_challenge_);
}

bool CertifiedPeer::is_trusted_by(const Tls& tls) const {
  if (is_signed_for(tls, certificate_.get())) return true;
  const uint8_t* end = start_of(proof_);
  const Certificate newer(d2i_X509(nullptr, &end, std::ssize(proof_)));
  ERR_clear_error();
  return newer && is_signed_for(tls, newer.get()) && identity_in(newer.get()) == identity_ &&
         has_signed(newer.get(), peers_challenge_, ByteView(proof_).substr(end - start_of(proof_)));
}

}  // namespace tercet::net
