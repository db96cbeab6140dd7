// Files are named by a prefix and a number, so that a listing sorts in order.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "common/runtime/disk.h"

namespace tercet::storage {

std::string file_name(std::string_view prefix, uint64_t number);

// The numbers of the files that have this prefix, ascending.
Result<std::vector<uint64_t>> list_numbers(Disk& disk, std::string_view prefix);

}  // namespace tercet::storage
