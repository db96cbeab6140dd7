// One number for all that nodes of adjacent releases must agree on. docs/rolling-upgrades.md says
// when a cluster takes a new one, and how to make a change that needs one.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet {

// As a field of a struct, it says how the fields after it are encoded, down to any depth. Decoding
// refuses one that this program does not know.
enum class Format : uint8_t {
  // These four no longer run, but they still label data. A log's first entry is of kFirst, as are
  // reports on a log that has no other. A guest's settings keep the format of their deployment.
  kFirst = 1,
  kSecond,
  kThird,
  kFourth,
  kFifth,
  kSixth,  // format_rules.h lists what each added.
};

// The oldest in which a cluster and its replicas run.
constexpr Format kOldestFormat = Format::kFifth;
// What a backup or a module needs if it uses nothing later. It stays as kOldestFormat rises, since
// it tells which release or SDK made the thing.
constexpr Format kOldestLabel = Format::kThird;

// Plain numbers, since they may be those of a later release.
struct FormatRange {
  uint8_t oldest = 0;
  uint8_t newest = 0;

  bool contains(uint8_t format) const { return oldest <= format && format <= newest; }
  TERCET_FIELDS(oldest, newest)
};

// Those that run.
FormatRange known_formats();

constexpr uint8_t number_of(Format format) { return static_cast<uint8_t>(format); }

inline bool is_readable_format(uint8_t number) {
  return number >= number_of(Format::kFirst) && number <= known_formats().newest;
}

// Ends the error for a cluster or a disk of a format that no longer runs.
constexpr const char* kMigrationStep =
    "run tercet-0.3.0 on every node first, until `tercet status --json` shows format 5 for every "
    "guest and `tercet backup --all` has succeeded. Data of format 2 needs the release 377a8be6 "
    "before that. See docs/rolling-upgrades.md";

// A field that earlier formats lack. They leave it out, and read it as T{}.
template <Format First, class T>
struct Since {
  static constexpr Format kFormat = First;
  T value{};

  bool operator==(const Since&) const = default;
};

}  // namespace tercet
