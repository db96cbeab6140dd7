#include "platform/partners/tls_bundle.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "common/base/check.h"
#include "platform/tls/certificate.h"

namespace tercet::net {
namespace {

using MemoryBio = Owned<BIO, BIO_free_all>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Pkcs7 = Owned<PKCS7, PKCS7_free>;

// A gateway's threads for handshakes serve all tenants.
constexpr int kMostKeyBits = 4096;
constexpr size_t kLongestKey = 2500;

MemoryBio reader_of(ByteView bytes) {
  return MemoryBio(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
}

template <class Holder>
Holder from_der(ByteView der, auto parse) {
  const auto* start = reinterpret_cast<const uint8_t*>(der.data());
  Holder parsed(parse(nullptr, &start, static_cast<long>(der.size())));
  ERR_clear_error();
  return parsed;
}

Certificate certificate_from(ByteView der) { return from_der<Certificate>(der, d2i_X509); }
PrivateKey key_from(ByteView der) { return from_der<PrivateKey>(der, d2i_AutoPrivateKey); }

Bytes to_der(const auto* object, auto print) {
  Bytes der(std::max(print(object, nullptr), 0), '\0');
  auto* end = reinterpret_cast<uint8_t*>(der.data());
  if (!der.empty()) print(object, &end);
  return der;
}

void add_certificate(TlsBundle& bundle, const X509* certificate) {
  Bytes der = to_der(certificate, i2d_X509);
  if (std::ranges::count(bundle.certificates, der) == 0 && certificate_from(der))
    bundle.certificates.push_back(std::move(der));
}

void add_certificates(TlsBundle& bundle, const STACK_OF(X509) * all) {
  for (int at = 0; at < sk_X509_num(all); ++at) add_certificate(bundle, sk_X509_value(all, at));
}

Result<> add_pkcs7(TlsBundle& bundle, const Pkcs7& bag) {
  if (!bag || !PKCS7_type_is_signed(bag.get()) || !bag->d.sign)
    return fail("its PKCS #7 is damaged");
  add_certificates(bundle, bag->d.sign->cert);
  return {};
}

Result<> add_key(TlsBundle& bundle, const PrivateKey& key) {
  Bytes der = to_der(key.get(), i2d_PrivateKey);
  if (!key_from(der)) return fail("its private key is of no kind that TLS can use");
  if (!bundle.key.empty() && bundle.key != der) return fail("there are two private keys: give one");
  bundle.key = std::move(der);
  return {};
}

Result<> refuse_key() { return fail("its private key is damaged, or is not one for TLS"); }

Result<> refuse_encrypted(const std::optional<Bytes>& password) {
  return password ? fail("the password does not open it")
                  : fail("it is encrypted: give its password with --client-key-password-file");
}

Result<> add_pkcs12(TlsBundle& bundle, PKCS12* file, const std::optional<Bytes>& password) {
  // Windows and Java long wrote these files with RC2.
  [[maybe_unused]] static const OSSL_PROVIDER* const kLegacy =
      OSSL_PROVIDER_try_load(nullptr, "legacy", 1);
  EVP_PKEY* key = nullptr;
  X509* own = nullptr;
  STACK_OF(X509)* others = nullptr;
  if (PKCS12_parse(file, password.value_or("").c_str(), &key, &own, &others) != 1)
    return refuse_encrypted(password);
  if (own) add_certificate(bundle, Certificate(own).get());
  add_certificates(bundle, others);
  sk_X509_pop_free(others, X509_free);
  return key ? add_key(bundle, PrivateKey(key)) : Result<>();
}

// As OpenSSL wants it, from what has been through JSON, YAML or a form.
Bytes tidy_pem(ByteView label, ByteView body) {
  constexpr size_t kLine = 64;
  const std::vector<std::string> words =
      absl::StrSplit(absl::StrReplaceAll(Bytes(body), {{"\\n", " "}, {"\\r", " "}}),
                     absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  Bytes lines, base64;
  for (size_t at = 0; at < words.size(); ++at) {
    if (words[at].ends_with(':') && at + 1 < words.size()) {
      lines += fmt::format("{} {}\n", words[at], words[at + 1]);
      ++at;
    } else {
      base64 += words[at];
    }
  }
  if (!lines.empty()) lines += '\n';
  for (size_t at = 0; at < base64.size(); at += kLine) lines.append(base64, at, kLine) += '\n';
  return fmt::format("-----BEGIN {0}-----\n{1}-----END {0}-----\n", label, lines);
}

int give_password(char* into, int room, int, void* password) {
  const auto& text = *static_cast<const std::optional<Bytes>*>(password);
  return text ? static_cast<int>(text->copy(into, room)) : -1;
}

// To read a key of DSA or Diffie-Hellman, OpenSSL computes its public half, in a time that grows
// with the cube of its size: many minutes for 35 kB. Their honest secrets have at most 256 bits.
Result<> check_key_is_cheap(ByteView pem) {
  constexpr size_t kRoomForWrapping = 512;  // Attributes, and the parameters of encryption.
  constexpr int kLongestExponent = 128;
  char *name = nullptr, *headers = nullptr;
  uint8_t* data = nullptr;
  long size = 0;
  if (PEM_read_bio(reader_of(pem).get(), &name, &headers, &data, &size) != 1) return refuse_key();
  const Bytes der(reinterpret_cast<const char*>(data), size);
  OPENSSL_free(name);
  OPENSSL_free(headers);
  OPENSSL_clear_free(data, size);
  if (der.size() > kLongestKey + kRoomForWrapping)
    return fail("its key has more than {} bits", kMostKeyBits);

  const auto info =
      from_der<Owned<PKCS8_PRIV_KEY_INFO, PKCS8_PRIV_KEY_INFO_free>>(der, d2i_PKCS8_PRIV_KEY_INFO);
  const ASN1_OBJECT* algorithm = nullptr;
  const uint8_t* secret = nullptr;
  int secret_size = 0;
  if (!info || PKCS8_pkey_get0(&algorithm, &secret, &secret_size, nullptr, info.get()) != 1)
    return {};
  const int kind = OBJ_obj2nid(algorithm);
  const bool is_cheap = kind == NID_rsaEncryption || kind == NID_rsassaPss ||
                        kind == NID_X9_62_id_ecPublicKey || secret_size <= kLongestExponent;
  return is_cheap ? Result<>() : refuse_key();
}

Result<> add_block(TlsBundle& bundle, ByteView label, ByteView body,
                   std::optional<Bytes> password) {
  const Bytes pem = tidy_pem(label, body);
  const MemoryBio reader = reader_of(pem);
  if (label.ends_with("PRIVATE KEY")) {
    TERCET_TRY(check_key_is_cheap(pem));
    const PrivateKey key(PEM_read_bio_PrivateKey(reader.get(), nullptr, give_password, &password));
    if (key) return add_key(bundle, key);
    if (label.starts_with("ENCRYPTED") || pem.find("DEK-Info:") != Bytes::npos)
      return refuse_encrypted(password);
    return refuse_key();
  }
  if (label == "PKCS7")
    return add_pkcs7(bundle,
                     Pkcs7(PEM_read_bio_PKCS7(reader.get(), nullptr, give_password, &password)));
  if (!label.ends_with("CERTIFICATE")) return {};
  const Certificate certificate(
      PEM_read_bio_X509_AUX(reader.get(), nullptr, give_password, &password));
  if (!certificate) return fail("one of its certificates is damaged");
  add_certificate(bundle, certificate.get());
  return {};
}

}  // namespace

Result<> TlsBundle::add_pem(ByteView text, const std::optional<Bytes>& password) {
  constexpr ByteView kBegin = "-----BEGIN ", kDashes = "-----";
  for (size_t begin = text.find(kBegin); begin != ByteView::npos; begin = text.find(kBegin)) {
    text.remove_prefix(begin + kBegin.size());
    const ByteView label = text.substr(0, text.find(kDashes));
    text.remove_prefix(std::min(text.size(), label.size() + kDashes.size()));
    const size_t end = text.find(fmt::format("-----END {}-----", label));
    if (end == ByteView::npos) return fail("it is cut off: a BEGIN line has no END line");
    const Result<> added = add_block(*this, label, text.substr(0, end), password);
    ERR_clear_error();
    TERCET_TRY(added);
    text.remove_prefix(end);
  }
  return {};
}

Result<> TlsBundle::add_file(ByteView file, const std::optional<Bytes>& password) {
  TlsBundle found;
  if (const Certificate certificate = certificate_from(file)) {
    add_certificate(found, certificate.get());
  } else if (const auto store = from_der<Owned<PKCS12, PKCS12_free>>(file, d2i_PKCS12)) {
    TERCET_TRY(add_pkcs12(found, store.get(), password));
  } else if (const auto bag = from_der<Pkcs7>(file, d2i_PKCS7)) {
    TERCET_TRY(add_pkcs7(found, bag));
  } else if (const PrivateKey plain = key_from(file)) {
    TERCET_TRY(add_key(found, plain));
  } else {
    Bytes text(file);
    std::erase(text, '\0');  // PEM is ASCII, so that is all that UTF-16 adds.
    TERCET_TRY(found.add_pem(text, password));
  }
  if (found.certificates.empty() && found.key.empty())
    return fail("it holds no certificate and no private key, in PEM, DER or PKCS #12");
  return add_pem(found.pem());
}

Bytes TlsBundle::pem() const {
  const MemoryBio out(BIO_new(BIO_s_mem()));
  for (const Bytes& der : certificates) PEM_write_bio_X509(out.get(), certificate_from(der).get());
  if (!key.empty())
    PEM_write_bio_PrivateKey(out.get(), key_from(key).get(), nullptr, nullptr, 0, nullptr, nullptr);
  Bytes text(BIO_ctrl_pending(out.get()), '\0');
  BIO_read(out.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

Result<TlsBundle> TlsBundle::as_client_certificate() const {
  const PrivateKey own_key = key_from(key);
  if (!own_key) return fail("there is no private key: give it with --client-key");
  if (EVP_PKEY_get_bits(own_key.get()) > kMostKeyBits || key.size() > kLongestKey)
    return fail("its key has more than {} bits", kMostKeyBits);
  std::vector<Certificate> left;
  for (const Bytes& der : certificates) left.push_back(certificate_from(der));
  // A file may have a renewed certificate beside the old one.
  std::ranges::stable_sort(left, std::greater(), [](const Certificate& each) {
    return std::pair(is_valid_now(each.get()), expiry_of(each.get()));
  });

  TlsBundle chain{.key = key};
  auto next = std::ranges::find_if(left, [&](const Certificate& each) {
    return X509_check_private_key(each.get(), own_key.get()) == 1;
  });
  while (next != left.end()) {
    const Certificate last = std::move(*next);
    left.erase(next);
    add_certificate(chain, last.get());
    next = std::ranges::find_if(left, [&](const Certificate& each) {
      return X509_check_issued(each.get(), last.get()) == X509_V_OK;
    });
  }
  ERR_clear_error();
  if (chain.certificates.empty()) return fail("no certificate goes with the private key");
  TERCET_TRY(tls_for_partner(chain, {}, nullptr));
  return chain;
}

WallTime TlsBundle::expiry() const {
  TERCET_CHECK(!certificates.empty());
  WallTime latest = WallTime::min();
  for (const Bytes& der : certificates) {
    latest = std::max(latest, expiry_of(certificate_from(der).get()));
    if (!key.empty()) break;
  }
  return latest;
}

Result<std::shared_ptr<Tls>> tls_for_partner(const TlsBundle& client, const TlsBundle& authorities,
                                             const Tls* usual) {
  Result<std::shared_ptr<Tls>> tls = Tls::for_client_that_trusts_nobody();
  TERCET_TRY(tls);
  SSL_CTX* context = (*tls)->context();
  bool is_usable = true;
  if (authorities.certificates.empty() && usual) {
    SSL_CTX_set1_cert_store(context, SSL_CTX_get_cert_store(usual->context()));
  } else {
    X509_STORE* store = SSL_CTX_get_cert_store(context);
    X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
    for (const Bytes& der : authorities.certificates)
      is_usable &= X509_STORE_add_cert(store, certificate_from(der).get()) == 1;
  }
  for (const Bytes& der : client.certificates) {
    const Certificate certificate = certificate_from(der);
    is_usable = is_usable && certificate &&
                (&der == client.certificates.data()
                     ? SSL_CTX_use_certificate(context, certificate.get())
                     : SSL_CTX_add1_chain_cert(context, certificate.get())) == 1;
  }
  if (is_usable && !client.key.empty())
    is_usable = SSL_CTX_use_PrivateKey(context, key_from(client.key).get()) == 1;
  // Some servers ask for the certificate only once they have seen the path.
  if (!client.key.empty()) {
    SSL_CTX_clear_options(context, SSL_OP_NO_RENEGOTIATION);
    SSL_CTX_set_post_handshake_auth(context, 1);
  }
  if (!is_usable) return fail("TLS cannot use it: {}", take_openssl_error());
  return tls;
}

}  // namespace tercet::net
