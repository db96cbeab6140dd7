// Runs replay() in a confined child process. The child is given one guest's bytes, and neither the
// archive's key nor any file.

#pragma once

#include "archiver/core/replay.h"

namespace tercet::archive {

// The program's main() must pass this command on to run_replay_child().
constexpr const char* kReplayCommand = "replay-archive";

// Blocks until the child has ended.
Result<ReplayedGuest> replay_in_child(ByteView input);

[[noreturn]] void run_replay_child();

}  // namespace tercet::archive
