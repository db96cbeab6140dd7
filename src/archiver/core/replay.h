// Runs a guest from an archived snapshot through its archived log, and exports the state that it
// then has. That runs a tenant's code, so a real archiver does it in a confined child process, and
// all that goes in and out is bytes. The child may be release 0.3.0, so for a history from before
// format 5 those bytes must stay as that release has them.

#pragma once

#include "archiver/core/cold_replay.h"
#include "archiver/store/archive_store.h"

namespace tercet::archive {

struct ReplayOrder {
  GuestSpec spec;  // As of the snapshot.
  Checkpoint checkpoint;
  Index through = 0;
  std::optional<VirtualTime> until;  // For a fork: no entry from this anchor on is played.
  // For a continuation: an open call from before this is not sent again, since its partner may
  // have forgotten its key.
  VirtualTime resends_from;
  std::optional<ColdReplayOrder> cold;
  TERCET_FIELDS(spec, checkpoint, through, until, resends_from, cold)
};

struct ReplayFiles {
  std::vector<StoredBlob> modules;
  std::string snapshot;  // Empty for a guest that has not started.
  std::vector<std::string> logs;
};

// Blocks. Gives the order and then the files' contents.
Result<Bytes> read_replay_input(Disk& disk, const Secret& key, const ReplayOrder& order,
                                const ReplayFiles& files);

// Whether the replay of that input starts from a state that only release 0.3.0 can run.
bool needs_last_release(ByteView input);

struct ReplayedGuest {
  Revision revision;
  Bytes key_seed;
  SharedBytes state;
  cold::PageRef cold_root;             // That the state names.
  std::vector<RetiredModule> retired;  // That the state needs.
  WallTime as_of;                      // By its own calendar.
  Duration measured{};                 // See ClockSetting.
  TERCET_FIELDS(revision, key_seed, state, cold_root, retired, as_of, measured)
};

// Blocks. Fails unless every hash that the replicas agreed on comes out again.
// `cold` is used only if the order calls for it.
Result<ReplayedGuest> replay(ByteView input, OpenColdFiles cold);
Result<ReplayedGuest> replay_in_this_process(ByteView input, Disk& disk,
                                             const std::optional<ColdReplayFiles>& cold);

}  // namespace tercet::archive
