#include "protocol/schedule/leak_meter.h"

#include "common/base/probe.h"
#include "common/base/replication.h"

namespace tercet::protocol {

void LeakMeter::on_answer(LeakQuestion question, size_t seats, VirtualTime now) {
  History& history = histories_.at(static_cast<size_t>(question));
  history.close_answers += seats <= kQuorum;
  if (seats != 1) {
    history.ones_in_a_row = 0;
    count_.tries_with_no_copy += seats == 0;
    count_.tries_with_two_copies += seats == kQuorum;
    return;
  }
  const size_t repeat = history.ones_in_a_row++ % (kHalfBitsForRepeats.size() + 1);
  const int half_bits = repeat == 0 ? half_bits_for_position(history.close_answers)
                                    : kHalfBitsForRepeats.at(repeat - 1);
  history.close_answers = 0;
  ++count_.tries_with_one_copy;
  count_.half_bits += half_bits;
  is_waived_ = false;
  paid_at_ = std::max(paid_at_, now) + half_bits * kToPayOffHalfABit;
  if (!owes_half_of_what_is_free(now)) return;  // By itself, that changes nothing.
  if (owes_much(now)) TERCET_PROBE("meter: a debt lengthened the deadline");
  trace_debt(now);
}

void LeakMeter::on_try(LeakQuestion question, size_t seats, VirtualTime now, Rung tried) {
  on_answer(question, seats, now);
  if (seats == 1) needed_ = timing_.deadline + wait_on(timing_, tried + 1);
}

VirtualTime LeakMeter::keeps_rung_until(VirtualTime now) const {
  VirtualTime until = now;
  for (const DebtBand& band : kDebtBands) {
    const VirtualTime owes_so_many_at = paid_at_ - time_to_pay_off(band.bits);
    if (owes_so_many_at <= now) break;
    until = round_up(owes_so_many_at, timing_.tick);
  }
  return until;
}

LeakCount LeakMeter::count(VirtualTime now) const {
  LeakCount count = count_;
  count.debt = std::max(0ns, paid_at_ - now);
  count.rung = rung(now);
  return count;
}

}  // namespace tercet::protocol
