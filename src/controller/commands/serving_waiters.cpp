#include "controller/commands/serving_waiters.h"

#include "controller/policy/timings.h"

namespace tercet::controller {

void ServingWaiters::add(GuestId guest, Epoch epoch, Done<GuestStatus> done,
                         Duration start_up_patience) {
  waiters_.push_back({guest, epoch, loop_.now(), std::move(done), start_up_patience});
}

void ServingWaiters::poll() {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (auto outcome = outcome_for(*waiter)) {
      const Done<GuestStatus> done = std::move(waiter->done);
      waiters_.erase(waiter);
      done(std::move(*outcome));
    }
  }
}

void ServingWaiters::fail_all(const Refusal& why) {
  for (const Waiter& waiter : std::exchange(waiters_, {})) waiter.done(tl::unexpected(why));
}

std::optional<Outcome<GuestStatus>> ServingWaiters::outcome_for(Waiter& waiter) const {
  const RealTime now = loop_.now();
  const Guest* guest = state_.find(waiter.guest);
  if (!guest) return refuse(Refusal::Kind::kConflict, "it was stopped before it served");
  const bool runs = guest->is(GuestState::kServing) || guest->is(GuestState::kHalted);
  if (runs && !guest->report->is_restoring && !guest->assignment().fresh &&
      guest->assignment().epoch >= waiter.epoch) {
    waiter.serving_since = waiter.serving_since.value_or(now);
    const bool settled =
        guest->is(GuestState::kHalted) || guest->report->lifecycle == Lifecycle::kReady;
    const bool lacks_a_seat = guest->record.spec.asks_for_four_replicas.value &&
                              !guest->assignment().has_four_seats() &&
                              guest->is(GuestState::kServing);
    if ((!settled || lacks_a_seat) && now - *waiter.serving_since < waiter.start_up_patience)
      return std::nullopt;
    // A heavy start is a late step, and the first requests would wait out its rung.
    constexpr Duration kWaitForRungZero = 400ms;
    waiter.settled_since = waiter.settled_since.value_or(now);
    if (settled && waiter.start_up_patience > 0ns &&
        guest->report->rung > guest->report->leak.value.rung &&
        now - *waiter.settled_since < kWaitForRungZero) {
      return std::nullopt;
    }
    return reporter_.describe(*guest);
  }
  // A restored guest takes no request until its archivers have copied its state.
  const int mib = guest->report ? guest->report->snapshot_mib : 0;
  const Duration limit = timings::kServeLimit + mib * timings::kServeLimitPerMib;
  if (guest->needs_origin()) {
    waiter.restored_at = now;
    if (now - waiter.began < timings::kRestoreLimit) return std::nullopt;
  } else if (now - waiter.restored_at.value_or(waiter.began) < limit) {
    return std::nullopt;
  }
  return refuse(Refusal::Kind::kUnavailable,
                "{} does not serve yet: see `tercet status`, and wait or stop it", guest->name());
}

}  // namespace tercet::controller
