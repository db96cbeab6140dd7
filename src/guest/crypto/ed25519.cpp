#include "guest/crypto/ed25519.h"

#include <algorithm>

#include "guest/crypto/openssl.h"

namespace tercet::crypto {
namespace {

Bytes to_big_endian(ByteView number) { return {number.rbegin(), number.rend()}; }

bool is_acceptable_point(ByteView encoded) {
  static const Bytes kMinusOne = from_hex("7f" + Bytes(60, 'f') + "ec");
  static const Bytes kOne = from_hex(Bytes(62, '0') + "01");
  static const Bytes kOfOrderEight[] = {
      from_hex("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826"),
      from_hex("7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7")};
  Bytes y = to_big_endian(encoded);
  y[0] &= 0x7f;  // That bit is the sign of x.
  return y > kOne && y < kMinusOne && std::ranges::count(kOfOrderEight, y) == 0;
}

bool is_reduced_scalar(ByteView encoded) {
  static const Bytes kOrder =
      from_hex("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed");
  return to_big_endian(encoded) < kOrder;
}

Owned<EVP_PKEY> load_ed25519_key(const AsymmetricKey& key) {
  const bool is_public = key.kind == KeyKind::kEd25519Public;
  const auto load = is_public ? EVP_PKEY_new_raw_public_key_ex : EVP_PKEY_new_raw_private_key_ex;
  return own(load(library(), "ED25519", nullptr, octets(is_public ? key.x : key.d), kCurveSize),
             EVP_PKEY_free);
}

// `begin` is EVP_DigestSignInit_ex or its like for verifying.
Owned<EVP_MD_CTX> begin_ed25519(const AsymmetricKey& key, decltype(EVP_DigestSignInit_ex) begin) {
  auto context = own(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  TERCET_CHECK(begin(context.get(), nullptr, nullptr, library(), nullptr,
                     load_ed25519_key(key).get(), nullptr) == 1);
  return context;
}

}  // namespace

Outcome<Bytes> ed25519_public_key(const AsymmetricKey& key) {
  if (key.kind == KeyKind::kEd25519Public) {
    if (!is_acceptable_point(key.x)) return kBadKey;
    return key.print();
  }
  Bytes point(kCurveSize, '\0');
  size_t size = point.size();
  TERCET_CHECK(
      EVP_PKEY_get_raw_public_key(load_ed25519_key(key).get(), writable_octets(point), &size) == 1);
  return AsymmetricKey{.kind = KeyKind::kEd25519Public, .x = point}.print();
}

Bytes sign_ed25519(const AsymmetricKey& key, ByteView message) {
  Bytes signature(2 * kCurveSize, '\0');
  size_t size = signature.size();
  TERCET_CHECK(EVP_DigestSign(begin_ed25519(key, EVP_DigestSignInit_ex).get(),
                              writable_octets(signature), &size, octets(message),
                              message.size()) == 1);
  return signature;
}

Outcome<> verify_ed25519(const AsymmetricKey& key, ByteView message, ByteView signature) {
  if (!is_acceptable_point(key.x)) return kBadKey;
  if (signature.size() != 2 * kCurveSize || !is_acceptable_point(signature.substr(0, kCurveSize)) ||
      !is_reduced_scalar(signature.substr(kCurveSize)) ||
      !is_verified(EVP_DigestVerify(begin_ed25519(key, EVP_DigestVerifyInit_ex).get(),
                                    octets(signature), signature.size(), octets(message),
                                    message.size()))) {
    return kMismatch;
  }
  return {};
}

}  // namespace tercet::crypto
