// How many inputs a second one seat can run, if that is fewer than it is given. Requests and the
// results of calls count alike: most of a payment's work is done when its results come.
//
// A seat's *queue* is the span of entries that it has saved and not yet run. While one stands the
// seat is flat out, so what it gets done meanwhile is its capacity. A stall is no overload: nothing
// gets done during it, and the queue that it leaves soon goes. Nor is a slow network or disk, which
// makes no such queue.
//
// This follows one host's real pace, so only Admission may read it, through its metered questions.
#pragma once

#include <optional>

#include "common/base/time.h"

namespace tercet::protocol {

class SeatLoad {
 public:
  struct Report {
    uint64_t done = 0;              // Of all the requests admitted so far,
    uint64_t results = 0;           // and of all the results.
    VirtualTime reached;            // How far it has run the guest.
    std::optional<Duration> queue;  // Empty if it has nothing left to run.
  };

  // The likelier an overload is, the less evidence is enough.
  enum class Load : uint8_t { kSteady, kRisen, kCut, kCutAndStrict };
  struct Tolerance {
    Load load = Load::kSteady;
    Duration allowance{};  // Of a guest that is cut.
  };

  // The `tolerance` matters only if has_a_queue().
  void on_report(const Report& report, const Tolerance& tolerance, VirtualTime now);
  // The guest has been held up for so long, until `end`. The work that this leaves is no overload.
  void on_stall(Duration length, VirtualTime end);
  // What was admitted before a cut says nothing of whether that was enough.
  void start_over(uint64_t admitted);

  bool has_a_queue() const { return spell_.has_value(); }
  // The share of the last few seconds in which a queue stood, but for the one before a cut, and
  // for those of stalls that the seat made up for quickly.
  double queued_share() const { return queued_share_; }
  bool is_measured(VirtualTime now) const { return now < measured_until_; }
  bool can_run(double inputs_per_second, VirtualTime now) const;
  // When a queue last stood, however short it was.
  VirtualTime busy_at() const { return busy_at_; }

 private:
  // A time in which the seat has had a queue throughout, and has never stalled.
  struct Spell {
    VirtualTime since;
    uint64_t done_then = 0;
    uint64_t results_then = 0;
    Duration longest_queue{};
    bool has_load_risen = false;
  };

  void measure(const Tolerance& tolerance, VirtualTime now);
  bool is_overload(Duration lasted, const Tolerance& tolerance, VirtualTime now) const;

  Report last_;
  VirtualTime reported_at_;
  VirtualTime progressed_at_;
  double queued_share_ = 0;
  Duration averaged_over_{};
  Duration longest_queue_{};  // Since `last_.done` moved.
  std::optional<Spell> spell_;
  uint64_t counts_from_ = 0;
  double capacity_ = 0;
  VirtualTime measured_until_;
  VirtualTime busy_at_ = VirtualTime(-1h);
  VirtualTime excused_until_;
  VirtualTime catches_up_by_;
};

}  // namespace tercet::protocol
