// This uses OpenSSL's arithmetic, and not its RSA. That draws its own salts, and its cost does not
// follow from sizes: it answers a flawed key with a second exponentiation, four times as long.
#include "guest/crypto/rsa.h"

#include "guest/crypto/openssl.h"

namespace tercet::crypto {
namespace {

// Empty if the signature is not a number below the modulus, in as many bytes.
Bytes rsa_public(const AsymmetricKey& key, ByteView signature) {
  if (signature.size() != key.n.size() || signature >= key.n) return {};
  BigNumbers numbers;
  BIGNUM* const result = numbers.make();
  TERCET_CHECK(BN_mod_exp_mont(result, numbers.make(signature), numbers.make(key.e),
                               numbers.make(key.n), numbers.context(), nullptr));
  return bytes_of(result, key.n.size());
}

// The result is checked, since one that is wrong modulo one prime gives the other away.
Outcome<Bytes> rsa_private(const AsymmetricKey& key, ByteView encoded) {
  TERCET_CHECK(encoded.size() == key.n.size() && encoded < key.n);
  BigNumbers numbers;
  BN_CTX* const context = numbers.context();
  const auto power = [&](const BIGNUM* prime, ByteView exponent) {
    BIGNUM *base = numbers.make_secret(), *result = numbers.make_secret();
    TERCET_CHECK(BN_mod(base, numbers.make_secret(encoded), prime, context) &&
                 BN_mod_exp_mont_consttime(result, base, numbers.make_secret(exponent), prime,
                                           context, nullptr));
    return result;
  };
  const BIGNUM *p = numbers.make_secret(key.p), *q = numbers.make_secret(key.q);
  BIGNUM *result = power(p, key.dp), *modulo_q = power(q, key.dq);
  TERCET_CHECK(BN_mod_sub(result, result, modulo_q, p, context) &&
               BN_mod_mul(result, result, numbers.make_secret(key.qi), p, context) &&
               BN_mul(result, result, q, context) && BN_add(result, result, modulo_q));
  Bytes signature = bytes_of(result, key.n.size());
  if (rsa_public(key, signature) != encoded) return kBadKey;
  return signature;
}

Bytes encode_pkcs1(const AsymmetricKey& key, const HashFunction& hash, ByteView digest) {
  Bytes encoded{'\0', '\1'};
  encoded.resize(key.n.size() - 1 - hash.digest_info.size() - digest.size(), '\xff');
  return encoded.append(1, '\0').append(hash.digest_info).append(digest);
}

// An encoding of PSS has one bit fewer than the modulus. It is a masked block, which ends with the
// byte 1 and the salt, and then a seed and a trailer.
class PssEncoding {
 public:
  PssEncoding(const AsymmetricKey& key, const HashFunction& hash)
      : hash_(hash),
        size_(key.n.size()),
        bits_(bit_count(key.n) - 1),
        block_size_((bits_ + 7) / 8 - hash.digest_size - 1) {}

  bool has_room_for(ByteView salt) const { return salt.size() < block_size_; }

  Bytes encode(ByteView digest, ByteView salt) const {
    const Bytes seed = hash_(Bytes(8, '\0').append(digest).append(salt));
    const Bytes block = Bytes(block_size_ - salt.size() - 1, '\0').append(1, '\1').append(salt);
    return Bytes(block_start(), '\0') + masked(block, seed) + seed + '\xbc';
  }

  // It checks nothing. What is not an encoding gives a salt that encodes to something else.
  Bytes salt_of(ByteView encoded) const {
    const Bytes block = masked(Bytes(encoded.substr(block_start(), block_size_)),
                               encoded.substr(block_start() + block_size_, hash_.digest_size));
    return block.substr(std::min(block.find_first_not_of('\0'), block_size_ - 1) + 1);
  }

 private:
  size_t block_start() const { return size_ - (bits_ + 7) / 8; }

  // With MGF1. No block needs a counter of more than one byte.
  Bytes masked(Bytes block, ByteView seed) const {
    Bytes counted = Bytes(seed).append(4, '\0');
    for (size_t at = 0; at < block.size(); ++counted.back()) {
      for (const char byte : hash_(counted).substr(0, block.size() - at)) {
        block[at] = static_cast<char>(block[at] ^ byte);
        ++at;
      }
    }
    block[0] = static_cast<char>(block[0] & (0xff >> (-bits_ % 8)));
    return block;
  }

  const HashFunction& hash_;
  size_t size_, bits_, block_size_;
};

bool is_odd_and_over_one(ByteView number) { return bit_count(number) > 1 && (number.back() & 1); }

}  // namespace

bool is_rsa_key(const AsymmetricKey& key) {
  if (!is_odd_and_over_one(key.n) || !is_odd_and_over_one(key.e)) return false;
  if (key.kind == KeyKind::kRsaPublic) return true;
  BigNumbers numbers;
  BIGNUM* const product = numbers.make();
  TERCET_CHECK(
      BN_mul(product, numbers.make_secret(key.p), numbers.make_secret(key.q), numbers.context()));
  return is_odd_and_over_one(key.p) && is_odd_and_over_one(key.q) &&
         BN_cmp(product, numbers.make(key.n)) == 0;
}

Outcome<Bytes> sign_pkcs1(const AsymmetricKey& key, const HashFunction& hash, ByteView digest) {
  return rsa_private(key, encode_pkcs1(key, hash, digest));
}

// Both checks encode again and compare, so neither parses what an attacker chose.
bool verify_pkcs1(const AsymmetricKey& key, const HashFunction& hash, ByteView digest,
                  ByteView signature) {
  return rsa_public(key, signature) == encode_pkcs1(key, hash, digest);
}

Outcome<Bytes> sign_pss(const AsymmetricKey& key, const HashFunction& hash, ByteView digest,
                        ByteView salt) {
  const PssEncoding encoding(key, hash);
  if (!encoding.has_room_for(salt)) return kBadArgument;
  return rsa_private(key, encoding.encode(digest, salt));
}

bool verify_pss(const AsymmetricKey& key, const HashFunction& hash, ByteView digest,
                ByteView signature, std::optional<size_t> salt_size) {
  const Bytes encoded = rsa_public(key, signature);
  if (encoded.empty()) return false;
  const PssEncoding encoding(key, hash);
  const Bytes salt = encoding.salt_of(encoded);
  return salt.size() == salt_size.value_or(salt.size()) && encoded == encoding.encode(digest, salt);
}

}  // namespace tercet::crypto
