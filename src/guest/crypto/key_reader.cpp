#include "guest/crypto/key_reader.h"

#include <sodium.h>

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/base/result.h"
#include "guest/crypto/signature.h"

namespace tercet::crypto {
namespace {

using namespace std::string_view_literals;

// The contents of each AlgorithmIdentifier.
constexpr ByteView kRsaAlgorithm = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00"sv;
constexpr ByteView kP256Algorithm =
    "\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"sv;
constexpr ByteView kP256Curve = kP256Algorithm.substr(9);
constexpr ByteView kEd25519Algorithm = "\x06\x03\x2b\x65\x70"sv;

enum DerTag : uint8_t {
  kInteger = 2,
  kBitString = 3,
  kOctetString = 4,
  kSequence = 0x30,
  kImplicit1 = 0x81,
  kExplicit0 = 0xa0,
  kExplicit1 = 0xa1,
};

// Takes elements from the front. After a flaw it gives empty ones, and clears `is_valid`, which the
// readers of one document share.
class DerReader {
 public:
  DerReader(ByteView bytes, bool& is_valid) : rest_(bytes), is_valid_(is_valid) {}

  bool has(DerTag tag) const { return rest_.starts_with(static_cast<char>(tag)); }
  void require(bool condition) { is_valid_ &= condition; }

  ByteView take(DerTag tag) {
    require(take_byte() == tag);
    size_t size = take_byte();
    if (size >= 0x80) {
      const bool is_long = size == 0x82;
      require(is_long || size == 0x81);
      size = take_byte();
      if (is_long) size = size << 8 | take_byte();
      require(size >= (is_long ? 0x100 : 0x80));
    }
    require(size <= rest_.size());
    return is_valid_ ? take_prefix(rest_, size) : ByteView();
  }
  ByteView take_last(DerTag tag) {
    const ByteView content = take(tag);
    end();
    return content;
  }
  DerReader enter(DerTag tag) { return {take(tag), is_valid_}; }
  DerReader enter_last(DerTag tag) { return {take_last(tag), is_valid_}; }
  ByteView take_unsigned() {
    const ByteView number = take(kInteger);
    require(!number.empty() && (number[0] & 0x80) == 0);
    return number;
  }
  // Of a bit string's content, which must be whole bytes.
  DerReader bytes_in(ByteView bits) {
    require(take_prefix(bits, 1) == "\0"sv);
    return {bits, is_valid_};
  }
  ByteView rest() const { return rest_; }
  void end() { require(rest_.empty()); }

 private:
  uint8_t take_byte() {
    require(!rest_.empty());
    return rest_.empty() ? 0 : take_prefix(rest_, 1)[0];
  }

  ByteView rest_;
  bool& is_valid_;
};

struct KeyDocument {
  AsymmetricKey key;
  std::optional<AsymmetricKey> stated_public;  // A private key may come with one.
};

AsymmetricKey p256_point(DerReader point) {
  ByteView bytes = point.rest();
  point.require(take_prefix(bytes, 1) == "\4");  // Uncompressed.
  const ByteView x = take_prefix(bytes, kCurveSize);
  return {.kind = KeyKind::kP256Public, .x = x, .y = bytes};
}

KeyDocument read_rsa_public(DerReader document) {
  DerReader fields = document.enter_last(kSequence);
  const AsymmetricKey key{KeyKind::kRsaPublic, fields.take_unsigned(), fields.take_unsigned()};
  fields.end();
  return {key};
}

KeyDocument read_rsa_private(DerReader document) {
  DerReader fields = document.enter_last(kSequence);
  fields.require(fields.take(kInteger) == "\0"sv);
  AsymmetricKey key{KeyKind::kRsaPrivate};
  for (ByteView* member : {&key.n, &key.e, &key.d, &key.p, &key.q, &key.dp, &key.dq, &key.qi}) {
    *member = fields.take_unsigned();
  }
  fields.end();
  return {key};
}

KeyDocument read_ec_private(DerReader document, bool is_curve_known) {
  DerReader fields = document.enter_last(kSequence);
  fields.require(fields.take(kInteger) == "\1");
  KeyDocument read{{.kind = KeyKind::kP256Private, .d = fields.take(kOctetString)}};
  if (!is_curve_known || fields.has(kExplicit0))
    fields.require(fields.take(kExplicit0) == kP256Curve);
  if (fields.has(kExplicit1)) {
    read.stated_public =
        p256_point(fields.bytes_in(fields.enter(kExplicit1).take_last(kBitString)));
  }
  fields.end();
  return read;
}

KeyDocument read_sec1(DerReader document) { return read_ec_private(document, false); }

KeyDocument read_spki(DerReader document) {
  DerReader fields = document.enter_last(kSequence);
  const ByteView algorithm = fields.take(kSequence);
  const DerReader content = fields.bytes_in(fields.take_last(kBitString));
  if (algorithm == kRsaAlgorithm) return read_rsa_public(content);
  if (algorithm == kP256Algorithm) return {p256_point(content)};
  fields.require(algorithm == kEd25519Algorithm);
  return {{.kind = KeyKind::kEd25519Public, .x = content.rest()}};
}

KeyDocument read_pkcs8(DerReader document) {
  DerReader fields = document.enter_last(kSequence);
  const ByteView version = fields.take(kInteger), algorithm = fields.take(kSequence);
  DerReader content = fields.enter(kOctetString);
  if (fields.has(kExplicit0)) fields.take(kExplicit0);  // Attributes.
  std::optional<AsymmetricKey> stated;
  if (version == "\1" && algorithm == kEd25519Algorithm) {
    stated = {.kind = KeyKind::kEd25519Public,
              .x = fields.bytes_in(fields.take(kImplicit1)).rest()};
  }
  fields.require(stated || version == "\0"sv);
  fields.end();
  if (algorithm == kRsaAlgorithm) return read_rsa_private(content);
  if (algorithm == kP256Algorithm) return read_ec_private(content, true);
  fields.require(algorithm == kEd25519Algorithm);
  return {{.kind = KeyKind::kEd25519Private, .d = content.take_last(kOctetString)}, stated};
}

using DocumentReader = KeyDocument (*)(DerReader);

Outcome<Bytes> read_der(DocumentReader read, ByteView der) {
  bool is_valid = true;
  const auto [key, stated] = read({der, is_valid});
  if (!is_valid) return kBadKey;
  const Bytes printed = key.print();
  const auto parsed = AsymmetricKey::parse(printed);
  const auto derived = parsed.and_then(public_key_of);
  if (!derived || (stated && stated->print() != *derived)) return kBadKey;
  return parsed->print();
}

// A key that has been through a variable or a JSON file may have spaces or the two characters \n
// for its line breaks.
Outcome<Bytes> decode_pem_body(ByteView body) {
  const Bytes text = absl::StrReplaceAll(absl::string_view(body.data(), body.size()),
                                         {{"\\n", ""}, {"\\r", ""}, {"\\/", "/"}});
  const auto is_plain = [](char letter) { return letter > 0 && letter < 0x7f; };
  Bytes der(text.size(), '\0');
  size_t size = 0;
  if (!std::ranges::all_of(text, is_plain) ||
      sodium_base642bin(reinterpret_cast<uint8_t*>(der.data()), der.size(), text.data(),
                        text.size(), " \t\r\n", &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    return kBadKey;
  }
  der.resize(size);
  return der;
}

// It passes over whatever else the text has, such as certificates, or a curve's parameters.
Outcome<Bytes> read_pem(ByteView text) {
  static constexpr std::pair<ByteView, DocumentReader> kLabels[] = {
      {"PUBLIC KEY-----", read_spki},
      {"PRIVATE KEY-----", read_pkcs8},
      {"RSA PUBLIC KEY-----", read_rsa_public},
      {"RSA PRIVATE KEY-----", read_rsa_private},
      {"EC PRIVATE KEY-----", read_sec1}};
  constexpr ByteView kBegin = "-----BEGIN ";
  for (size_t at = text.find(kBegin); at != ByteView::npos; at = text.find(kBegin)) {
    text.remove_prefix(at + kBegin.size());
    for (const auto& [label, read] : kLabels) {
      if (!text.starts_with(label)) continue;
      text.remove_prefix(label.size());
      const auto der = decode_pem_body(text.substr(0, text.find("-----END ")));
      TERCET_TRY(der);
      return read_der(read, *der);
    }
  }
  return kBadKey;
}

}  // namespace

Outcome<Bytes> read_key(KeyFormat format, ByteView text) {
  if (text.size() > kMaxKeyText) return kTooLarge;
  switch (format) {
    case KeyFormat::kPem:
      return read_pem(text);
    case KeyFormat::kSpki:
      return read_der(read_spki, text);
    case KeyFormat::kPkcs8:
      return read_der(read_pkcs8, text);
  }
  return kBadArgument;
}

}  // namespace tercet::crypto
