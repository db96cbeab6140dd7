// What a register's origins say of the copies that have gone into it. See RegisterCopy::origins.
//
// Say that a leader finds only a copy from S3, with the mark 4.90, and goes on from it under
// term 5. A surviving folder with the mark 4.97 has the same origins and a lower mark, but it also
// has confirmed changes that the register lacks. So the leader adds a *cut*: an origin that says
// "of that line I have only what came up to 4.90". A copy that went past a cut is merged like a
// foreign one. Every merge leaves a cut that covers the merged copy.
//
// The last origin of a copy names its own line. The origins of merged copies go in front.
#pragma once

#include "protocol/archive/register.h"

namespace tercet::archive {

// The origin for a register that takes in `copy`, of which later copies may exist.
// Requires: `copy` has an origin.
std::string cut_after(const RegisterCopy& copy, ByteView random);

// Each may have confirmed changes that the other lacks, so neither may replace the other.
bool need_merging(const RegisterCopy& one, const RegisterCopy& other);

// The origin for a register that has taken in a format 5 site's records, as of that revision.
std::string origin_of_site(const std::string& site, int64_t revision, ByteView random);
bool covers_site(const std::vector<std::string>& origins, const std::string& site,
                 int64_t revision);

}  // namespace tercet::archive
