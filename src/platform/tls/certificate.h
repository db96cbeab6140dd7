// What can be asked of a certificate.
#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/base/time.h"
#include "platform/tls/openssl.h"
#include "platform/tls/tls.h"

namespace tercet::net {

using Certificate = Owned<X509, X509_free>;

// All that a PEM file holds, which is at least one.
Result<std::vector<Certificate>> read_certificates(const std::filesystem::path& file);

WallTime expiry_of(const X509* certificate);
// By this machine's calendar.
bool is_valid_now(const X509* certificate);
// Its SHA-256, in hex.
std::string fingerprint_of(const X509* certificate);
std::string print_name(const X509_NAME* name);
// Whether one of the authorities of `tls` has signed it, however long ago.
bool is_signed_for(const Tls& tls, X509* certificate);

}  // namespace tercet::net
