// What a guest is told when a call fails. The numbers are those of WASI preview 1.
#pragma once

#include <cstdint>
#include <tl/expected.hpp>

namespace tercet::files {

enum Errno : uint16_t {
  kSuccess = 0,
  kTooBig = 1,
  kAgain = 6,
  kBadFile = 8,
  kDamaged = 9,
  kExists = 20,
  kInvalid = 28,
  kIsDirectory = 31,
  kLoop = 32,
  kTooManyOpen = 33,
  kNameTooLong = 37,
  kNoEntry = 44,
  kNoSpace = 51,
  kNoSuchCall = 52,
  kNotConnected = 53,
  kNotDirectory = 54,
  kNotEmpty = 55,
  kNotSocket = 57,
  kNotSupported = 58,
  kNotPermitted = 63,
  kBrokenPipe = 64,
  kNotSeekable = 70,
};

// A call that fails has changed nothing.
template <class T = void>
using Outcome = tl::expected<T, Errno>;

[[nodiscard]] inline tl::unexpected<Errno> refuse(Errno error) { return tl::unexpected(error); }

}  // namespace tercet::files
