// Rereads from the disk all that a replay of a guest needs, before its hosts' copies are given up.
//
// A file can rot after it was written, and a round of scrubbing 8 GiB of cold pages takes an hour.
// A stop that trusted the catalog would delete the only sound copies meanwhile. So an archiver
// tells a controller that it has caught up only when a verification has just passed: of the
// modules, the snapshot, the closed logs and every cold page. Files that are written after one
// began are new, and count as sound.
//
// Damage is mended from the guest's hosts, by a new snapshot. That is then verified in its turn.

#pragma once

#include "archiver/core/blob_keeper.h"
#include "archiver/core/cold_archive.h"

namespace tercet::archive {

class CopyVerifier {
 public:
  using OnDamage = std::function<void(GuestId succession, const std::string& message)>;

  CopyVerifier(Loop& loop, ArchiveStore& store, ModuleKeeper& modules, ColdArchive& cold,
               OnDamage on_damage)
      : loop_(loop),
        store_(store),
        modules_(modules),
        cold_(cold),
        on_damage_(std::move(on_damage)) {}

  // For the best range of a succession's last run. It begins a verification unless there is a
  // recent one, so ask again until that has ended.
  CopyVerdict verify(const ReplayRange& range);
  // No snapshot up to this index can be replayed, since a closed file is damaged. Otherwise zero.
  Index damaged_through(const LogRun& run) const;

 private:
  struct Verification {
    uint64_t run = 0;
    Index base = 0;
    std::string guest_name;
    CopyVerdict verdict;
    Index damaged_through = 0;
    RealTime began;
    RealTime expires;

    cold::SharedVersion pages;
    std::vector<uint32_t> page_bounds;  // The pages between each two are yet to be read.
    size_t jobs = 0;
    Lifetime lifetime;
  };

  const LogRun* find_run(GuestId succession, const Verification& verification) const;
  void read_files(GuestId succession, Verification& verification);
  void read_pages(GuestId succession, Verification& verification);
  void on_damaged_pages(GuestId succession, Verification& verification);
  void conclude(GuestId succession, Verification& verification);

  Loop& loop_;
  ArchiveStore& store_;
  ModuleKeeper& modules_;
  ColdArchive& cold_;
  const OnDamage on_damage_;
  std::map<GuestId, Verification> verifications_;  // By succession.
  size_t running_ = 0;
};

}  // namespace tercet::archive
