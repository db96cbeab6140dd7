// The history of a cluster: who did what to it. See docs/access.md.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

struct Actor {
  std::string tenant;  // Empty for the operator.
  std::string token;   // The start of its hash, which tells one from the next.
  // When the request came. When it was carried out would tell a tenant of hosts.
  WallTime asked_at;

  TERCET_FIELDS(tenant, token, asked_at)
};

struct Action {
  std::string verb;     // The command's name.
  std::string subject;  // A guest, node or tenant, or what was rotated.
  std::string tenant;   // Who may read this beside the operator, if anybody.
  std::string detail;   // Never a secret.

  TERCET_FIELDS(verb, subject, tenant, detail)
};

// The history is kept in books, each of which forgets its own oldest entries. So nothing that a
// tenant does can push out another's entries, or the operator's.
namespace books {

constexpr uint64_t kEntries = 1000;
constexpr uint64_t kEntriesOfCluster = 10'000;
constexpr uint64_t kPageSize = 100;

// What the operator did that no tenant may read.
inline const std::string kOfCluster = "cluster";
inline std::string by_tenant(const std::string& tenant) { return "by-" + tenant; }
// What the operator did to the tenant, or to its guests.
inline std::string for_tenant(const std::string& tenant) { return "for-" + tenant; }

inline uint64_t capacity(const std::string& book) {
  return book == kOfCluster ? kEntriesOfCluster : kEntries;
}

}  // namespace books
}  // namespace tercet
