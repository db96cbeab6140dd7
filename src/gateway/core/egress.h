// How one guest's voted outputs and its acknowledgements leave the gateway.
#pragma once

#include <functional>
#include <memory>

#include "common/runtime/loop.h"
#include "gateway/archive/archive_queue.h"
#include "gateway/requests/pending_requests.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::gateway {

class Bystanders;

class Egress {
 public:
  struct Handler {
    // A reply that was not kept has an empty payload. A call comes here only when it is to leave.
    // `held` is how long after its deadline it leaves. Its tenant is told that, so it is in whole
    // ticks and without the guest's secret place: the moment of leaving shows as much.
    std::function<void(const Output&, RealTime leave_at, Duration held)> release;
    // Acknowledges the batches that have an anchor before this.
    std::function<void(VirtualTime, RealTime leave_at)> acknowledge_before;
    Task on_done;
    ArchiveFeed* archive = nullptr;
  };

  // On the guest's schedule if it has one, and otherwise at once.
  static std::unique_ptr<Egress> choose(const GuestSpec& spec, Loop& loop,
                                        protocol::Sequencer& sequencer,
                                        const PendingRequests& pending, Bystanders& bystanders,
                                        Handler handler);
  virtual ~Egress() = default;

  virtual void take(Output output) = 0;
  // Just before the guest's inputs are sealed.
  virtual void on_tick(RealTime /*now*/) {}
  // A batch has been sealed on this tick, and is yet to be sent.
  virtual void on_batch(RealTime /*tick*/) {}
  // The entry of this tick has just been sent to the hosts.
  virtual void on_sent(RealTime /*tick*/, RealTime /*now*/) {}
  // Call it whenever something may have become due sooner. Returns when on_tick() is next needed.
  virtual std::optional<RealTime> poll() = 0;

  virtual bool is_empty() const = 0;
  // Whether a copy must be read as soon as it comes, and not just by the next tick or deadline.
  virtual bool needs_prompt_reads() const = 0;
};

}  // namespace tercet::gateway
