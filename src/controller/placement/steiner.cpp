#include "controller/placement/steiner.h"

#include <algorithm>

namespace tercet::placement {

// Bose's construction (1939) for 3 modulo 6, and Skolem's (1958) for 1 modulo 6. Both lay the
// points out in three rows, and join two of one row to their "midpoint" in the next.
std::vector<Triple> steiner_triples(uint32_t points) {
  uint32_t order = points;
  while (order % 6 != 1 && order % 6 != 3) ++order;
  const uint32_t columns = order / 3;
  const uint32_t half = (columns + 1) / 2;
  const auto point = [](uint32_t column, uint32_t row) { return column * 3 + row % 3; };
  const auto midpoint = [&](uint32_t one, uint32_t other) {
    const uint32_t sum = (one + other) % columns;
    return sum / 2 + sum % 2 * half;
  };

  std::vector<Triple> triples;
  for (uint32_t column = 0; column < columns; ++column) {
    const uint32_t own = midpoint(column, column);
    if (own == column) triples.push_back({point(column, 0), point(column, 1), point(column, 2)});
    for (uint32_t row = 0; row < 3; ++row) {
      // Only in Skolem's, which has one point outside the rows.
      if (own != column) triples.push_back({order - 1, point(column, row), point(own, row + 1)});
      for (uint32_t other = 0; other < column; ++other) {
        triples.push_back(
            {point(other, row), point(column, row), point(midpoint(other, column), row + 1)});
      }
    }
  }
  std::erase_if(triples, [&](const Triple& triple) { return std::ranges::max(triple) >= points; });
  return triples;
}

}  // namespace tercet::placement
