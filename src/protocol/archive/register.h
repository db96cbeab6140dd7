// The register as archivers keep it, and what the leader says to them about it. See
// controller/state/register.h for what is in it.
//
//   leader                  archiver
//   ClaimRegister   ->                  once in a term, until most of each set have granted it
//                   <-      its copy
//   StoreRegister   ->                  first the whole, and then what has changed
//                   <-      its mark    once that is durable
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "protocol/archive/quorum.h"

namespace tercet::archive {

// Of two copies of one register, the one with the higher mark has every confirmed change.
struct RegisterMark {
  uint64_t term = 0;     // Of the claim under which it was written. Zero if there is no register.
  int64_t revision = 0;  // Of that leader's etcd.

  auto operator<=>(const RegisterMark&) const = default;
  TERCET_FIELDS(term, revision)
};

struct RegisterEntry {
  std::string key;
  std::optional<Bytes> value;  // Empty for a deletion.

  TERCET_FIELDS(key, value)
};

struct RegisterCopy {
  RegisterMark mark;
  std::string keepers;  // The set of which most must have a change.
  // A random id for each register that has gone into this one. The marks of two copies can be
  // compared only if they have an origin in common.
  std::vector<std::string> origins;
  std::vector<RegisterEntry> entries;  // In key order.
  // It came from S3, through a damaged journal, or from too few peers after a lost disk.
  bool may_be_behind = false;

  bool exists() const { return mark.term > 0; }
  bool vouches() const { return exists() && !may_be_behind; }
  TERCET_FIELDS(mark, keepers, origins, entries, may_be_behind)
};

struct KeptRegister {
  uint64_t promised = 0;  // No earlier term is heard.
  RegisterCopy copy;

  TERCET_FIELDS(promised, copy)
};

// An archiver grants each term once. Term zero only reads.
struct ClaimRegister {
  struct Answer {
    SetView view;
    bool is_granted = false;
    KeptRegister kept;
    TERCET_FIELDS(view, is_granted, kept)
  };
  std::string site;  // The leader of a site that the archiver has left is not heard.
  uint64_t term = 0;
  TERCET_FIELDS(site, term)
};

struct StoreRegister {
  struct Answer {
    SetView view;
    uint64_t promised = 0;
    RegisterMark mark;
    TERCET_FIELDS(view, promised, mark)
  };
  std::string site;
  // If it is given, `copy` has only the entries that have changed since.
  std::optional<RegisterMark> after;
  RegisterCopy copy;
  TERCET_FIELDS(site, after, copy)
};

}  // namespace tercet::archive
