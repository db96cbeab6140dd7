#include "guest/crypto/key_reader.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "guest/crypto/signature.h"
#include "support/openssl_keys.h"

namespace tercet::crypto {
namespace {

TEST(KeyReader, ReadsEachEncodingOfAKeyAlike) {
  for (const OpenSslKey& pair : {OpenSslKey::rsa(1024), OpenSslKey::ec(), OpenSslKey::ed25519()}) {
    const Bytes key = pair.private_key();
    EXPECT_EQ(AsymmetricKey::parse(key).and_then(public_key_of), pair.public_key());
    EXPECT_EQ(read_key(KeyFormat::kPkcs8, der_of(pair.private_pem())), key);
    EXPECT_EQ(read_key(KeyFormat::kSpki, der_of(pair.public_pem())), pair.public_key());
    EXPECT_EQ(read_key(KeyFormat::kSpki, der_of(pair.private_pem())), kBadKey);
    if (KeyKind(key[0]) == KeyKind::kEd25519Private) continue;
    EXPECT_EQ(read_key(KeyFormat::kPem, pair.private_pem(/*is_pkcs8=*/false)), key);
  }
}

TEST(KeyReader, ReadsPemAsPeopleSaveAndPasteIt) {
  const OpenSslKey pair = OpenSslKey::ec();
  const Bytes pem = pair.private_pem(/*is_pkcs8=*/false);
  for (const char* line_break : {"\r\n", " ", "", "\\n", "\\r\\n", "\n\t  "}) {
    EXPECT_EQ(read_key(KeyFormat::kPem, absl::StrReplaceAll(pem, {{"\n", line_break}})),
              pair.private_key());
  }
  for (const char* before :
       {"\xef\xbb\xbf", "\"", "Bag Attributes\n",
        "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n"}) {
    EXPECT_EQ(read_key(KeyFormat::kPem, before + pem), pair.private_key());
  }
}

TEST(KeyReader, RefusesWhatIsCutShortOrLengthened) {
  for (const OpenSslKey& pair : {OpenSslKey::rsa(1024), OpenSslKey::ec(), OpenSslKey::ed25519()}) {
    const Bytes der = der_of(pair.private_pem()), key = pair.private_key();
    for (size_t size = 0; size < der.size(); ++size)
      EXPECT_EQ(read_key(KeyFormat::kPkcs8, der.substr(0, size)), kBadKey);
    for (size_t size = 0; size < key.size(); ++size)
      EXPECT_FALSE(AsymmetricKey::parse(key.substr(0, size)));
    EXPECT_EQ(read_key(KeyFormat::kPkcs8, der + '\0'), kBadKey);
    EXPECT_FALSE(AsymmetricKey::parse(key + '\0'));
  }
  EXPECT_EQ(read_key(KeyFormat::kPem, Bytes(kMaxKeyText + 1, ' ')), kTooLarge);
}

TEST(KeyReader, RefusesAnotherCurveAndAPublicPartThatIsNotTheKeys) {
  const OpenSslKey other = OpenSslKey::ec("secp256k1");
  for (const Bytes& pem : {other.public_pem(), other.private_pem(), other.private_pem(false)}) {
    EXPECT_EQ(read_key(KeyFormat::kPem, pem), kBadKey);
  }
  const Bytes one = der_of(OpenSslKey::ec().private_pem()),
              two = der_of(OpenSslKey::ec().private_pem());
  const size_t point = one.size() - 2 * kCurveSize;
  EXPECT_EQ(read_key(KeyFormat::kPkcs8, one.substr(0, point) + two.substr(point)), kBadKey);
}

}  // namespace
}  // namespace tercet::crypto
