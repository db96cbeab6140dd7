// What scanning JSON costs a guest, in instructions at the default speed. The clock's benchmark has
// the texts that take longest for their price.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet::guest::cost {

constexpr uint64_t of_json_scan(size_t size, size_t tokens) { return 300 + 4 * size + 30 * tokens; }
// It must not depend on how far the parser came. A token takes two bytes at least, with its comma.
constexpr uint64_t of_declined_json(size_t size) { return of_json_scan(size, size / 2); }

}  // namespace tercet::guest::cost
