#include "controller/main/partner_admission.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/exchange/siblings.h"
#include "controller/main/feed_admission.h"
#include "controller/state/spec_size.h"
#include "platform/os/origin_pattern.h"
#include "platform/partners/tls_bundle.h"

namespace tercet::controller {
namespace {

using SecretKind = GuestSecret::Kind;

Result<> check_allowed_call(const std::string& text) {
  const Result<net::OriginPattern> pattern = net::OriginPattern::parse(text);
  TERCET_TRY(pattern);
  if (!pattern->origin.server.host.ends_with(".tercet") ||
      text == fmt::format("http://{}.tercet", sibling_in(text).value_or("")))
    return {};
  return fail(
      "another guest is called at http://NAME.tercet, with its name in lower case, and not at {}",
      text);
}

bool may_call(const std::vector<std::string>& allowed, ByteView text) {
  const Result<net::Origin> origin = net::parse_origin(text);
  return origin && std::ranges::any_of(allowed, [&](const std::string& each) {
           return net::OriginPattern::parse(each).value().covers(*origin);
         });
}

// As a GuestSecret's name.
Result<std::string> secure_origin(ByteView text, const std::vector<std::string>& allowed) {
  if (text.empty()) {
    std::set<std::string> secure;
    for (const std::string& each : allowed) {
      if (const auto origin = net::parse_origin(each); origin && origin->secure)
        secure.insert(origin->text());
    }
    if (secure.size() == 1) return *secure.begin();
    return fail(
        "say which of the origins of --allow-call it is for, as in https://bank.example=FILE");
  }
  if (text.ends_with('/')) text.remove_suffix(1);
  const Result<net::Origin> origin = net::parse_origin(text);
  if (!origin || !origin->secure)
    return fail("it is for one origin, which must be https://HOST or https://HOST:PORT");
  return origin->text();
}

// A renewed certificate may come without its key, which is then that of `former`.
Result<net::TlsBundle> read_bundle(SecretKind kind, ByteView pem, const GuestSecret* former) {
  net::TlsBundle bundle;
  TERCET_TRY(bundle.add_pem(pem));
  if (bundle.certificates.empty()) return fail("there is no certificate");
  if (kind == SecretKind::kCallAuthority) return net::TlsBundle{bundle.certificates};
  if (bundle.key.empty() && former)
    bundle.key = decode<net::TlsBundle>(ByteView(former->value)).value_or(net::TlsBundle{}).key;
  return bundle.as_client_certificate();
}

bool unsets_all(const std::vector<std::string>& unset) {
  return std::ranges::count(unset, api::kUnsetAll) > 0;
}

Result<> change_secrets(SecretKind kind, const std::vector<api::OriginPem>& given,
                        const std::vector<std::string>& unset, Revision& next) {
  std::vector<GuestSecret>& secrets = next.secrets.value;
  std::set<std::string> named;
  for (const std::string& text : unset) {
    if (text == api::kUnsetAll) continue;
    const Result<std::string> origin = secure_origin(text, next.allowed_calls);
    TERCET_TRY(origin);
    erase_secret(secrets, kind, *origin);
    named.insert(*origin);
  }
  for (const auto& [text, pem] : given) {
    const Result<std::string> origin = secure_origin(text, next.allowed_calls);
    TERCET_TRY(origin);
    if (!may_call(next.allowed_calls, *origin))
      return fail("the guest may not call {}: give it with --allow-call too", *origin);
    if (!named.insert(*origin).second) return fail("{} is given twice", *origin);
    const Result<net::TlsBundle> bundle =
        read_bundle(kind, pem, find_secret(secrets, kind, *origin));
    if (!bundle) return fail("for {}, {}", *origin, bundle.error().message);
    const WallTime expires = bundle->expiry();
    if (expires.time_since_epoch() < std::chrono::system_clock::now().time_since_epoch()) {
      return fail("the certificate for {} expired on {:%F}", *origin,
                  fmt::gmtime(static_cast<std::time_t>(expires.time_since_epoch() / 1s)));
    }
    erase_secret(secrets, kind, *origin);
    secrets.push_back({kind, *origin, encode(*bundle), expires});
  }
  std::erase_if(secrets, [&](const GuestSecret& each) {
    return each.kind == kind && (!may_call(next.allowed_calls, each.name) ||
                                 (unsets_all(unset) && !named.contains(each.name)));
  });
  return {};
}

// A wrong name is not repeated, since it may be a value that was put in the wrong place.
Result<> change_program_secrets(const api::PartnerChanges& asked,
                                std::vector<GuestSecret>& secrets) {
  constexpr size_t kLongestName = 64;
  const auto is_of_name = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '_' || letter == '-' || letter == '.';
  };
  std::set<std::string> named(asked.unset_secrets.begin(), asked.unset_secrets.end());
  for (const std::string& name : named) erase_secret(secrets, SecretKind::kForProgram, name);
  if (unsets_all(asked.unset_secrets))
    std::erase_if(secrets, [](const auto& each) { return each.kind == SecretKind::kForProgram; });
  for (const auto& [name, base64] : asked.secrets) {
    if (name.empty() || name.size() > kLongestName || !std::ranges::all_of(name, is_of_name))
      return fail("a secret's name is 1 to {} letters, digits, _, - or .", kLongestName);
    if (!named.insert(name).second) return fail("the secret {} is given twice", name);
    Bytes value;
    if (!absl::Base64Unescape(base64, &value)) return fail("the secret {} is not in base64", name);
    if (value.empty()) return fail("the secret {} is empty", name);
    erase_secret(secrets, SecretKind::kForProgram, name);
    secrets.push_back({SecretKind::kForProgram, name, std::move(value)});
  }
  return {};
}

// Each certificate is looked for among all the origins. The settings have room for under 100.
Result<> check_lists_are_short(const api::PartnerChanges& asked, const Revision& next) {
  constexpr size_t kMostCertificates = 256;
  TERCET_TRY(check_size_of_settings({.env = next.env, .allowed_calls = next.allowed_calls}));
  if (std::max({asked.client_certs.size(), asked.call_authorities.size(),
                asked.unset_client_certs.size(), asked.unset_call_authorities.size()}) >
      kMostCertificates) {
    return fail("name at most {} origins for certificates in one command", kMostCertificates);
  }
  return {};
}

// Requires: change_partners() has accepted `name`.
std::string label_of(SecretKind kind, const std::string& name,
                     const std::vector<std::string>& allowed) {
  const bool is_origin = kind != SecretKind::kForProgram;
  return GuestSecret{kind, is_origin ? secure_origin(name, allowed).value() : name}.label();
}

std::map<SecretKind, std::vector<std::string>> unset_by_kind(const api::PartnerChanges& asked) {
  return {{SecretKind::kClientCertificate, asked.unset_client_certs},
          {SecretKind::kCallAuthority, asked.unset_call_authorities},
          {SecretKind::kForProgram, asked.unset_secrets}};
}

}  // namespace

Result<> check_unset_are_held(const api::PartnerChanges& asked,
                              const std::vector<std::string>& labels,
                              const std::vector<std::string>& allowed) {
  for (const auto& [kind, names] : unset_by_kind(asked)) {
    const std::string prefix = GuestSecret{kind}.label();
    const auto may_be_meant = [&](const std::string& label) { return label.starts_with(prefix); };
    if (std::ranges::none_of(labels, may_be_meant)) continue;
    for (const std::string& name : names) {
      if (name == api::kUnsetAll || std::ranges::count(labels, label_of(kind, name, allowed)) > 0)
        continue;
      return fail("--unset-{} names one that the guest does not have, so nothing was changed",
                  GuestSecret{kind}.option());
    }
  }
  return {};
}

Result<> change_partners(const api::PartnerChanges& asked, Revision& next) {
  TERCET_TRY(check_lists_are_short(asked, next));
  for (const std::string& origin : next.allowed_calls) TERCET_TRY(check_allowed_call(origin));
  CallSettings& calls = next.calls.value;
  calls.overlap = asked.overlap.value_or(calls.overlap);
  const std::set<ByteView> allowed(next.allowed_calls.begin(), next.allowed_calls.end());
  std::erase_if(calls.public_only, [&](ByteView origin) { return !allowed.contains(origin); });
  calls.open_calls = asked.open_calls.value_or(calls.open_calls);
  TERCET_TRY(calls.check());
  if (const std::optional<double> seconds = asked.reply_timeout_s) {
    constexpr int kMost = CallSettings::kLongestReplyTimeout / 1s;
    if (*seconds < 1 || *seconds > kMost)
      return fail("--reply-timeout must be from 1 to {} s", kMost);
    calls.reply_timeout = from_milliseconds(*seconds * 1000);
  }
  Result<> done = change_secrets(SecretKind::kClientCertificate, asked.client_certs,
                                 asked.unset_client_certs, next);
  if (!done) return fail("--client-cert: {}", done.error().message);
  done = change_secrets(SecretKind::kCallAuthority, asked.call_authorities,
                        asked.unset_call_authorities, next);
  if (!done) return fail("--call-authority: {}", done.error().message);
  TERCET_TRY(change_program_secrets(asked, next.secrets.value));
  calls.feed.value = asked.feed.value_or(calls.feed.value);
  return check_feed(next);
}

Result<> change_partners(const api::PartnerChanges& asked, GuestSpec& spec) {
  Revision next = revision_of(spec);
  TERCET_TRY(change_partners(asked, next));
  spec = revised(spec, next);
  return {};
}

Result<> allow_for_tenant(const std::vector<std::string>& origins,
                          const std::vector<std::string>& granted,
                          const std::vector<std::string>& rules, CallSettings& calls) {
  std::vector<net::OriginPattern> classes;
  for (const std::string& text : rules) {
    if (auto rule = net::OriginPattern::parse(text)) classes.push_back(std::move(*rule));
  }
  const std::set<ByteView> settled(granted.begin(), granted.end());
  std::set<std::string> public_only(calls.public_only.begin(), calls.public_only.end());
  for (const std::string& origin : origins) {
    if (settled.contains(origin) || sibling_in(origin)) continue;
    const net::OriginPattern wanted = net::OriginPattern::parse(origin).value();
    bool is_named = false, is_in_a_class = false;
    for (const net::OriginPattern& rule : classes) {
      if (rule.covers(wanted)) (rule.has_any_host ? is_in_a_class : is_named) = true;
    }
    if (is_named) continue;
    if (!is_in_a_class)
      return fail("the operator must first allow calls to {}, with --tenant-call", origin);
    if (public_only.insert(origin).second) calls.public_only.push_back(origin);
  }
  return {};
}

Result<> restore_partners(const api::Provenance& backup, const api::PartnerChanges& asked,
                          ByteView cluster_key, GuestSpec& spec) {
  spec.calls.value.public_only = backup.public_only;
  spec.secrets = {
      cluster::decrypt_from_backup(from_hex(backup.encrypted_secrets), cluster_key, spec.tenant)};
  TERCET_TRY(change_partners(asked, spec));
  TERCET_TRY(check_unset_are_held(asked, backup.secrets, spec.allowed_calls));

  std::set<std::string> missing(backup.secrets.begin(), backup.secrets.end());
  for (const GuestSecret& secret : spec.secrets.value) missing.erase(secret.label());
  for (const auto& [kind, unset] : unset_by_kind(asked)) {
    const std::string prefix = GuestSecret{kind}.label();
    for (const std::string& name : unset) {
      if (name == api::kUnsetAll) {
        std::erase_if(missing, [&](const std::string& label) { return label.starts_with(prefix); });
      } else {
        missing.erase(label_of(kind, name, spec.allowed_calls));
      }
    }
  }
  if (missing.empty()) return {};
  return fail(
      "only the cluster and the tenant that made a backup can read its secrets: give --{0}=FILE "
      "again, or --unset-{0}",
      *missing.begin());
}

}  // namespace tercet::controller
