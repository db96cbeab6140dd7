#include "platform/partners/tls_bundle.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

namespace tercet::net {
namespace {

using testing::HasSubstr;

Bytes der(char tag, const Bytes& content) {
  const size_t size = content.size();
  if (size < 128) return Bytes{tag, static_cast<char>(size)} + content;
  return Bytes{tag, '\x82', static_cast<char>(size >> 8), static_cast<char>(size)} + content;
}

// To read it, OpenSSL raises 2 to its secret.
Bytes dsa_key(size_t modulus_bytes, size_t secret_bytes) {
  const auto number = [](size_t bytes) { return der(2, Bytes(bytes, '\x7d')); };
  const Bytes algorithm = der(6, from_hex("2a8648ce380401")) +
                          der(0x30, number(modulus_bytes) + number(32) + der(2, "\2"));
  const Bytes key =
      der(0x30, der(2, Bytes(1, '\0')) + der(0x30, algorithm) + der(4, number(secret_bytes)));
  return fmt::format("-----BEGIN PRIVATE KEY-----\n{}\n-----END PRIVATE KEY-----\n",
                     absl::Base64Escape(key));
}

std::string refusal_of(const Bytes& pem) {
  const Result<> added = TlsBundle().add_pem(pem);
  return added ? "" : added.error().message;
}

TEST(TlsBundle, AKeyThatIsDearToReadIsRefusedUnread) {
  EXPECT_EQ(refusal_of(dsa_key(384, 31)), "");
  EXPECT_THAT(refusal_of(dsa_key(4000, 31)), HasSubstr("more than 4096 bits"));
  EXPECT_THAT(refusal_of(dsa_key(384, 2000)), HasSubstr("not one for TLS"));
}

}  // namespace
}  // namespace tercet::net
