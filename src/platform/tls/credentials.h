// A cluster's own certificate authority. Every file that it writes is for its owner's eyes only.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/base/identity.h"
#include "common/base/result.h"
#include "platform/tls/tls.h"

namespace tercet::net {

constexpr int kValidDays = 3650;

// Writes NAME.crt and NAME.key in `folder`, for `hosts` (DNS names or IP addresses). They serve
// for a server and for a client, but not for a link. The authority is the folder's ca.crt
// and ca.key, which are made if they are missing. If ca.crt holds two, the first signs.
Result<TlsFiles> issue_certificate(const std::filesystem::path& folder, const std::string& name,
                                   const std::vector<std::string>& hosts);

// The same for a node, whose links it opens. It writes the certificate and the key of `into`.
Result<> certify_node(const std::filesystem::path& folder, const NodeIdentity& node,
                      const std::vector<std::string>& hosts, const TlsFiles& into);
// Gives the holder of `files` a new key, and a certificate for `days` that says what its last did.
Result<> certify_again(const std::filesystem::path& folder, const TlsFiles& files, int days);
// Writes ca.crt and ca.key in `folder`, unless they are there.
Result<> make_authority(const std::filesystem::path& folder);
// Has the authority in `former` certify the one in `next`, and writes that to endorsement_in(next).
// Gateways show it behind their own certificates, so that a client which trusts only the former
// still accepts them. Nothing is written if the former can certify no authority, as those of 0.3.0.
Result<> endorse_authority(const std::filesystem::path& former, const std::filesystem::path& next);
std::filesystem::path endorsement_in(const std::filesystem::path& folder);
Result<NodeIdentity> read_identity(const std::filesystem::path& certificate);

// Where issue_certificate() puts them.
TlsFiles certificate_files(const std::filesystem::path& folder, const std::string& name);
// Two files cannot be replaced at once, so a key's file has its certificate too, and whoever uses
// the key reads both from there. A key that has none with it keeps the other file.
TlsFiles matching_pair(TlsFiles written);

}  // namespace tercet::net
