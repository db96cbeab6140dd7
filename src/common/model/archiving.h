// Whether a guest is archived. Its gateway holds calls by this answer, and the leader holds stops.

#pragma once

#include "common/model/assignment.h"
#include "common/spec/spec.h"

namespace tercet {

// Stands for an archiver that etcd does not list.
constexpr const char* kMissingArchiver = "(missing)";

enum class Archiving {
  kNone,
  // It is archived, or is to be, but nobody can say by whom: a rebuilt etcd may not know the
  // archivers yet. It counts as behind.
  kUnknown,
  kListed,  // Its assignment names its archivers.
};

inline Archiving archiving_of(const GuestSpec& spec, const Assignment& assignment) {
  if (!assignment.archivers.empty()) return Archiving::kListed;
  return spec.archive.value.set.empty() ? Archiving::kNone : Archiving::kUnknown;
}

}  // namespace tercet
