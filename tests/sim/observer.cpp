#include "sim/observer.h"

#include <algorithm>
#include <cstring>

#include "common/base/hash.h"
#include "sim/describe.h"
#include "sim/scenes.h"

namespace tercet::sim {

std::optional<Sighting> first_difference(const Sightings& one, const Sightings& other) {
  const auto [in_one, in_other] = std::ranges::mismatch(one, other);
  if (in_one == one.end()) return in_other == other.end() ? std::nullopt : std::optional(*in_other);
  return in_other == other.end() || in_one->when <= in_other->when ? *in_one : *in_other;
}

Observer::Observer(Simulation& run)
    : run_(run),
      guest_(run.census.guests().begin()->first),
      epoch_(run.census.find(guest_)->assignment.epoch) {
  run.on_event = [this, before = run.on_event](Machine& machine, GuestId guest,
                                               const trace::Event& event) {
    note(event);
    if (before) before(machine, guest, event);
  };
  run.clients.on_answer = std::bind_front(&Observer::hear, this);
  run.clients.call_ends_at = [&run](const Errand& errand) {
    return run.world.scheduler.now() + Random(errand.order.token).spread(100us, 100ms);
  };
}

void Observer::note(const trace::Event& event) {
  const Instant now = run_.world.scheduler.now();
  if (const auto* slipped = std::get_if<trace::Slipped>(&event)) {
    seen_.charges.push_back(*slipped);
    seen_.slips.push_back({now, describe(event)});
  } else if (std::holds_alternative<trace::SlipEnded>(event) ||
             std::holds_alternative<trace::RanIntoDebt>(event)) {
    seen_.slips.push_back({now, describe(event)});
  } else if (const auto* released = std::get_if<trace::Released>(&event)) {
    const trace::Produced& output = released->output;
    if (virtual_zero_) {
      const Duration wait =
          now - *virtual_zero_ - step_of_release(run_.timing(), output.at).time_since_epoch();
      seen_.shortest_wait = std::min(seen_.shortest_wait, wait);
      seen_.longest_wait = std::max(seen_.longest_wait, wait);
    }
    // A reply is seen only if its client still waits. An output's number tells nobody anything.
    if (output.kind == OutputKind::kReply) return;
    seen_.outside.push_back(
        {now, fmt::format("the call or log line {:x}", output.payload_checksum)});
  } else if (const auto* sealed = std::get_if<trace::Sealed>(&event)) {
    virtual_zero_ = now - (sealed->anchor - run_.timing().delay).time_since_epoch();
  } else if (const auto* seated = std::get_if<trace::Seated>(&event)) {
    if (seated->epoch != epoch_ && !seen_.gateway_changed) seen_.gateway_changed = now;
  }
}

void Observer::hear(const Errand& errand, const gateway::Answer& answer) {
  seen_.outside.push_back(
      {run_.world.scheduler.now(),
       fmt::format("the answer to {:x}: verdict {} {} {:x}; {}", errand.order.token,
                   static_cast<int>(answer.verdict), answer.reason,
                   checksum(answer.reply.response.body), usage_of(run_, guest_))});
  if (&errand == in_loop_ && answer.verdict == gateway::Verdict::kReplied) {
    start_closed_loop(left_in_loop_);
  }
}

void Observer::start_closed_loop(int requests) {
  left_in_loop_ = requests - 1;
  in_loop_ = requests > 0 ? &run_.clients.send(guest_, kTallyCount, 0, {}) : nullptr;
}

Observation Observer::conclude(Duration patience) {
  const Errand& last = run_.clients.send(guest_, kTallyHistory, 0, {});
  run_.await("the guest's history", patience, [&] { return last.answered.has_value(); });
  seen_.history.resize(last.reply.size() / sizeof(TallyEntry));
  std::memcpy(seen_.history.data(), last.reply.data(), last.reply.size());
  run_.audit();
  return seen_;
}

}  // namespace tercet::sim
