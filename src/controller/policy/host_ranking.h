// Which hosts are preferred, of those that the placement rule allows. Among equals, placement takes
// the emptiest.
#pragma once

#include <optional>
#include <vector>

#include "controller/policy/observation.h"

namespace tercet::controller {

// Empty if the host must not be given this replica. Lower is better. Unless it is `urgent`, a host
// that is in trouble right now stays out.
placement::Penalty rank_host(const Observation& seen, const Guest& guest,
                             const placement::Replacement& replacement, bool urgent,
                             placement::Place place);

std::optional<placement::Place> find_host(const Observation& seen, const Guest& guest,
                                          const placement::Replacement& replacement, bool urgent);

// For a new guest: the seats whose most suspect host is least so.
std::optional<std::vector<placement::Place>> find_first_seats(const Observation& seen,
                                                              const Tenant& tenant,
                                                              const placement::Start& start,
                                                              const placement::Avoid& avoid = {});

}  // namespace tercet::controller
