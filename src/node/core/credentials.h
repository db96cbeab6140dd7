// A cluster's secrets, each readable by its owner only:
//
//   ca.crt, ca.key, operator.token,   stay with the operator
//   seal.key, log.key, archive.key
//   nodes/ID/                         goes to that node's machine, for its --credentials:
//     ca.crt, node.crt, node.key      the certificate says who it is
//     operator.hashes, viewer.hashes  of the tokens that its admin port takes, one on each line
//     nodes.key, seal.key             only a controller's: see cluster/api/tokens.h and
//                                     controller/state/seal.h
//     log.key                         only a gateway's: see protocol/core/authenticator.h
//     archive.key                     only an archiver's: see archiver/store/sealed_file.h
//     revoked                         is there once `tercet revoke` has been run
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/identity.h"
#include "common/base/result.h"
#include "platform/tls/tls.h"

namespace tercet::node {

std::string draw_token();
// What is stored and compared in a token's place.
std::string hash_token(ByteView token);
// What the history calls it.
inline std::string name_token(ByteView token) { return hash_token(token).substr(0, 8); }

// Whom an admin port lets in. With no operators, every caller is one.
struct TokenHashes {
  std::set<std::string> operators;
  std::set<std::string> viewers;
};

// The folder of one node.
struct Credentials {
  std::filesystem::path folder;

  // node.crt, node.key and ca.crt, whatever they hold.
  net::TlsFiles written_files() const;
  // What to read: a key and a certificate that match, even if their replacement was interrupted.
  net::TlsFiles tls_files() const;
  Result<NodeIdentity> identity() const;
  Result<TokenHashes> token_hashes() const;
  Result<std::string> key_to_nodes() const;
  Result<std::string> seal_key() const;
  Result<std::string> log_key() const;
  Result<std::string> archive_key() const;
  // It changes with any step of a rotation.
  std::string digest() const;

  // Only in the operator's copy, where it keeps the node from being certified or started again.
  bool is_revoked() const;
  Result<> mark_revoked() const;

  // The node takes each of these and what is derived from it, and a controller uses the first.
  Result<> admit(const NodeIdentity& node, const std::vector<std::string>& operator_tokens) const;
};

// The operator's folder.
struct ClusterCredentials {
  std::filesystem::path folder;

  std::filesystem::path authority() const;
  // There are two while one replaces the other. Commands use the first.
  Result<std::vector<std::string>> operator_tokens() const;
  Result<std::string> operator_token() const;
  // Also in every node's folder.
  Result<> set_operator_tokens(const std::vector<std::string>& tokens) const;
  Result<> set_authorities(ByteView certificates) const;

  // Those that are not revoked.
  Result<std::vector<NodeIdentity>> nodes() const;
  Credentials of(const std::string& node) const { return {folder / "nodes" / node}; }

  // Certifies the node for `addresses` and loopback. What the cluster lacks is made first.
  Result<> issue(const NodeIdentity& node, std::vector<std::string> addresses) const;
};

}  // namespace tercet::node
