// How a replay uses a guest's cold pages. It runs a tenant's code, so it only reads the archive's
// file. The pages that it changes go to a scratch file, whose slots follow on from that one's. The
// archiver then copies those into the archive, and checks each against its hash.
#pragma once

#include "common/base/ids.h"
#include "host/storage/snapshot_layout.h"

namespace tercet::archive {

// By their names on the archiver's disk.
struct ColdReplayFiles {
  static constexpr std::string_view kScratchKind = "scratch";

  std::string archived;
  std::string scratch;
};

struct ColdReplayOrder {
  Bytes key;
  storage::ColdRoot root;  // The snapshot's.

  TERCET_FIELDS(key, root)
};

struct OpenColdFiles {
  static Result<OpenColdFiles> open(Disk& disk, const ColdReplayFiles& names);

  std::unique_ptr<File> archived;
  std::unique_ptr<File> scratch;
};

// `root` is the snapshot's, or one that a replay has made of that.
cold::SharedVersion open_for_replay(OpenColdFiles files, const ColdReplayOrder& order,
                                    const cold::PageRef& root);

// Under key_of_cold_pages().
std::unique_ptr<File> encrypt_cold_pages(std::unique_ptr<File> file, ByteView key);

}  // namespace tercet::archive
