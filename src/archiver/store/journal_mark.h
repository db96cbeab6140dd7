// The number of the journal's last durable block, kept in a file of its own. A journal that ends
// before it has lost blocks that were confirmed, and was not merely torn by a crash.
//
// raise() follows the journal's sync and has none of its own. So a cut of power may leave the mark
// low or unreadable, but never too high. Calls block, and one thread at a time may make them.

#pragma once

#include "common/runtime/disk.h"

namespace tercet::archive {

class JournalMark {
 public:
  static constexpr const char* kName = "journal-end";

  explicit JournalMark(std::unique_ptr<File> file) : file_(std::move(file)) {}

  // Zero if there is none.
  Result<uint64_t> read();
  Result<> raise(uint64_t block);
  // Durably, and so it may lower the mark.
  Result<> reset(uint64_t block);

 private:
  std::unique_ptr<File> file_;
};

}  // namespace tercet::archive
