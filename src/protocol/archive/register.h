// The register as archivers keep it, and what the leader says to them about it. See
// controller/state/register.h for what is in it.
//
//   leader                  archiver
//   AskForRegister  ->                  once in a term, until most of each set have granted it
//                   <-      where its copy differs from the leader's
//   ReadRegister    ->                  while that does not fit in one answer
//   OfferRegister   ->                  first where the two differ, and then what has changed
//                   <-      its mark    once that is durable
//
// The register has tens of megabytes after a month, and no message carries it whole. See
// register_patch.h for how two copies are compared.
#pragma once

#include <algorithm>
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
  std::optional<SharedBytes> value;  // Empty for a deletion.

  TERCET_FIELDS(key, value)
};

struct RegisterCopy {
  RegisterMark mark;
  std::string keepers;  // The set of which most must have a change.
  // A random id for each register that has gone into this one, and for each time that it may have
  // lost changes. The marks of two copies can be compared only if they have an origin in common.
  std::vector<std::string> origins;
  std::vector<RegisterEntry> entries;  // In key order.
  // It came from S3, through a damaged journal, or from too few peers after a lost disk.
  bool may_be_behind = false;

  bool exists() const { return mark.term > 0; }
  bool vouches() const { return exists() && !may_be_behind; }
  bool has_origin_of(const RegisterCopy& other) const {
    return std::ranges::find_first_of(origins, other.origins) != origins.end();
  }
  // It is another register, so neither may replace the other. Only a leader can merge them.
  bool is_foreign_to(const RegisterCopy& other) const {
    return exists() && other.exists() && !has_origin_of(other);
  }
  TERCET_FIELDS(mark, keepers, origins, entries, may_be_behind)
};

struct KeptRegister {
  uint64_t promised = 0;  // No earlier term is heard.
  RegisterCopy copy;

  TERCET_FIELDS(promised, copy)
};

// A checksum of each part of a copy. A key's hash says in which part it is.
struct RegisterDigests {
  uint64_t seed = 0;  // One that no tenant could foresee when it chose its names.
  std::vector<uint64_t> parts;

  bool operator==(const RegisterDigests&) const = default;
  TERCET_FIELDS(seed, parts)
};

// All the entries of some parts.
struct RegisterPatch {
  std::vector<uint32_t> parts;
  std::vector<RegisterEntry> entries;  // In key order.
  bool is_last = false;                // No other part differs.

  TERCET_FIELDS(parts, entries, is_last)
};

// These two are what an archiver records.

struct ClaimRegister {
  std::string site;  // The leader of a site that the archiver has left is not heard.
  uint64_t term = 0;
  TERCET_FIELDS(site, term)
};

struct StoreRegister {
  std::string site;
  // If it is given, `copy` has only the entries that have changed since.
  std::optional<RegisterMark> after;
  RegisterCopy copy;
  TERCET_FIELDS(site, after, copy)
};

// The leader asks this after a grant, and an archiver after a greeting.
struct ReadRegister {
  struct Answer {
    uint64_t start = 0;  // The archiver's. After another start, its disk may be an old one.
    KeptRegister kept;   // Without its entries.
    RegisterPatch patch;
    TERCET_FIELDS(start, kept, patch)
  };
  RegisterDigests known;
  TERCET_FIELDS(known)
};

// An archiver grants each term once. Term zero only reads.
struct AskForRegister {
  struct Answer {
    SetView view;
    bool is_granted = false;
    ReadRegister::Answer first;
    TERCET_FIELDS(view, is_granted, first)
  };
  ClaimRegister claim;
  RegisterDigests known;
  TERCET_FIELDS(claim, known)
};

// Unless `sent.after` is given, `sent` has no entries. The archiver then patches a draft of its own
// copy, and stores that once it has the digests of `whole`. So its copy is never half replaced.
struct OfferRegister {
  struct Answer {
    SetView view;
    uint64_t promised = 0;
    RegisterMark mark;
    std::optional<RegisterDigests> draft;  // While that still differs.
    // If the archiver has refused because its copy is foreign, the keepers that the copy names.
    std::optional<std::string> foreign_keepers;
    TERCET_FIELDS(view, promised, mark, draft, foreign_keepers)
  };
  StoreRegister sent;
  RegisterDigests whole;
  RegisterPatch patch;
  TERCET_FIELDS(sent, whole, patch)
};

}  // namespace tercet::archive
