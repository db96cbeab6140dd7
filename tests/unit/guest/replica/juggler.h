// Settings for juggler.c, and for its successors.
#pragma once

#include "unit/guest/replica/driver.h"

namespace tercet::replica {

inline GuestSpec juggler_spec(Format format = Format::kFifth) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  spec.memory_mib = 8;
  spec.calls.value.overlap = true;
  return spec;
}

// As after `tercet restore --continue`.
inline GuestSpec continued(GuestSpec spec) {
  spec.seed = "another";
  spec.revision = 0;
  spec.archive.value.restored_as = RestoredAs::kContinuation;
  return spec;
}

// As after `tercet restore --from-archive`.
inline GuestSpec continued_from_archive(const GuestSpec& original) {
  GuestSpec spec = continued(original);
  spec.archive.value.origin_source = ArchiverAddress{"a1", "a1:1"};
  return spec;
}

}  // namespace tercet::replica
