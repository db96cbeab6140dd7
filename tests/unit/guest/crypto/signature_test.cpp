#include "guest/crypto/signature.h"

#include <gtest/gtest.h>
#include <openssl/err.h>

#include "guest/crypto/hash.h"
#include "support/openssl_keys.h"

namespace tercet::crypto {
namespace {

using enum SignatureScheme;

AsymmetricKey parsed(ByteView key) { return AsymmetricKey::parse(key).value(); }

bool is_refused(const AsymmetricKey& key) {
  const Bytes printed = key.print();
  return AsymmetricKey::parse(printed).and_then(public_key_of) == kBadKey;
}

const Bytes kP256Order =
    from_hex("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551");

TEST(Ecdsa, SignsAsRfc6979Does) {
  const Bytes secret = from_hex("c9afa9d845ba75166b5c215767b1d6934e50c3db36e89b127b8a622b120f6721");
  const AsymmetricKey key{.kind = KeyKind::kP256Private, .d = secret};
  const Bytes public_key = public_key_of(key).value();
  const auto signature = [&](uint32_t hash, ByteView message) {
    const Bytes digest = (*find_hash(hash))(message),
                made = sign(key, {kEcdsa, hash, digest}).value();
    EXPECT_TRUE(verify(parsed(public_key), {kEcdsa, hash, digest}, made));
    return to_hex(made);
  };
  EXPECT_EQ(signature(256, "sample"),
            "efd48b2aacb6a8fd1140dd9cd45e81d69d2c877b56aaf991c34d0ea84eaf3716"
            "f7cb1c942d657c41d436c7a1b6e29f65f3e900dbb9aff4064dc4ab2f843acda8");
  EXPECT_EQ(signature(1, "sample"),
            "61340c88c3aaebeb4f6d667f672ca9759a6ccaa9fa8811313039ee4a35471d32"
            "6d7f147dac089441bb2e2fe8f7a3fa264b9c475098fdcf6e00d7c996e1b8b7eb");
  EXPECT_EQ(signature(512, "sample"),
            "8496a60b5e9b47c825488827e0495b0e3fa109ec4568fd3f8d1097678eb97f00"
            "2362ab1adbe2b8adf9cb9edab740ea6049c028114f2460f96554f61fae3302fe");
  // The first candidate for this message's nonce is over the order.
  EXPECT_EQ(signature(256, "wv[vnX"),
            "efd9073b652e76da1b5a019c0e4a2e3fa529b035a6abb91ef67f0ed7a1f21234"
            "3db4706c9d9f4a4fe13bb5e08ef0fab53a57dbab2061c83a35fa411c68d2ba33");
}

TEST(Ecdsa, RefusesNumbersOutOfRangeAndPointsOffTheCurveAndLeavesNoErrorForTls) {
  const Bytes zero(32, '\0'), some(32, '\1');
  for (const Bytes& secret : {zero, kP256Order, some + '\1', some.substr(1)}) {
    EXPECT_TRUE(is_refused({.kind = KeyKind::kP256Private, .d = secret}));
  }
  EXPECT_EQ(sign({.kind = KeyKind::kP256Private, .d = zero}, {kEcdsa, 256, some}), kBadKey);
  for (const Bytes& both : {zero, some, Bytes(32, '\xff')}) {
    const AsymmetricKey point{.kind = KeyKind::kP256Public, .x = both, .y = both};
    EXPECT_EQ(verify(point, {kEcdsa, 256, some}, some + some), kBadKey);
  }
  const Bytes key = public_key_of({.kind = KeyKind::kP256Private, .d = some}).value();
  for (const Bytes& signature : {zero + zero, some + kP256Order, some + some, some, Bytes()}) {
    EXPECT_EQ(verify(parsed(key), {kEcdsa, 256, zero}, signature), kMismatch);
  }
  EXPECT_EQ(ERR_peek_error(), 0U);
}

TEST(Ed25519, SignsAsRfc8032Does) {
  const Bytes seed = from_hex("4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb");
  const AsymmetricKey key{.kind = KeyKind::kEd25519Private, .d = seed};
  const Bytes signature = sign(key, {kEd25519, 0, "r"}).value(),
              public_key = public_key_of(key).value();
  EXPECT_EQ(to_hex(signature),
            "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
            "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00");
  EXPECT_TRUE(verify(parsed(public_key), {kEd25519, 0, "r"}, signature));
  EXPECT_EQ(verify(parsed(public_key), {kEd25519, 0, "s"}, signature), kMismatch);
  EXPECT_EQ(sign(key, {kEd25519, 0, Bytes(kMaxMessage + 1, 'm')}), kTooLarge);
}

// Libraries differ on these. If a new OpenSSL changes one, its hosts would diverge from the others.
TEST(Ed25519, JudgesPointsOfSmallOrMixedOrderInOneWay) {
  constexpr bool kAccepted = true;
  const auto check = [](ByteView key, ByteView signature) {
    return verify({.kind = KeyKind::kEd25519Public, .x = from_hex(key)}, {kEd25519, 0, "pay"},
                  from_hex(signature))
        .map([] { return true; });
  };
  // R has a part of order 8, so only the equation with a cofactor holds.
  EXPECT_EQ(check("b862409fb5c4c4123df2abf7462b88f041ad36dd6864ce872fd5472be363c5b1",
                  "131604d01865fbedf9f662d25311c68a197cf286f2683724873a147fed6ada35"
                  "9b5a973b0f8b48badbaca44f2311d0dd020c26bdf1b8dd1594703caaf047cf04"),
            kMismatch);
  // R is the neutral point, and both equations hold.
  EXPECT_EQ(check("b862409fb5c4c4123df2abf7462b88f041ad36dd6864ce872fd5472be363c5b1",
                  "0100000000000000000000000000000000000000000000000000000000000000"
                  "197bbd5cea7a64e8256e81580c8681447a7f97eedf8bce677d89ebd21af90306"),
            kMismatch);
  // The key has a part of order 8, and both hold.
  EXPECT_EQ(check("16b981d0b88cdf3ab9fa87190822fe4905b475efda3aec7c34abfa92c19320f4",
                  "b862409fb5c4c4123df2abf7462b88f041ad36dd6864ce872fd5472be363c5b1"
                  "5ad1c1594a9a1141dd8148f9541b171068913e70d3ce2427ec81fc77bc96f509"),
            kAccepted);
  // The same key, where only that with a cofactor does.
  EXPECT_EQ(check("16b981d0b88cdf3ab9fa87190822fe4905b475efda3aec7c34abfa92c19320f4",
                  "c9a3f86aae465f0e56513864510f3997561fa2c9e85ea21dc2292309f3cd6022"
                  "ba366ac6b24f0fdaf72e1425d4d1e30b716d70e3469b02f8ca3a8bdca6e5d30f"),
            kMismatch);
  // The neutral point as a key, which would verify any message.
  EXPECT_EQ(check("0100000000000000000000000000000000000000000000000000000000000000",
                  "edc876d6831fd2105d0b4389ca2e283166469289146e2ce06faefe98b22548df"
                  "0500000000000000000000000000000000000000000000000000000000000000"),
            kBadKey);
}

TEST(Rsa, SignsSoThatOpenSslAgreesWhateverTheModulusEndsIn) {
  for (const size_t bits : {1024, 1025, 1031, 2048}) {
    const OpenSslKey theirs = OpenSslKey::rsa(bits);
    const Bytes key = theirs.private_key(), public_key = theirs.public_key();
    EXPECT_EQ(public_key_of(parsed(key)), public_key);
    for (const uint32_t hash : {1, 224, 256, 384, 512}) {
      const Bytes digest = (*find_hash(hash))("pay"), other = (*find_hash(hash))("pax");
      for (const SignatureScheme scheme : {kRsaPkcs1, kRsaPss}) {
        const Bytes signature = sign(parsed(key), {scheme, hash, digest}, "salt").value();
        EXPECT_TRUE(theirs.verifies_rsa(("SHA" + std::to_string(hash)).c_str(), scheme == kRsaPss,
                                        "pay", signature));
        EXPECT_TRUE(verify(parsed(public_key), {scheme, hash, digest}, signature));
        EXPECT_EQ(verify(parsed(public_key), {scheme, hash, other}, signature), kMismatch);
        for (const Bytes& wrong :
             {'\0' + signature, Bytes(parsed(key).n), Bytes(signature.size(), '\0'), Bytes()}) {
          EXPECT_EQ(verify(parsed(public_key), {scheme, hash, digest}, wrong), kMismatch);
        }
      }
    }
  }
}

TEST(Rsa, PssTakesEverySaltThatFitsAndChecksItsSize) {
  const Bytes key = OpenSslKey::rsa(1024).private_key(),
              public_key = public_key_of(parsed(key)).value();
  const Bytes digest(64, 'd');
  const SignedInput input{kRsaPss, 512, digest};
  for (const size_t size : {0, 1, 62}) {
    const Bytes signature = sign(parsed(key), input, Bytes(size, '\0')).value();
    EXPECT_TRUE(verify(parsed(public_key), input, signature, size));
    EXPECT_EQ(verify(parsed(public_key), input, signature, size + 1), kMismatch);
  }
  EXPECT_EQ(sign(parsed(key), input, Bytes(63, 's')), kBadArgument);
}

TEST(Rsa, RefusesHostileKeys) {
  const Bytes sound = OpenSslKey::rsa(1024).private_key(), digest(32, 'd');
  const auto with = [&](ByteView AsymmetricKey::*member, ByteView value,
                        KeyKind kind = KeyKind::kRsaPrivate) {
    AsymmetricKey key = parsed(sound);
    key.kind = kind;
    key.*member = value;
    return key;
  };
  for (const Bytes& n : {Bytes(), Bytes(128, '\x7f'), Bytes(128, '\xfe'), Bytes(1025, '\xff')}) {
    EXPECT_TRUE(is_refused(with(&AsymmetricKey::n, n, KeyKind::kRsaPublic)));
  }
  for (const char* e : {"", "\1", "\2", "\1\1\1\1\1"})
    EXPECT_TRUE(is_refused(with(&AsymmetricKey::e, e)));
  for (const auto member : {&AsymmetricKey::p, &AsymmetricKey::q, &AsymmetricKey::dp,
                            &AsymmetricKey::dq, &AsymmetricKey::qi}) {
    EXPECT_TRUE(is_refused(with(member, Bytes(300, '\xff'))));
    // A signature that is right modulo only one prime would give that prime away.
    for (const Bytes& value : {Bytes(), Bytes(1, '\1'), Bytes(64, '\xff')}) {
      EXPECT_EQ(sign(with(member, value), {kRsaPkcs1, 256, digest}), kBadKey);
    }
  }
}

TEST(Signatures, NeedAKeyAndADigestOfTheirScheme) {
  const Bytes some(32, '\1');
  const AsymmetricKey key{.kind = KeyKind::kP256Private, .d = some};
  EXPECT_EQ(sign(key, {kEd25519, 256, some}), kBadKey);
  EXPECT_EQ(sign(key, {kRsaPss, 256, some}), kBadKey);
  EXPECT_EQ(verify(key, {kEcdsa, 256, some}, some + some), kBadKey);
  EXPECT_EQ(sign(key, {kEcdsa, 512, some}), kBadArgument);
  EXPECT_EQ(sign(key, {kEcdsa, 5, some}), kBadArgument);
  EXPECT_EQ(sign(key, {SignatureScheme{9}, 256, some}), kBadArgument);
}

}  // namespace
}  // namespace tercet::crypto
