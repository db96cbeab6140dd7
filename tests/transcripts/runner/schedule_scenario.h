// One guest's Schedule, and the commands of README.md that act on it. The guest makes a reply at
// the start of every step. Its hosts are only a number: how long the second copy of each takes.
#pragma once

#include <deque>
#include <span>

#include "protocol/schedule/schedule.h"
#include "transcripts/runner/printer.h"

namespace tercet::transcript {

class ScheduleScenario {
 public:
  using Words = std::span<const std::string>;

  // Throws if it cannot be carried out.
  void execute(const std::string& command, Words arguments);
  Printer& printer() { return printer_; }

 private:
  struct Copy {
    VirtualTime step;
    VirtualTime arrives;
  };

  void start(Words options);
  void new_gateway();
  void pass_a_tick();
  void judge(VirtualTime step);
  void show_changes();

  Printer printer_;
  Timing timing_;
  std::optional<protocol::Schedule> schedule_;
  protocol::Entry last_entry_;
  VirtualTime now_;  // The next tick.
  Duration lag_ = 4ms;
  VirtualTime stalled_until_;
  std::deque<Copy> under_way_;
  VirtualTime next_to_judge_;
  VirtualTime next_to_leave_;

  // As last printed.
  std::array<uint64_t, kSlipKinds> slips_{};
  Duration wait_{};
};

}  // namespace tercet::transcript
