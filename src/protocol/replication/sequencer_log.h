// The part of a guest's log that its sequencer keeps in memory, for followers to catch up from.
#pragma once

#include "protocol/core/entry_log.h"

namespace tercet::protocol {

struct Sealing {
  RealTime when;
  bool prompt = false;  // See Append.
};

// It starts at the last checkpoint that two seats have stored, or earlier.
using SequencerLog = EntryLog<Sealing>;

}  // namespace tercet::protocol
