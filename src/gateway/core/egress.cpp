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

  void take(Output output) override { handler_.release(output, loop_.now()); }
  void on_tick(RealTime now) override {
    handler_.acknowledge_before(round_down(clock_.virtual_time(now), tick_), now);
  }
  std::optional<RealTime> poll() override {
    const auto anchor = pending_.first_to_acknowledge_after(0);
    return anchor ? std::optional(clock_.real_time(*anchor + tick_)) : std::nullopt;
  }
  bool is_empty() const override { return true; }
  bool needs_prompt_reads() const override { return true; }

 private:
  const Duration tick_;
  Loop& loop_;
  const protocol::EpochClock& clock_;
  const PendingRequests& pending_;
  const Handler handler_;
};

}  // namespace

std::unique_ptr<Egress> Egress::choose(const GuestSpec& spec, Loop& loop,
                                       protocol::Sequencer& sequencer,
                                       const PendingRequests& pending, Handler handler) {
  if (sequencer.schedule()) {
    return std::make_unique<ScheduledEgress>(spec, loop, sequencer, pending, std::move(handler));
  }
  return std::make_unique<DirectEgress>(spec.timing.tick, loop, sequencer.clock(), pending,
                                        std::move(handler));
}

}  // namespace tercet::gateway
