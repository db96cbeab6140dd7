// Puts back the cluster::LastingRecords that archivers have kept of a lost etcd.
#pragma once

#include "cluster/archive/archiver_poll.h"
#include "controller/state/lasting_writer.h"

namespace tercet::controller {

// The value of a key under keys::kRevoked. It names the cluster's credentials, since under others
// the same id is another node.
Bytes revocation_under(ByteView seal_key);

struct LostRecords {
  const cluster::Context& context;
  const cluster::Mirror& mirror;
  CommitChain& chain;
  LastingWriter& lasting;

  // It may be repeated, with any copy: none takes a later record's place.
  void put_back(const archive::SiteRecords& site) const;

 private:
  bool still_holds(const std::string& node, ByteView revocation) const;
};

}  // namespace tercet::controller
