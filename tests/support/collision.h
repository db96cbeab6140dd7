// What a broken host can do to a checksum, and to the hash of the formats before the third, whose
// secret it knows.
#pragma once

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <array>
#include <cstring>
#include <span>

#include "common/base/hash.h"

namespace tercet {

// Writes `planted` over the first eight bytes of a page, and changes four later words so that the
// page keeps its XXH3 under this secret.
//
// XXH3 reads a KiB as 16 rows of 8 words, and keeps a sum for each column. A word is added to the
// neighbouring column's sum, and the product of the halves of word ^ secret to its own. Where one
// of those halves is zero the product is too, and the other half then sets the neighbour's sum
// freely.
inline void plant_under_secret(char* page, uint64_t planted, ByteView secret) {
  std::array<uint64_t, 24> keys;
  std::memcpy(keys.data(), secret.data(), sizeof keys);
  std::array<std::array<uint64_t, 8>, 16> rows;
  std::memcpy(rows.data(), page, sizeof rows);
  const auto sum_of = [&](size_t column) {
    uint64_t sum = 0;
    for (size_t row = 0; row < rows.size(); ++row) {
      const uint64_t keyed = rows[row][column] ^ keys[row + column];
      sum += (keyed >> 32) * static_cast<uint32_t>(keyed) + rows[row][1 - column];
    }
    return sum;
  };
  const std::array before = {sum_of(0), sum_of(1)};

  constexpr uint64_t kLowHalf = UINT32_MAX;
  rows[0][0] = planted;
  for (const size_t column : {0, 1}) {
    rows[1][column] = keys[1 + column] & ~kLowHalf;
    rows[2][column] = keys[2 + column] & kLowHalf;
  }
  for (const size_t column : {0, 1}) {
    const uint64_t missing = before[1 - column] - sum_of(1 - column);
    rows[1][column] |= missing & kLowHalf;
    rows[2][column] |= missing & ~kLowHalf;
  }
  std::memcpy(page, rows.data(), sizeof rows);
}

// The page keeps its digest under memory::PageHasher(seed).
inline void plant_in_page(char* page, uint64_t planted, ByteView seed) {
  Bytes secret;
  while (secret.size() < 192) secret += sha256(secret + "page hash" + Bytes(seed));
  plant_under_secret(page, planted, secret);
}

// The page keeps its checksum().
inline void plant_under_checksum(char* page, uint64_t planted) {
  Bytes secret(192, '\0');
  XXH3_generateSecret_fromSeed(secret.data(), 0);
  plant_under_secret(page, planted, secret);
}

}  // namespace tercet
