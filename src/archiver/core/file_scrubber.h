// Rereads an archiver's closed files, round after round, so that rot is found while another node
// still has a sound copy. ColdArchive does the same for cold pages.

#pragma once

#include "archiver/store/archive_store.h"
#include "host/cold/disk_scrubber.h"

namespace tercet::archive {

class FileScrubber {
 public:
  // Called in every round, until the file is sound or the catalog has dropped it.
  using OnDamage = std::function<void(const std::string& file, const Error& error)>;

  // If it `keeps_parity`, it mends what it can by that.
  FileScrubber(Loop& loop, ArchiveStore& store, bool keeps_parity, OnDamage on_damage);

  // Reads the succession's files and modules at full speed.
  void scrub_now(GuestId succession, Task done);
  bool is_damaged(const std::string& file) const { return damaged_.contains(file); }
  bool is_damaged(const LogRun& run) const;
  bool has_damaged_module(const Succession& succession) const;
  uint64_t count_mends() const { return mends_; }
  void on_rewritten(const std::string& file) { damaged_.erase(file); }

 private:
  std::vector<host::DiskScrubber::Step> list_steps();
  void scrub_next(FileSizes& left, const host::DiskScrubber::Done& done);
  void scrub_each(std::set<std::string> files, Task done);
  void scrub(const std::string& file, Task done);

  Loop& loop_;
  ArchiveStore& store_;
  const bool keeps_parity_;
  const OnDamage on_damage_;
  uint64_t mends_ = 0;
  Bundles::Number last_bundle_ = 0;  // Of the last round.
  std::set<std::string> damaged_;
  host::DiskScrubber pace_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
