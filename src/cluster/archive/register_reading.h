// Reads an archiver's copy of the register, given one that is much like it. See
// protocol/archive/register_patch.h.
#pragma once

#include "cluster/archive/archiver_poll.h"
#include "protocol/archive/register_patch.h"

namespace tercet::archive {

// Destroying it ends the reading, also from inside the callback.
class RegisterReading {
 public:
  // Empty if the archiver fell silent, or has started again.
  using OnRead = std::function<void(std::optional<KeptRegister>)>;

  // `start` is the archiver's. Calls `done` later.
  RegisterReading(Loop& loop, Network& network, ArchiverAddress archiver, uint64_t start,
                  RegisterEntries known, OnRead done);

 private:
  void ask();
  void take(ArchiverPoll::Answers<ReadRegister> answers);

  Loop& loop_;
  Network& network_;
  const ArchiverAddress archiver_;
  const uint64_t start_;
  RegisterEntries entries_;
  OnRead done_;
  std::unique_ptr<ArchiverPoll> poll_;
};

}  // namespace tercet::archive
