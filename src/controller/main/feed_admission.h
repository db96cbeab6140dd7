// Checks a guest's `--feed`, so that a mistake is refused at once, and not found in its log.
#pragma once

#include "common/base/result.h"
#include "common/spec/revision.h"

namespace tercet::controller {

// Requires: each of its `allowed_calls` is a pattern.
Result<> check_feed(const Revision& next);

inline Format least_format_for_feed(const CallSettings& calls) {
  return calls.feed.value.empty() ? kOldestLabel : Format::kSixth;
}

}  // namespace tercet::controller
