// The order in which ready sockets are served: start-time fair queueing, of the loop's own time.
//
// Each party has a line. The next to be served is the first in the line that has had least time,
// so a party that asks for little waits for hardly anybody, and a flood waits behind itself.
#pragma once

#include <absl/container/node_hash_map.h>

#include <list>
#include <vector>

#include "common/base/time.h"
#include "platform/loop/priority.h"

namespace tercet::net {

class FairQueue {
  struct Line;

 public:
  // Whatever may wait in the queue. It leaves when it is destroyed.
  class Member {
   public:
    Member(FairQueue& queue, Party party) : queue_(queue), line_(&queue.enrol(party)) {}
    Member(const Member&) = delete;
    ~Member();

    // If it is waiting already, it keeps its place.
    void line_up(RealTime now);
    void join(Party party);
    Party party() const { return line_->party; }

   private:
    friend class FairQueue;

    bool is_waiting() const { return spare_.empty(); }
    void step_out();

    FairQueue& queue_;
    Line* line_;
    RealTime since_;
    // Its node moves between here and the line, so that waiting allocates nothing.
    std::list<Member*> spare_{this};
    const std::list<Member*>::iterator place_ = spare_.begin();
  };

  // Takes the next out of the queue, which must not be empty. Followed by charge().
  Member& take();
  // The time that went to the one last taken, even if that has been destroyed since.
  void charge(Duration spent);
  // For work that a party has caused, and that is done in another's turn.
  void surcharge(Party party, Duration cost);

  size_t size() const { return size_; }
  // Null if none of that party waits.
  const Member* first_of(Party party) const;
  // How long the first in that party's line has waited, or zero if there is none.
  Duration wait_of(Party party, RealTime now) const;
  Duration longest_wait(RealTime now) const;

 private:
  struct Line {
    Party party;
    size_t members = 0;  // Waiting or not. The line goes with the last.
    std::list<Member*> waiting;
    Duration served{};
  };

  Line& enrol(Party party);
  void withdraw(Line& line);
  static Duration wait_in(const Line& line, RealTime now);

  absl::node_hash_map<Party, Line> lines_;
  std::vector<Line*> busy_;  // Those in which somebody waits.
  Line* serving_ = nullptr;
  Duration level_{};  // What take() last found the least served to have. None that waits has less.
  size_t size_ = 0;
};

}  // namespace tercet::net
