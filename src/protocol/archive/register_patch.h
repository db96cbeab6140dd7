// Brings one copy of the register up to another, at the cost of what differs.
//
// Each copy is split into 1,024 parts. One side sends its parts' digests, and the other answers
// with the parts that differ, up to 4 MiB. The first patches its copy and asks again. Neither keeps
// a cursor, so the source may change meanwhile: the patch that has all remaining differences gives
// exactly the source's copy at that moment.
//
// All entries are in key order, and have values unless they are changes.
#pragma once

#include "protocol/archive/register.h"

namespace tercet::archive {

using RegisterEntries = std::vector<RegisterEntry>;

// A patch ends with the part that takes it beyond this.
constexpr size_t kRegisterPatchBytes = 4 << 20;

RegisterDigests digests_of(const RegisterEntries& entries, uint64_t seed);
// For the copy that has the digests `known`. `own` are those of `entries`, with the same seed.
RegisterPatch patch_for(const RegisterDigests& known, const RegisterEntries& entries,
                        const RegisterDigests& own);
void apply_patch(RegisterPatch patch, RegisterEntries& entries);
RegisterEntries changes_between(const RegisterEntries& before, const RegisterEntries& after);

}  // namespace tercet::archive
