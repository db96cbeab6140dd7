// Asks one archiver for its health again and again, on one link: a TLS handshake for each question
// cost an archiver a quarter of its CPU.

#pragma once

#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "protocol/archive/messages.h"

namespace tercet::archive {

class HealthWatch {
 public:
  HealthWatch(Loop& loop, Network& network, ArchiverAddress archiver);

  // The cluster's. Call it at once.
  void set_format(Format format) { format_ = format; }
  // Empty unless it has answered lately.
  const std::optional<AskMembership::Answer>& answer() const { return answer_; }

 private:
  void ask();
  void close();

  Loop& loop_;
  Network& network_;
  const ArchiverAddress archiver_;
  const std::unique_ptr<Timer> timer_;
  std::unique_ptr<Link> link_;
  unsigned unanswered_ = 0;
  Format format_ = kOldestFormat;
  std::optional<AskMembership::Answer> answer_;
};

}  // namespace tercet::archive
