// Decides what an archiver gains by taking a stopped guest from another of its set.
//
// The problem: a1 and a2 confirm entry 20, while a3 has only 5. Then a1 loses its disk. If it
// copied a3 and vouched for that, a restore from a1 and a3 would be a continuation without 15
// entries. So it vouches only for the longest of so many witnesses that every quorum has one of
// them. Until it has heard those, it keeps what it gets as a mere copy.

#pragma once

#include "protocol/archive/messages.h"

namespace tercet::archive {

// An archiver's set, as etcd lists it.
struct OwnSet {
  std::string self;
  size_t size = 1;
  std::vector<ArchiverAddress> peers;
};

struct PeerCopy {
  ArchiverAddress peer;
  CopySummary copy;
};

struct RefillTerms {
  bool vouches = false;
  Roster roster;
  uint64_t generation = 0;
};

// Empty if `own` is as good. `offered` is one of `all`, which are of one succession.
std::optional<RefillTerms> terms_of_refill(const OwnSet& set, const std::optional<CopySummary>& own,
                                           const CopySummary& offered,
                                           const std::vector<PeerCopy>& all);

}  // namespace tercet::archive
