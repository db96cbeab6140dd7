#include "guest/crypto/key.h"

#include <bit>
#include <span>

#include "common/base/check.h"

namespace tercet::crypto {
namespace {

constexpr size_t kLeastRsaBits = 1024;
constexpr size_t kMostPublicRsaSize = 8192 / 8;
constexpr size_t kMostExponentSize = 4;

using KeyMember = ByteView AsymmetricKey::*;

std::span<const KeyMember> members_of(KeyKind kind) {
  using Key = AsymmetricKey;
  static constexpr KeyMember kRsa[] = {&Key::n, &Key::e,  &Key::d,  &Key::p,
                                       &Key::q, &Key::dp, &Key::dq, &Key::qi};
  static constexpr KeyMember kPoint[] = {&Key::x, &Key::y};
  static constexpr KeyMember kSecret[] = {&Key::d};
  switch (kind) {
    case KeyKind::kRsaPublic:
      return std::span(kRsa).first(2);
    case KeyKind::kRsaPrivate:
      return kRsa;
    case KeyKind::kP256Public:
      return kPoint;
    case KeyKind::kEd25519Public:
      return std::span(kPoint).first(1);
    case KeyKind::kP256Private:
    case KeyKind::kEd25519Private:
      return kSecret;
  }
  return {};
}

// The sizes between these would take longer than the largest: see cost::of_multiplication().
bool is_prime_size(size_t size) { return size <= 1664 / 8 || size == 2048 / 8; }

bool has_rsa_sizes(const AsymmetricKey& key) {
  if (bit_count(key.n) < kLeastRsaBits || key.n.size() > kMostPublicRsaSize || key.e.empty() ||
      key.e.size() > kMostExponentSize) {
    return false;
  }
  const size_t p = key.p.size(), q = key.q.size();
  return key.kind == KeyKind::kRsaPublic ||
         (is_prime_size(p) && is_prime_size(q) && key.n.size() <= p + q &&
          key.d.size() <= key.n.size() && key.dp.size() <= p && key.dq.size() <= q &&
          key.qi.size() <= p);
}

}  // namespace

Outcome<AsymmetricKey> AsymmetricKey::parse(ByteView bytes) {
  constexpr size_t kMostBytes = 2560;
  if (bytes.empty() || bytes.size() > kMostBytes) return kBadKey;
  AsymmetricKey key{static_cast<KeyKind>(take_prefix(bytes, 1)[0])};
  const bool is_rsa = key.kind == KeyKind::kRsaPublic || key.kind == KeyKind::kRsaPrivate;
  for (const KeyMember member : members_of(key.kind)) {
    const ByteView header = take_prefix(bytes, 2);
    if (header.size() < 2) return kBadKey;
    const size_t size = static_cast<uint8_t>(header[0]) << 8 | static_cast<uint8_t>(header[1]);
    ByteView value = take_prefix(bytes, size);
    if (value.size() != size || (!is_rsa && size != kCurveSize)) return kBadKey;
    if (is_rsa) take_prefix(value, value.find_first_not_of('\0'));
    key.*member = value;
  }
  if (members_of(key.kind).empty() || !bytes.empty() || (is_rsa && !has_rsa_sizes(key))) {
    return kBadKey;
  }
  return key;
}

Bytes AsymmetricKey::print() const {
  Bytes bytes(1, static_cast<char>(kind));
  for (const KeyMember member : members_of(kind)) {
    const ByteView value = this->*member;
    TERCET_CHECK(value.size() <= UINT16_MAX);
    bytes += {static_cast<char>(value.size() >> 8), static_cast<char>(value.size())};
    bytes += value;
  }
  return bytes;
}

size_t bit_count(ByteView number) {
  return number.empty() ? 0 : 8 * number.size() - std::countl_zero(static_cast<uint8_t>(number[0]));
}

}  // namespace tercet::crypto
