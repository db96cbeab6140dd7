// A trace file is a run of blocks, each the magic, a checksum and an encoded TraceBlock. Any block
// can be read without the others, so files may be torn, appended to and joined with `cat`.
#pragma once

#include <vector>

#include "platform/trace/trace.h"

namespace tercet::trace {

// All that one node did from `from` to `until`. The next block starts where this one ends,
// unless something was lost in between.
struct TraceBlock {
  TraceSource source;
  RealTime from;
  RealTime until;
  ByteView events;  // For each: the Duration since `from`, the GuestId and the Event.

  TERCET_FIELDS(source, from, until, events)
};

Bytes frame(const TraceBlock& block);

struct TraceFileContents {
  std::vector<Trace> traces;
  size_t damaged_bytes = 0;  // Torn, corrupt or of another version, and so skipped.
};

// Adds what `file` holds to `reading`.
void read_blocks(ByteView file, TraceFileContents& reading);

}  // namespace tercet::trace
