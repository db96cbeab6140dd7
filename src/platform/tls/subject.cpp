#include "platform/tls/subject.h"

#include <fmt/core.h>

#include <sstream>

namespace tercet::net {
namespace {

bool add_field(X509* certificate, int field, const std::string& text) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1,
                                    0);
}

std::string field_of(const X509* certificate, int field) {
  char text[256] = {};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text, sizeof text);
  return text;
}

}  // namespace

// There is no common name: with authentication on, etcd's JSON gateway refuses a client that has
// one.
bool set_subject(X509* certificate, const std::string& name) {
  return add_field(certificate, NID_organizationName, "Tercet") &&
         add_field(certificate, NID_organizationalUnitName, name);
}

bool set_subject(X509* certificate, const NodeIdentity& node) {
  const auto [slots, memory_mib, mips, cores] = node.most;
  return set_subject(certificate, node.id) &&
         add_field(certificate, NID_title, std::string(name_of(node.role))) &&
         add_field(certificate, NID_localityName, node.machine) &&
         (node.zone.empty() || add_field(certificate, NID_stateOrProvinceName, node.zone)) &&
         add_field(certificate, NID_description,
                   fmt::format("{} {} {} {}", slots, memory_mib, mips, cores));
}

std::optional<NodeIdentity> identity_in(const X509* certificate) {
  const auto role = certificate ? role_named(field_of(certificate, NID_title)) : std::nullopt;
  if (!role) return std::nullopt;
  NodeIdentity node{*role, field_of(certificate, NID_organizationalUnitName),
                    field_of(certificate, NID_localityName)};
  node.zone = field_of(certificate, NID_stateOrProvinceName);
  auto& [slots, memory_mib, mips, cores] = node.most;
  std::istringstream(field_of(certificate, NID_description)) >> slots >> memory_mib >> mips >>
      cores;
  return node;
}

}  // namespace tercet::net
