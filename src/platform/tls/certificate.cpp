#include "platform/tls/certificate.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>

namespace tercet::net {

Result<std::vector<Certificate>> read_certificates(const std::filesystem::path& file) {
  const Owned<BIO, BIO_free_all> text(BIO_new_file(file.c_str(), "r"));
  std::vector<Certificate> certificates;
  while (X509* next = text ? PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr) : nullptr) {
    certificates.emplace_back(next);
  }
  const std::string reason = take_openssl_error();
  if (certificates.empty()) return fail("cannot read {}: {}", file.string(), reason);
  return certificates;
}

WallTime expiry_of(const X509* certificate) {
  std::tm parts{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &parts);
  // Some never expire, and say so with the year 9999.
  return WallTime(std::min<std::chrono::seconds>(::timegm(&parts) * 1s, 24h * 365 * 250));
}

bool is_valid_now(const X509* certificate) {
  return X509_cmp_timeframe(nullptr, X509_get0_notBefore(certificate),
                            X509_get0_notAfter(certificate)) == 0;
}

std::string fingerprint_of(const X509* certificate) {
  Bytes digest(EVP_MAX_MD_SIZE, '\0');
  unsigned size = 0;
  X509_digest(certificate, EVP_sha256(), reinterpret_cast<uint8_t*>(digest.data()), &size);
  return to_hex(digest.substr(0, size));
}

std::string print_name(const X509_NAME* name) {
  char text[256] = {};
  X509_NAME_oneline(name, text, sizeof text);
  return text;
}

bool is_signed_for(const Tls& tls, X509* certificate) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  bool is_signed = check && X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(tls.context()),
                                                certificate, nullptr) == 1;
  if (is_signed) {
    X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
    is_signed = X509_verify_cert(check.get()) == 1;
  }
  ERR_clear_error();
  return is_signed;
}

}  // namespace tercet::net
