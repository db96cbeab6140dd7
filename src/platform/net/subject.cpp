#include "platform/net/subject.h"

#include <charconv>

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
  return set_subject(certificate, node.id) &&
         add_field(certificate, NID_title, std::string(name_of(node.role))) &&
         add_field(certificate, NID_localityName, node.machine) &&
         add_field(certificate, NID_description, std::to_string(node.slots));
}

std::optional<NodeIdentity> identity_in(const X509* certificate) {
  const auto role = certificate ? role_named(field_of(certificate, NID_title)) : std::nullopt;
  if (!role) return std::nullopt;
  NodeIdentity node{*role, field_of(certificate, NID_organizationalUnitName),
                    field_of(certificate, NID_localityName)};
  const std::string slots = field_of(certificate, NID_description);
  std::from_chars(slots.data(), slots.data() + slots.size(), node.slots);
  return node;
}

}  // namespace tercet::net
