#include "lab/leak/bursts.h"

namespace tercet::leak {
namespace {

constexpr size_t kUsualOf = 256;
// A guest on a long deadline has many under way. More than this is a backlog, which tells nothing.
constexpr size_t kMaxUnanswered = 16;

Steering steering_for(const Listening& listening, Duration spacing) {
  if (listening.burden == Burden::kLargeBodies) {
    return {4096, std::clamp<double>(allowed_bytes(spacing), 4096, kMaxBody), listening.overruns};
  }
  const auto work = [&](Duration time) { return work_in(listening.burden, time); };
  if (listening.threshold == Threshold::kNone) {
    const double amount = work(spacing) * listening.share;
    return {amount, amount, 0};
  }
  // A long deadline hides a backlog until it is large, so the bursts must leave time to catch up.
  return {work(1ms), work(spacing / 2), listening.overruns};
}

}  // namespace

Bursts::Bursts(ProbeClient& client, const Listening& listening, Duration tick,
               const SymbolSchedule& schedule, std::vector<ChannelReading>& lateness)
    : client_(client),
      listening_(listening),
      tick_(tick),
      spacing_(schedule.period / listening.bursts),
      lateness_(lateness),
      steering_(steering_for(listening, spacing_)) {
  // The sender's work may wait a tick to be delivered.
  const Duration offset = std::max(schedule.active / 4, tick);
  const RealTime first = schedule.start - spacing_ * ((schedule.start - client.now()) / spacing_);
  client_.repeat_from(first + offset, spacing_, schedule.end(),
                      [this](RealTime due) { send(due); });
}

void Bursts::note_plain(RealTime sent, const SpyReply& reply) {
  latest_.push_back({reply.delivery_offset(sent), reply.release_offset()});
  if (usual_) {
    worst_delivery_ = std::max(worst_delivery_, latest_.back().delivery - usual_->delivery);
  }
  if (latest_.size() == kUsualOf) renew_usual();
}

// What is usual must follow drift and a change of deadline, but not a backlog of our own making.
// Replies on a longer deadline are all equally late, and those behind a backlog are not.
void Bursts::renew_usual() {
  const auto ranked = [&](Duration Offsets::*offset, size_t rank) {
    std::ranges::nth_element(latest_, latest_.begin() + rank, {}, offset);
    return latest_[rank].*offset;
  };
  const Offsets now{ranked(&Offsets::delivery, kUsualOf / 4),
                    ranked(&Offsets::release, kUsualOf / 4)};
  const bool steady = now.release - ranked(&Offsets::release, kUsualOf / 32) < tick_ / 8;
  if (!usual_ || steady || now.release < usual_->release) usual_ = now;
  latest_.clear();
}

void Bursts::send(RealTime due) {
  if (!usual_) return;
  if (unanswered_ >= kMaxUnanswered) return lateness_.push_back({due});
  ++unanswered_;
  const auto size = static_cast<size_t>(amount());
  client_.ask(listening_.burden == Burden::kLargeBodies ? large_body(size)
                                                        : computation(listening_.burden, size),
              [=, this](const std::optional<SpyReply>& reply) {
                --unanswered_;
                lateness_.push_back({due});
                if (!reply) return steering_.observe(true);
                lateness_.back().value = reply->release_offset() - usual_->release;
                steer(*lateness_.back().value, reply->spent);
              });
}

void Bursts::steer(Duration late, Duration spent) {
  // An input may wait two ticks to be sealed, and then for the guest to finish its burst.
  const bool delivered_late = std::exchange(worst_delivery_, 0ns) > 2 * tick_ + spent;
  const bool overran =
      listening_.threshold == Threshold::kLateReply ? late > tick_ / 2 : delivered_late;
  // Where the threshold is out of reach, it settles for as much as it can keep up.
  const bool saturated = late > spacing_ || spent > spacing_ * 3 / 5;
  steering_.observe(overran || saturated);
}

}  // namespace tercet::leak
