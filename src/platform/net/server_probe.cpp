#include "platform/net/server_probe.h"

#include <openssl/ssl.h>

#include "platform/streams/tcp_stream.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/certificate.h"
#include "platform/tls/subject.h"

namespace tercet::net {
namespace {

ServerFacts facts_of(const SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  ServerFacts facts{identity_in(certificate).value_or(NodeIdentity{}).id,
                    fingerprint_of(certificate), expiry_of(certificate)};
  const auto* names = SSL_get0_peer_CA_list(session);
  for (int at = 0; at < sk_X509_NAME_num(names); ++at) {
    facts.authorities.insert(print_name(sk_X509_NAME_value(names, at)));
  }
  return facts;
}

}  // namespace

ServerProbe::ServerProbe(EventLoop& loop, const HostPort& server, const Tls& tls, Duration patience,
                         Done done)
    : done_(std::move(done)),
      deadline_(loop.make_timer([this] { on_error("it does not answer"); })) {
  // Refusing the server ends the stream, and so the probe.
  const auto look = [this](const SSL* session) {
    facts_ = facts_of(session);
    return false;
  };
  stream_ = secure_as_client(loop, dial(loop, server), tls, server.host, {}, look);
  stream_->start(*this);
  deadline_->set(loop.now() + patience);
}

void ServerProbe::on_error(ByteView reason) {
  const Result<ServerFacts> outcome = facts_ ? Result<ServerFacts>(*facts_) : fail("{}", reason);
  deadline_->cancel();
  stream_.reset();
  const Done outlives_probe = done_;
  outlives_probe(outcome);
}

}  // namespace tercet::net
