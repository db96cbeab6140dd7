// Ports that a local cluster can count on finding free again, however long a node stays stopped.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <vector>

#include "common/base/result.h"

namespace tercet::launch {

bool is_free(uint16_t port);

// `count` free ports, none of them `taken`. This user's other clusters leave them alone for as
// long as the folder `owner` exists.
Result<std::vector<uint16_t>> reserve_ports(size_t count, const std::set<uint16_t>& taken,
                                            const std::filesystem::path& owner);

}  // namespace tercet::launch
