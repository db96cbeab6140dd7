// Finds the stops whose records came and went while an archiver was away.
//
// The register keeps only a tenant's last few hundred stops. An archiver that misses more sees a
// live record simply vanish, and would keep that guest's data for good. But a record also vanishes
// when the register is lost or damaged, and then nobody has stopped its guest. So it counts as
// stopped only if the register has lost nothing since, and the oldest stop that it still has of
// that tenant is later than all that the archiver had heard of.
#pragma once

#include "cluster/records/register_records.h"
#include "protocol/archive/register.h"

namespace tercet::archive {

// The records of `before`, as they would be had they ended.
std::vector<std::pair<GuestId, cluster::SuccessionRecord>> find_missed_stops(
    const RegisterCopy& before, const RegisterCopy& after);

}  // namespace tercet::archive
