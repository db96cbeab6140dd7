// What nodes take for granted of a guest's record in etcd. Each checks it on reading, so that a
// record that breaks the rules costs at most its own guest. Otherwise one record would end every
// gateway that is given the guest, and end it again after each restart.
//
// These must pass whatever any readable release has admitted. Stricter rules for new guests belong
// in controller/commands/spec_check.h.
#pragma once

#include <vector>

#include "cluster/membership/mirror.h"

namespace tercet::cluster {

Result<> check_timing(const Timing& timing);
// Its timing, and the limits of each revision that a replica may run.
Result<> check_runnable(const GuestSpec& spec);
// For a record that is stored under `name`: its spec alone, or its seats too.
Result<> check_spec_of(const std::string& name, const GuestRecord& record);
Result<> check_guest(const std::string& name, const GuestRecord& record);
using GuestCheck = decltype(&check_guest);
// See spec_named().
Result<GuestRecord> join_spec(GuestRecord record, const Store::Item& stored_spec, GuestCheck check);
// A guest's record with its spec. It is damaged if either is missing or fails check_guest().
Reading<GuestRecord> read_guest(const Mirror& mirror, const std::string& name);

// Fails unless the whole record of a node in that role can be read.
Result<NodeRecord> parse_node(Role role, ByteView value);

// A guest can serve without a learner or a standby. So one that makes no sense is left out, and
// its host is returned.
std::vector<HostId> drop_unsound_extras(Assignment& assignment);

}  // namespace tercet::cluster
