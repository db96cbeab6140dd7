// Which register a leader goes on with, given etcd's copy and those of most of some sets.
#pragma once

#include "protocol/archive/register.h"

namespace tercet::controller {

struct RegisterCopies {
  archive::RegisterCopy own;
  std::vector<archive::RegisterCopy> archivers;
  std::string site;  // The id of that etcd, which its copies share.
};

// For the register that is made from that site's etcd. See RegisterCopy::origins.
std::string first_origin(const std::string& site, ByteView random);

// The copy with the highest mark of those that share an origin with `own`, or of all if `own` does
// not exist. It is merged with the copies that it cannot replace, such as those of a lost site
// whose archivers have joined, and gets what etcd was given while it had no archivers.
archive::RegisterCopy choose_register(RegisterCopies copies);

// Whether `chosen` is sure to have every confirmed change, by the copies of most of its keepers.
bool is_vouched_for(const archive::RegisterCopy& chosen, const std::string& keepers,
                    const std::vector<archive::RegisterCopy>& copies, size_t set_size);

// For a register that may lack confirmed changes. What could have been withdrawn or used up since
// is dropped: tenants' tokens, and the right to continue from a final backup.
void void_grants(archive::RegisterCopy& copy);

}  // namespace tercet::controller
