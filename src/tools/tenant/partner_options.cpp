#include "tools/tenant/partner_options.h"

#include <map>

#include "cluster/api/token_text.h"
#include "platform/partners/tls_bundle.h"
#include "tools/tenant/secrets.h"

namespace tercet::cli {
namespace {

constexpr char kPartnersTitle[] = "Partners";

// All the files for one origin make one PEM text.
Result<> read_pems(const std::vector<std::string>& arguments, const std::optional<Bytes>& password,
                   std::vector<api::OriginPem>& into) {
  std::map<std::string, net::TlsBundle> by_origin;
  for (const std::string& argument : arguments) {
    const size_t equals = argument.find('=');
    const bool has_origin = equals != std::string::npos && argument.find("://") < equals;
    const std::string path = has_origin ? argument.substr(equals + 1) : argument;
    if (path.find("-----BEGIN") != std::string::npos)
      return fail("a certificate or a key is given as the name of its file, or - for stdin");
    const Result<Bytes> file = read_secret(path);
    TERCET_TRY(file);
    const Result<> added =
        by_origin[has_origin ? argument.substr(0, equals) : ""].add_file(*file, password);
    if (!added) return fail("cannot use {}: {}", path, added.error().message);
  }
  for (const auto& [origin, bundle] : by_origin) into.push_back({origin, bundle.pem()});
  return {};
}

}  // namespace

void PartnerOptions::add_to(Command command) {
  command.option("--secret", &secrets_, "A secret for the program to read. The file - is stdin")
      .value_name("NAME=FILE");
  command.option("--feed", &feed_, "Post the store's commits there. --allow-call must cover it")
      .not_empty()
      .value_name("URL");
  Command group = command.group(kPartnersTitle);
  group
      .option("--client-cert", &certificates_,
              "A certificate to show to that origin, in PEM, DER or PKCS #12")
      .value_name("[ORIGIN=]FILE");
  group.option("--client-key", &keys_, "Its private key, unless that is in the same file")
      .value_name("[ORIGIN=]FILE");
  group.option("--client-key-password-file", &password_file_, "If the key is encrypted. - is stdin")
      .value_name("FILE");
  group.option("--call-authority", &authorities_, "Trust only these certificates for that origin")
      .value_name("[ORIGIN=]FILE");
  group.flag("--overlap", overlap_,
             "Obsolete: programs never overlap. It only says that the store is enough");
  group.option("--open-calls", &changes_.open_calls,
               "The most calls that may be open, usually 50000. Requests wait at a quarter of it");
  group.option("--reply-timeout", Command::Milliseconds{&reply_timeout_ms_},
               "A client that has had no reply for this long gets 504. Usually 10s");
}

void PartnerOptions::add_unset_options_to(Command command) {
  command.option("--unset-secret", &changes_.unset_secrets, "Removes one, or with * all others")
      .value_name("NAME");
  command.flag("--no-feed", no_feed_, "It has no feed");
  Command group = command.group(kPartnersTitle);
  group.flag("--no-overlap", no_overlap_, "Takes back --overlap");
  group
      .option("--unset-client-cert", &changes_.unset_client_certs,
              "Show that origin no certificate")
      .value_name("ORIGIN");
  group
      .option("--unset-call-authority", &changes_.unset_call_authorities,
              "Trust the usual authorities for it")
      .value_name("ORIGIN");
}

Result<> PartnerOptions::read(api::PartnerChanges& into) const {
  into = changes_;
  if (overlap_ && no_overlap_) return fail("give only one of --overlap and --no-overlap");
  if (overlap_) {
    fmt::print(stderr,
               "--overlap is obsolete: the old program always finishes first. Use stored calls so "
               "that no upgrade waits for a partner, and --restart-on-crash in its place.\n");
  }
  if (overlap_ || no_overlap_) into.overlap = overlap_;
  if (!feed_.empty() && no_feed_) return fail("give only one of --feed and --no-feed");
  if (!feed_.empty() || no_feed_) into.feed = feed_;
  if (reply_timeout_ms_) into.reply_timeout_s = *reply_timeout_ms_ / 1000;
  for (const std::string& argument : secrets_) {
    const size_t equals = argument.find('=');
    if (equals == std::string::npos) return fail("--secret takes NAME=FILE");
    const auto secret = read_named_secret(argument.substr(0, equals), argument.substr(equals + 1));
    TERCET_TRY(secret);
    into.secrets.push_back(*secret);
  }
  std::optional<Bytes> password;
  if (!password_file_.empty()) {
    const Result<Bytes> file = read_secret(password_file_);
    TERCET_TRY(file);
    password = api::first_line_of(*file);
  }
  std::vector<std::string> own = certificates_;
  own.insert(own.end(), keys_.begin(), keys_.end());
  TERCET_TRY(read_pems(own, password, into.client_certs));
  return read_pems(authorities_, password, into.call_authorities);
}

}  // namespace tercet::cli
