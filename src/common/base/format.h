// One number for all that nodes of adjacent releases must agree on. docs/rolling-upgrades.md says
// when a cluster takes a new one, and how to make a change that needs one.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet {

// As a field of a struct, it says how the fields after it are encoded, down to any depth. Decoding
// refuses one that this program does not know.
enum class Format : uint8_t {
  kFirst = 1,
  kSecond,  // Replicas count their guest's crashes, and random bytes cost more.
  kThird,   // docs/rolling-upgrades.md lists what it added.
  kFourth,  // Likewise.
};

// Plain numbers, since they may be those of a later release.
struct FormatRange {
  uint8_t oldest = 0;
  uint8_t newest = 0;

  bool contains(uint8_t format) const { return oldest <= format && format <= newest; }
  TERCET_FIELDS(oldest, newest)
};

FormatRange known_formats();

constexpr uint8_t number_of(Format format) { return static_cast<uint8_t>(format); }

// A field that earlier formats lack. They leave it out, and read it as T{}.
template <Format First, class T>
struct Since {
  static constexpr Format kFormat = First;
  T value{};

  bool operator==(const Since&) const = default;
};

}  // namespace tercet
