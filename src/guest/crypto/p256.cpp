#include "guest/crypto/p256.h"

#include "guest/crypto/openssl.h"

namespace tercet::crypto {
namespace {

const EC_GROUP* p256() {
  static const EC_GROUP* const group =
      EC_GROUP_new_by_curve_name_ex(library(), nullptr, NID_X9_62_prime256v1);
  TERCET_CHECK(group != nullptr);
  return group;
}

const BIGNUM* p256_order() { return EC_GROUP_get0_order(p256()); }

bool is_scalar(const BIGNUM* number) {
  return !BN_is_zero(number) && BN_cmp(number, p256_order()) < 0;
}

Owned<EC_POINT> new_point() { return own(EC_POINT_new(p256()), EC_POINT_free); }

Owned<EC_KEY> new_p256_key() {
  auto key = own(EC_KEY_new_ex(library(), nullptr), EC_KEY_free);
  TERCET_CHECK(EC_KEY_set_group(key.get(), p256()));
  return key;
}

// Empty unless both coordinates are reduced, and are on the curve.
std::optional<Owned<EC_POINT>> point_of(const AsymmetricKey& key, BigNumbers& numbers) {
  const BIGNUM *x = numbers.make(key.x), *y = numbers.make(key.y);
  const BIGNUM* const prime = EC_GROUP_get0_field(p256());
  auto point = new_point();
  if (BN_cmp(x, prime) >= 0 || BN_cmp(y, prime) >= 0 ||
      !is_verified(EC_POINT_set_affine_coordinates(p256(), point.get(), x, y, numbers.context()))) {
    return std::nullopt;
  }
  return point;
}

// `y` may be null.
void multiply_generator(const BIGNUM* scalar, BIGNUM* x, BIGNUM* y, BN_CTX* context) {
  const auto point = new_point();
  TERCET_CHECK(EC_POINT_mul(p256(), point.get(), scalar, nullptr, nullptr, context) &&
               EC_POINT_get_affine_coordinates(p256(), point.get(), x, y, context));
}

// The candidates of RFC 6979, section 3.2. OpenSSL has them only from version 3.2 on.
class NonceSequence {
 public:
  NonceSequence(const HashFunction& hash, const Bytes& seed)
      : hash_(hash), key_(hash.digest_size, '\0'), value_(hash.digest_size, '\1') {
    stir('\0' + seed);
    stir('\1' + seed);
  }

  Bytes next() {
    if (std::exchange(has_begun_, true)) stir(Bytes(1, '\0'));
    Bytes nonce;
    while (nonce.size() < kCurveSize) nonce += value_ = hmac(hash_, key_, value_);
    return nonce.substr(0, kCurveSize);
  }

 private:
  void stir(const Bytes& input) {
    key_ = hmac(hash_, key_, value_ + input);
    value_ = hmac(hash_, key_, value_);
  }

  const HashFunction& hash_;
  Bytes key_, value_;
  bool has_begun_ = false;
};

}  // namespace

Outcome<Bytes> p256_public_key(const AsymmetricKey& key) {
  BigNumbers numbers;
  if (key.kind == KeyKind::kP256Public) {
    if (!point_of(key, numbers)) return kBadKey;
    return key.print();
  }
  BIGNUM *secret = numbers.make_secret(key.d), *x = numbers.make(), *y = numbers.make();
  if (!is_scalar(secret)) return kBadKey;
  multiply_generator(secret, x, y, numbers.context());
  return AsymmetricKey{
      .kind = KeyKind::kP256Public, .x = bytes_of(x, kCurveSize), .y = bytes_of(y, kCurveSize)}
      .print();
}

Outcome<Bytes> sign_p256(const AsymmetricKey& key, const HashFunction& hash, ByteView digest) {
  BigNumbers numbers;
  BN_CTX* const context = numbers.context();
  const BIGNUM* const secret = numbers.make_secret(key.d);
  if (!is_scalar(secret)) return kBadKey;
  const auto signer = new_p256_key();
  BIGNUM *reduced = numbers.make(digest.substr(0, kCurveSize)), *order_less_two = numbers.make();
  TERCET_CHECK(EC_KEY_set_private_key(signer.get(), secret) &&
               BN_mod(reduced, reduced, p256_order(), context) &&
               BN_sub(order_less_two, p256_order(), numbers.make("\2")));

  // One candidate in 2^32 is no scalar. To make r or s zero, one would have to break the hash.
  for (NonceSequence nonces(hash, Bytes(key.d) + bytes_of(reduced, kCurveSize));;) {
    const BIGNUM* const nonce = numbers.make_secret(nonces.next());
    if (!is_scalar(nonce)) continue;
    BIGNUM *r = numbers.make(), *inverse = numbers.make_secret();
    multiply_generator(nonce, r, nullptr, context);
    TERCET_CHECK(BN_mod(r, r, p256_order(), context) &&
                 BN_mod_exp_mont_consttime(inverse, nonce, order_less_two, p256_order(), context,
                                           EC_GROUP_get_mont_data(p256())));
    const auto signature = own(
        ECDSA_do_sign_ex(octets(digest), digest.size(), inverse, r, signer.get()), ECDSA_SIG_free);
    return bytes_of(r, kCurveSize) + bytes_of(ECDSA_SIG_get0_s(signature.get()), kCurveSize);
  }
}

Outcome<> verify_p256(const AsymmetricKey& key, ByteView digest, ByteView signature) {
  BigNumbers numbers;
  const auto point = point_of(key, numbers);
  if (!point) return kBadKey;
  if (signature.size() != 2 * kCurveSize) return kMismatch;
  const BIGNUM* const r = numbers.make(signature.substr(0, kCurveSize));
  const BIGNUM* const s = numbers.make(signature.substr(kCurveSize));
  if (!is_scalar(r) || !is_scalar(s)) return kMismatch;

  const auto verifier = new_p256_key();
  const auto pair = own(ECDSA_SIG_new(), ECDSA_SIG_free);
  TERCET_CHECK(EC_KEY_set_public_key(verifier.get(), point->get()) &&
               ECDSA_SIG_set0(pair.get(), BN_dup(r), BN_dup(s)));
  if (!is_verified(ECDSA_do_verify(octets(digest), digest.size(), pair.get(), verifier.get()))) {
    return kMismatch;
  }
  return {};
}

}  // namespace tercet::crypto
