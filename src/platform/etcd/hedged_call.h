// A call that does not wait out its timeout at a member that has frozen, or that passed it on to a
// leader who has. While it is unanswered, copies go to one member after another, and the first
// answer counts.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/etcd/members.h"

namespace tercet::etcd {

class HedgedCall : public std::enable_shared_from_this<HedgedCall> {
 public:
  struct Plan {
    ByteView path;  // A literal.
    Bytes body;
    size_t max_copies = 1;  // Unanswered at once. One that has failed makes room for another.
    Duration spacing{};
    Duration timeout{};
  };
  // With whether some other copy may have been served.
  using Done = std::function<void(const Result<ByteView>& body, bool has_rivals)>;

  // It fails once every copy that was sent has failed.
  static void start(Loop& loop, Members& members, Plan plan, Done done);

 private:
  HedgedCall(Loop& loop, Members& members, Plan plan, Done done);

  void send_copy();
  size_t unanswered() const;
  void take_answer(Members::Member from, RealTime sent_at, const Result<ByteView>& body);

  Loop& loop_;
  Members& members_;
  const Plan plan_;
  const RealTime deadline_;
  Members::Member next_;
  Done done_;  // Empty once it has been called.
  size_t sent_ = 0;
  std::vector<size_t> unanswered_;  // By each member.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::etcd
