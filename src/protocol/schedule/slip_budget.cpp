#include "protocol/schedule/slip_budget.h"

#include <algorithm>

#include "common/base/check.h"

namespace tercet::protocol {

void SlipBudget::charge(SlipKind kind, VirtualTime now, uint8_t cause) {
  count(kind, now, /*is_excused=*/false, cause);
}

void SlipBudget::count(SlipKind kind, VirtualTime now, bool is_excused, uint8_t cause) {
  TERCET_CHECK(now == round_down(now, timing_.tick));
  if (!is_excused) {
    owe_at_least(std::min(std::max(paid_at_, now) + timing_.slip_refill, now + most_debt(timing_)));
    ++charged_;
  }
  ++slips_;
  ++by_kind_[static_cast<size_t>(kind)];
  if (tracer_) tracer_->trace(trace::Slipped{kind, now, cause});
}

void SlipBudget::note_size(SlipKind kind, VirtualTime at, uint32_t size) const {
  TERCET_CHECK(slips_of(kind) > 0 && size < type_of(kind).sizes(timing_));
  if (tracer_) tracer_->trace(trace::SlipEnded{kind, at, size});
}

void SlipBudget::charge_long_end(SlipKind kind, VirtualTime now, VirtualTime at) {
  charge(SlipKind::kLongEnd, now);
  note_size(SlipKind::kLongEnd, at, static_cast<uint32_t>(std::min(kind, SlipKind::kLongEnd)));
}

}  // namespace tercet::protocol
