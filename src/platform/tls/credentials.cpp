#include "platform/tls/credentials.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "common/base/files.h"
#include "platform/tls/certificate.h"
#include "platform/tls/subject.h"

namespace tercet::net {
namespace {

using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Bio = Owned<BIO, BIO_free_all>;

constexpr char kAuthorityName[] = "ca";

struct Identity {
  Key key;
  Certificate certificate;
};

struct CertificateExtension {
  int id;
  std::string value;  // As in OpenSSL's configuration files.
};

bool set_random_serial(X509* certificate) {
  const Owned<BIGNUM, BN_free> serial(BN_new());
  return BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
         BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate));
}

bool add_extensions(X509* certificate, X509* issuer,
                    const std::vector<CertificateExtension>& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!extension || !X509_add_ext(certificate, extension.get(), -1)) return false;
  }
  return true;
}

// The subject of a certificate that is being replaced, with its uses and its names.
bool set_subject(X509* certificate, X509* former) {
  for (const int kept : {NID_ext_key_usage, NID_subject_alt_name}) {
    const int at = X509_get_ext_by_NID(former, kept, -1);
    if (at >= 0 && !X509_add_ext(certificate, X509_get_ext(former, at), -1)) return false;
  }
  return X509_set_subject_name(certificate, X509_get_subject_name(former));
}
using net::set_subject;

// Signs it itself if there is no issuer.
template <class Subject>
Result<Identity> create(const Subject& subject, const std::vector<CertificateExtension>& extensions,
                        const Identity* issuer, int days = kValidDays,
                        Key key = Key(EVP_EC_gen("P-256"))) {
  Identity made{std::move(key), Certificate(X509_new())};
  if (!issuer) issuer = &made;
  X509* certificate = made.certificate.get();
  // It is valid from yesterday, for machines whose clocks are behind.
  const bool done =
      made.key && certificate && X509_set_version(certificate, X509_VERSION_3) &&
      set_random_serial(certificate) && set_subject(certificate, subject) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) &&
      X509_set_pubkey(certificate, made.key.get()) &&
      add_extensions(certificate, issuer->certificate.get(), extensions) &&
      X509_sign(certificate, issuer->key.get(), EVP_sha256());
  if (!done) return fail("cannot make a certificate: {}", take_openssl_error());
  return made;
}

ByteView contents(const Bio& memory) {
  char* start = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &start);
  return {start, static_cast<size_t>(size)};
}

// `endorsement` may be null.
Result<> save(const Identity& identity, const TlsFiles& files, const X509* endorsement = nullptr) {
  const Bio key(BIO_new(BIO_s_secmem()));
  const Bio certificate(BIO_new(BIO_s_mem()));
  if (!PEM_write_bio_PrivateKey(key.get(), identity.key.get(), nullptr, nullptr, 0, nullptr,
                                nullptr) ||
      !PEM_write_bio_X509(certificate.get(), identity.certificate.get()) ||
      (endorsement && !PEM_write_bio_X509(certificate.get(), endorsement))) {
    return fail("cannot encode {}: {}", files.certificate.string(), take_openssl_error());
  }
  TERCET_TRY(write_private_file(files.key, Bytes(contents(key)) + Bytes(contents(certificate))));
  return write_private_file(files.certificate, contents(certificate));
}

Result<Identity> load(const TlsFiles& written) {
  const TlsFiles files = matching_pair(written);
  const Bio key(BIO_new_file(files.key.c_str(), "r"));
  const Bio certificate(BIO_new_file(files.certificate.c_str(), "r"));
  if (key && certificate) {
    Identity loaded{Key(PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr)),
                    Certificate(PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr))};
    if (loaded.key && loaded.certificate) return loaded;
  }
  return fail("cannot read {} and {}: {}", files.certificate.string(), files.key.string(),
              take_openssl_error());
}

// Only gateways have clients. An endorsement of another authority than the signer is left out.
Result<> save_issued(const Identity& made, const std::filesystem::path& folder,
                     const Identity& authority, const TlsFiles& into) {
  const std::optional<NodeIdentity> node = identity_in(made.certificate.get());
  if (!node || node->role != Role::kGateway) return save(made, into);
  const auto endorsement = read_certificates(endorsement_in(folder));
  const bool fits = endorsement && EVP_PKEY_eq(X509_get0_pubkey(endorsement->front().get()),
                                               authority.key.get()) == 1;
  return save(made, into, fits ? endorsement->front().get() : nullptr);
}

// `below` is how many authorities may stand between it and a holder.
std::vector<CertificateExtension> extensions_of_authority(int below) {
  return {{NID_basic_constraints, fmt::format("critical,CA:TRUE,pathlen:{}", below)},
          {NID_key_usage, "critical,keyCertSign"},
          {NID_subject_key_identifier, "hash"}};
}

Result<Identity> authority_in(const std::filesystem::path& folder) {
  const TlsFiles files = certificate_files(folder, kAuthorityName);
  if (std::error_code ignored; std::filesystem::exists(files.certificate, ignored)) {
    return load(files);
  }
  // A server tells which authorities it trusts only by their names, so no two have the same.
  Bytes mark(4, '\0');
  RAND_bytes(reinterpret_cast<uint8_t*>(mark.data()), std::ssize(mark));
  Result<Identity> made = create("authority " + to_hex(mark), extensions_of_authority(1), nullptr);
  TERCET_TRY(made);
  TERCET_TRY(make_private_folder(folder));
  TERCET_TRY(save(*made, files));
  return made;
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> numbers(a2i_IPADDRESS(host.c_str()));
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", numbers ? "IP" : "DNS", host);
  }
  return names;
}

// etcd's JSON gateway dials its own member, with the server's certificate.
constexpr char kBothUses[] = "serverAuth,clientAuth";

std::vector<CertificateExtension> extensions_of_holder() {
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_authority_key_identifier, "keyid"}};
}

template <class Subject>
Result<> issue(const std::filesystem::path& folder, const Subject& subject, const char* uses,
               const std::vector<std::string>& hosts, const TlsFiles& into) {
  const Result<Identity> authority = authority_in(folder);
  TERCET_TRY(authority);
  std::vector<CertificateExtension> extensions = extensions_of_holder();
  extensions.push_back({NID_ext_key_usage, uses});
  if (!hosts.empty()) extensions.push_back({NID_subject_alt_name, alternative_names(hosts)});
  return create(subject, extensions, &*authority).and_then([&](const Identity& made) {
    return save_issued(made, folder, *authority, into);
  });
}

}  // namespace

TlsFiles certificate_files(const std::filesystem::path& folder, const std::string& name) {
  return {folder / fmt::format("{}.crt", kAuthorityName), folder / (name + ".crt"),
          folder / (name + ".key")};
}

TlsFiles matching_pair(TlsFiles written) {
  if (read_certificates(written.key)) written.certificate = written.key;
  return written;
}

Result<TlsFiles> issue_certificate(const std::filesystem::path& folder, const std::string& name,
                                   const std::vector<std::string>& hosts) {
  if (name == kAuthorityName) return fail("'{}' is the authority's name: choose another", name);
  TlsFiles files = certificate_files(folder, name);
  TERCET_TRY(issue(folder, name, kBothUses, hosts, files));
  return files;
}

Result<> certify_node(const std::filesystem::path& folder, const NodeIdentity& node,
                      const std::vector<std::string>& hosts, const TlsFiles& into) {
  // etcd lets in any client that the authority has certified as one, so a host is not.
  return issue(folder, node, node.role == Role::kHost ? "serverAuth" : kBothUses, hosts, into);
}

Result<> certify_again(const std::filesystem::path& folder, const TlsFiles& files, int days) {
  const auto former = read_certificates(files.certificate);
  TERCET_TRY(former);
  const Result<Identity> authority = load(certificate_files(folder, kAuthorityName));
  TERCET_TRY(authority);
  return create(former->front().get(), extensions_of_holder(), &*authority, days)
      .and_then([&](const Identity& made) { return save_issued(made, folder, *authority, files); });
}

Result<> make_authority(const std::filesystem::path& folder) {
  return authority_in(folder).map([](const Identity&) {});
}

Result<> endorse_authority(const std::filesystem::path& former, const std::filesystem::path& next) {
  const Result<Identity> issuer = load(certificate_files(former, kAuthorityName));
  // An authority whose key is lost can still be replaced.
  if (!issuer || X509_get_pathlen(issuer->certificate.get()) == 0) return {};
  Result<Identity> subject = load(certificate_files(next, kAuthorityName));
  TERCET_TRY(subject);
  std::vector<CertificateExtension> extensions = extensions_of_authority(0);
  extensions.push_back({NID_authority_key_identifier, "keyid"});
  const Result<Identity> made =
      create(subject->certificate.get(), extensions, &*issuer, kValidDays, std::move(subject->key));
  TERCET_TRY(made);
  const Bio text(BIO_new(BIO_s_mem()));
  if (!PEM_write_bio_X509(text.get(), made->certificate.get()))
    return fail("cannot encode a certificate: {}", take_openssl_error());
  return write_private_file(endorsement_in(next), contents(text));
}

std::filesystem::path endorsement_in(const std::filesystem::path& folder) {
  return folder / "ca-endorsement.pem";
}

Result<NodeIdentity> read_identity(const std::filesystem::path& certificate) {
  const auto read = read_certificates(certificate);
  TERCET_TRY(read);
  if (auto node = identity_in(read->front().get())) return std::move(*node);
  return fail("{} names no node", certificate.string());
}

}  // namespace tercet::net
