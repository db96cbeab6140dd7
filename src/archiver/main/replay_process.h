// Runs replay() in a confined child process. The child is given one guest's bytes, and its cold
// pages to read. It has neither the archive's key nor any other file.
//
// For a history that starts before format 5, the child is the program tercet-0.3.0, beside this
// one.

#pragma once

#include "archiver/core/replay.h"

namespace tercet::archive {

// The program's main() must pass this command on to run_replay_child().
constexpr const char* kReplayCommand = "replay-archive";

// Blocks until the child has ended. `disk` is that of `data_dir`.
Result<ReplayedGuest> replay_in_child(const std::string& data_dir, ByteView input, Disk& disk,
                                      const std::optional<ColdReplayFiles>& cold);

[[noreturn]] void run_replay_child();

}  // namespace tercet::archive
