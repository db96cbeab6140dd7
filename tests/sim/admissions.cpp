#include "sim/admissions.h"

#include <algorithm>

#include "common/base/overloaded.h"

namespace tercet::sim {

using namespace trace;

void Admissions::observe(const Machine& machine, GuestId guest, const Event& event) {
  const Instant now = scheduler_.now();
  EpochState& state = epochs_[{guest, machine.name}];
  const Overloaded note{
      [&](const Delivered& delivered) { note_progress(machine, guest, delivered.batch.index); },
      [&](const Restarted& restarted) { note_progress(machine, guest, restarted.from - 1); },
      [&](const Seated& seated) {
        if (seated.epoch != state.epoch) state = {seated.epoch};
        if (seated.learner) state.away_since.try_emplace(*seated.learner, now);
      },
      [&](const Released& released) {
        if (released.output.kind != OutputKind::kReply) return;
        const Index before = state.answered.empty() ? 0 : state.answered.rbegin()->second;
        state.answered[now] = std::max(before, batch_of(released.output.id));
      },
      [&](const Voting& voting) {
        if (!voting.voting) {
          state.away_since.try_emplace(voting.host, now);
        } else if (const auto away = state.away_since.extract(voting.host)) {
          check_admission(guest, voting.host, state, away.mapped());
        }
      },
      [](const auto&) {},
  };
  std::visit(note, event);
}

void Admissions::note_progress(const Machine& host, GuestId guest, Index reached) {
  Life& life = lives_[{guest, host.name}][host.lives];
  life = {host.started, std::max(life.reached, reached)};
}

// The gateway may be acting on word from a process that has since died, so any will do.
void Admissions::check_admission(GuestId guest, const HostId& host, const EpochState& state,
                                 Instant away_since) {
  if (host == liar) return;
  const auto& lives = lives_[{guest, host.value}];
  for (auto life = lives.begin(); life != lives.end(); ++life) {
    const auto next = std::next(life);
    if (next != lives.end() && next->second.started < away_since) continue;
    const auto later = state.answered.lower_bound(std::max(away_since, life->second.started));
    if (later == state.answered.begin() || life->second.reached >= std::prev(later)->second) return;
  }
  narration_.violation("{} votes for guest {} before it has caught up", host, guest);
}

}  // namespace tercet::sim
