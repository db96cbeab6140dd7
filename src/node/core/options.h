// The settings that hosts, gateways and controllers share.
#pragma once

#include <string>
#include <vector>

#include "common/base/ids.h"

namespace tercet::node {

struct NodeOptions {
  std::string id;
  std::string machine;  // Empty for what its certificate says, or else this machine's name.
  std::string zone;     // Empty for what its certificate says, if anything.
  Address listen;
  Address admin;          // Empty for the port after `listen`'s.
  std::string advertise;  // The name by which others reach it. Empty for the one listened on.
  std::vector<std::string> etcd;  // Not for a host,
  std::vector<Address> join;      // which reaches it through these.
  std::string credentials;        // The node's folder: see credentials.h.
  // Takes only the tokens from the credentials. It saves TLS between nodes, which with OpenSSL's
  // records was 8% of a host's CPU and 10% of a gateway's; with today's it was not measured. It is
  // off because nodes then cannot tell who speaks, or keep it secret. Turn it on only on loopback,
  // to measure or to read the traffic. See journal/a-hosts-turn.md.
  bool no_tls = false;
  // May listen beyond loopback in the clear, or with no token. It spares a trial its credentials,
  // and gains no speed beyond `no_tls`. It is off because whoever reaches a port then rules the
  // cluster. Turn it on only on a network of your own with no real guest. It has no journal entry.
  bool insecure = false;
  // Obeys `tercet inject`, so faults can be tried on real processes. There is no gain to measure.
  // It is off because the operator's token could then stall nodes and flip their bits. Turn it on
  // in test clusters, as `tercet up` does. See journal/denying-the-cpu.md.
  bool allow_inject = false;
  // Empty to refuse to record. With a folder, `tercet audit` can check the promises on this node's
  // own trace. It is off because a trace takes CPU and disk, by how much was not measured, and
  // tells of the hosts' timing. Turn it on for a test or an audit. See
  // journal/auditing-incomplete-records.md.
  std::string record_dir;
};

}  // namespace tercet::node
