// The certificates and the key that a tenant gives for a partner, from its files to a TLS context.
#pragma once

#include <optional>
#include <vector>

#include "common/base/fields.h"
#include "common/base/time.h"
#include "platform/tls/tls.h"

namespace tercet::net {

// No error quotes a file, which may hold a key.
struct TlsBundle {
  std::vector<Bytes> certificates;  // In DER.
  Bytes key;                        // In DER, or empty.

  // Adds every certificate and key. Text around them, line ends and indentation do not matter.
  // Without a password, an encrypted key is refused before any work is done on it.
  Result<> add_pem(ByteView text, const std::optional<Bytes>& password = {});
  // Also takes PEM in UTF-16, DER, PKCS #7 and PKCS #12. A hostile file can make it run for long.
  Result<> add_file(ByteView file, const std::optional<Bytes>& password);
  Bytes pem() const;

  // The key's own certificate, and then its issuers in order. Others are left out.
  Result<TlsBundle> as_client_certificate() const;
  // Requires a certificate. That of the first if there is a key, and otherwise the latest.
  WallTime expiry() const;

  TERCET_FIELDS(certificates, key)
};

// Shows `client` unless that is empty. Trusts only `authorities`, or if that is empty, whom `usual`
// does. An authority need not be a root.
Result<std::shared_ptr<Tls>> tls_for_partner(const TlsBundle& client, const TlsBundle& authorities,
                                             const Tls* usual);

}  // namespace tercet::net
