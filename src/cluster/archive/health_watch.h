// Asks one archiver for its health again and again, on one link: a TLS handshake for each question
// cost an archiver a quarter of its CPU.

#pragma once

#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "common/runtime/store.h"
#include "protocol/archive/messages.h"

namespace tercet::archive {

class HealthWatch {
 public:
  // `registered_at` gives the revision of the archiver's record, which each of its starts writes.
  HealthWatch(Loop& loop, Network& network, ArchiverAddress archiver,
              std::function<Store::Revision()> registered_at);

  // The cluster's. Call it at once.
  void set_format(Format format) { format_ = format; }
  // Empty unless it has answered lately.
  const std::optional<AskMembership::Answer>& answer() const { return answer_; }
  // An archiver may register again before the link to its earlier start is seen to have closed.
  bool may_be_of_an_earlier_start() const { return answered_for_ != registered_at_(); }

 private:
  void ask();
  void close();

  Loop& loop_;
  Network& network_;
  const ArchiverAddress archiver_;
  const std::function<Store::Revision()> registered_at_;
  const std::unique_ptr<Timer> timer_;
  std::unique_ptr<Link> link_;
  unsigned unanswered_ = 0;
  Store::Revision asked_for_ = 0;  // At the first of the unanswered questions.
  Store::Revision answered_for_ = 0;
  Format format_ = kOldestFormat;
  std::optional<AskMembership::Answer> answer_;
};

}  // namespace tercet::archive
