#include "node/core/credential_watch.h"

#include <algorithm>

#include "common/runtime/offload.h"
#include "platform/tls/certificate.h"

namespace tercet::node {
namespace {

constexpr Duration kPeriod = 1s;

template <class T>
Result<> assign(T& field, Result<T> value) {
  return std::move(value).map([&](T given) { field = std::move(given); });
}

Result<> read_tls(const net::TlsFiles& files, LoadedCredentials& into) {
  TERCET_TRY(assign(into.for_links, net::Tls::for_peers(files)));
  TERCET_TRY(assign(into.for_client, net::Tls::for_client(files)));
  TERCET_TRY(assign(into.for_admin_port,
                    net::Tls::for_server({.certificate = files.certificate, .key = files.key})));
  const auto own = net::read_certificates(files.certificate);
  TERCET_TRY(own);
  if (!net::is_signed_for(*into.for_links, own->front().get())) {
    return fail("{} is not signed by an authority in {}", files.certificate.string(),
                files.authority.string());
  }
  into.certificate_expiry = net::expiry_of(own->front().get());
  const auto authorities = net::read_certificates(files.authority);
  TERCET_TRY(authorities);
  into.authority_expiry = WallTime::max();
  for (const net::Certificate& authority : *authorities) {
    into.authority_expiry = std::min(into.authority_expiry, net::expiry_of(authority.get()));
  }
  return {};
}

}  // namespace

void measure_expiry(Metrics& metrics, const std::string& holder, WallTime expiry) {
  metrics.gauge("tercet_certificate_expiry_seconds", "When a certificate expires, in Unix time.",
                to_seconds(expiry.time_since_epoch()), {{"holder", holder}});
}

// The digest comes first. If a file changes meanwhile, the next look finds that it differs.
Result<LoadedCredentials> LoadedCredentials::read(const Credentials& files) {
  LoadedCredentials loaded{.digest = files.digest()};
  TERCET_TRY(assign(loaded.identity, files.identity()));
  TERCET_TRY(read_tls(files.tls_files(), loaded));
  TERCET_TRY(assign(loaded.hashes, files.token_hashes()));
  if (loaded.identity.role == Role::kController) {
    TERCET_TRY(assign(loaded.key_to_nodes, files.key_to_nodes()));
  }
  return loaded;
}

CredentialWatch::CredentialWatch(Loop& loop, Credentials files, LoadedCredentials first,
                                 OnChange on_change)
    : loop_(loop),
      files_(std::move(files)),
      on_change_(std::move(on_change)),
      in_force_(std::move(first)),
      timer_(loop.make_timer([this] { look(); })) {
  timer_->set(loop_.now() + kPeriod);
}

void CredentialWatch::measure(Metrics& metrics) const {
  measure_expiry(metrics, "node", in_force_.certificate_expiry);
  measure_expiry(metrics, "authority", in_force_.authority_expiry);
  metrics.gauge("tercet_credentials_fault",
                "Whether the node's files cannot be used as they are now.", !fault_.empty());
}

void CredentialWatch::look() {
  using Found = std::optional<Result<LoadedCredentials>>;
  offload(
      loop_, Lane::kBulk,
      [files = files_, known = in_force_.digest] {
        return files.digest() == known ? Found() : Found(LoadedCredentials::read(files));
      },
      lifetime_.guard([this](Found found) {
        timer_->set(loop_.now() + kPeriod);
        found ? take(std::move(*found)) : fault_.clear();
      }));
}

void CredentialWatch::take(Result<LoadedCredentials> read) {
  if (read && read->identity != in_force_.identity) {
    read = fail("{} now describes another node: restart this one if that is meant",
                files_.tls_files().certificate.string());
  }
  if (!read) {
    if (std::exchange(fault_, read.error().message) != read.error().message)
      on_change_(tl::unexpected(read.error()));
    return;
  }
  for (const auto tls : {&LoadedCredentials::for_links, &LoadedCredentials::for_client,
                         &LoadedCredentials::for_admin_port}) {
    (in_force_.*tls)->replace(*((*read).*tls));
    (*read).*tls = in_force_.*tls;
  }
  in_force_ = std::move(*read);
  fault_.clear();
  on_change_({});
}

}  // namespace tercet::node
