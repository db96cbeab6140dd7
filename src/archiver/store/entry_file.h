// A run's entries on their way into one closed file. A quiet guest's are written all at once, at
// the closing. A busy guest's are appended and synced as they come: see ArchiveStore.

#pragma once

#include <mutex>

#include "archiver/store/sealed_file.h"
#include "protocol/archive/saved_entries.h"

namespace tercet::archive {

// Any thread may call. Each PackedEntries is one record, and they are numbered from zero.
class EntryFile {
 public:
  EntryFile(Disk& disk, const Secret& key, Cipher cipher, std::string name)
      : disk_(disk), key_(key), cipher_(cipher), name_(std::move(name)) {}

  // Never waits for the disk. Returns how many records have been added in all.
  uint64_t add(std::vector<PackedEntries> records);
  // These two block, and make all that has been added durable, but for the file's name.
  Result<> sync();
  Result<> finish();

 private:
  Result<> create();
  std::vector<PackedEntries> take_added();

  Disk& disk_;
  const Secret key_;
  const Cipher cipher_;
  const std::string name_;

  std::mutex adding_;
  std::vector<PackedEntries> added_;  // And not yet written.
  uint64_t count_ = 0;

  std::mutex writing_;
  std::optional<SealedFileWriter> writer_;
  std::optional<Result<>> outcome_;  // Once it is finished, or has failed.
};

// Blocks. The records of a file that a crash may have torn, up to the first that is not sound.
// `stored_as` is its name, or what it is called until it is finished.
std::vector<PackedEntries> read_sound_entries(Disk& disk, const Secret& key,
                                              const std::string& name,
                                              const std::string& stored_as);

}  // namespace tercet::archive
