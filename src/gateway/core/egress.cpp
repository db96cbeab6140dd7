#include "gateway/core/egress.h"

#include "gateway/core/scheduled_egress.h"

namespace tercet::gateway {
namespace {

// An output leaves when its second copy arrives. Acknowledgements leave on a tick even so, so that
// they do not tell which disks were fast.
class DirectEgress final : public Egress {
 public:
  DirectEgress(Duration tick, Loop& loop, const protocol::EpochClock& clock,
               const PendingRequests& pending, Handler handler)
      : tick_(tick), loop_(loop), clock_(clock), pending_(pending), handler_(std::move(handler)) {}

  void take(Output output) override {
    if (unarchived_.holds(output)) return unarchived_.add(next_turn(), std::move(output));
    handler_.release(output, loop_.now(), 0ns);
  }
  void on_tick(RealTime now) override {
    const VirtualTime anchor = round_down(clock_.virtual_time(now), tick_);
    handler_.acknowledge_before(unarchived_.filter_acknowledgements(next_turn(), anchor), now);
  }
  std::optional<RealTime> poll() override {
    for (const Output& output : unarchived_.take_before(unarchived_.watermarks().settled))
      handler_.release(output, loop_.now(), 0ns);
    const auto anchor = pending_.first_to_acknowledge_after(0);
    return anchor ? std::optional(clock_.real_time(*anchor + tick_)) : std::nullopt;
  }
  bool is_empty() const override { return unarchived_.empty(); }
  bool needs_prompt_reads() const override { return true; }

 private:
  // No step is due here. So each item gets a time of its own, and waits for no later one.
  VirtualTime next_turn() { return last_turn_ += 1ns; }

  const Duration tick_;
  Loop& loop_;
  const protocol::EpochClock& clock_;
  const PendingRequests& pending_;
  const Handler handler_;
  ArchiveQueue unarchived_{handler_.archive, pending_};
  VirtualTime last_turn_;
};

}  // namespace

std::unique_ptr<Egress> Egress::choose(const GuestSpec& spec, Loop& loop,
                                       protocol::Sequencer& sequencer,
                                       const PendingRequests& pending, Bystanders& bystanders,
                                       Handler handler) {
  if (sequencer.schedule()) {
    return std::make_unique<ScheduledEgress>(spec, loop, sequencer, pending, bystanders,
                                             std::move(handler));
  }
  return std::make_unique<DirectEgress>(spec.timing.tick, loop, sequencer.clock(), pending,
                                        std::move(handler));
}

}  // namespace tercet::gateway
