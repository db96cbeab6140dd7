#include "gateway/core/own_stalls.h"

#include <algorithm>
#include <utility>

namespace tercet::gateway {
namespace {

// Four default ticks, so a busy gateway is awake anyway. A beat that is this late shows a stall.
constexpr Duration kBeat = 32ms;
// One stall is a hiccup, and the next may be an hour away.
constexpr size_t kStallsThatBeginASpell = 3;
constexpr Duration kCalm = 4s;

}  // namespace

OwnStalls::OwnStalls(Loop& loop, std::function<void(const Spell&)> on_stall)
    : loop_(loop), on_stall_(std::move(on_stall)), timer_(loop.make_timer([this] { on_beat(); })) {}

void OwnStalls::set_beat() { timer_->set(next_beat_.emplace(round_up(loop_.now() + 1ns, kBeat))); }

void OwnStalls::on_beat() {
  const RealTime now = loop_.now();
  const Duration late = now - std::exchange(next_beat_, std::nullopt).value();
  if (std::exchange(has_had_a_request_, false)) watches_until_ = now + kCalm;
  if (now < watches_until_) set_beat();
  if (late >= kBeat) note_stall(late, now);
}

void OwnStalls::note_stall(Duration length, RealTime now) {
  recent_stalls_.emplace_back(now, length);
  while (recent_stalls_.front().first <= now - kCalm) recent_stalls_.pop_front();
  if (now >= spell_.until) {
    if (recent_stalls_.size() < kStallsThatBeginASpell) return;
    spell_ = {};
  }
  for (const auto& [ended, lasted] : recent_stalls_)
    spell_.longest_stall = std::max(spell_.longest_stall, lasted);
  spell_.until = now + kCalm;
  on_stall_(spell_);
}

}  // namespace tercet::gateway
