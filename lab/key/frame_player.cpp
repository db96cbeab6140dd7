#include "lab/key/frame_player.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <set>

namespace tercet::key {
namespace {

constexpr Duration kPollPeriod = 1ms;
constexpr Duration kReplyTimeout = 12s;
constexpr size_t kSurveyedReplies = 9;
// A guest that is over its budget holds a rung for a refill for each slip too many.
constexpr Duration kPatienceWithHolds = 90s;
constexpr Duration kPatienceWithoutHolds = 3s;
constexpr Duration kAfterRefusal = 5s;
constexpr Duration kWhileTooSlow = 10s;
// So much of a slot's work shows the receiver's speed, and is late nowhere.
constexpr size_t kProbesInASlot = 16;
constexpr size_t kSlotsBetweenLooks = 256;
// Where a slip keeps its rung, it does so for longer than this. The network's noise is shorter.
constexpr Duration kShortestHold = 200ms;

Duration offset_of(const TimedReply& reply) {
  return reply.received.time_since_epoch() - reply.taken;
}

// The first of `length` slots in a row.
std::optional<size_t> first_run(const std::set<size_t>& slots, size_t length) {
  size_t in_a_row = 0;
  for (const size_t slot : slots) {
    in_a_row = slots.contains(slot - 1) ? in_a_row + 1 : 1;
    if (in_a_row == length) return slot + 1 - length;
  }
  return std::nullopt;
}

void ignore(const std::optional<TimedReply>&) {}

Result<> await(Rig& rig, const std::function<bool()>& condition) {
  for (const RealTime end = rig.now() + kReplyTimeout; !condition() && rig.now() < end;) {
    TERCET_TRY(rig.wait_until(rig.now() + kPollPeriod));
  }
  return {};
}

}  // namespace

Result<std::optional<TimedReply>> call(Rig& rig, SpyRole role, const std::string& path) {
  const auto outcome = std::make_shared<std::optional<std::optional<TimedReply>>>();
  rig.ask(role, path,
          [outcome](const std::optional<TimedReply>& reply) { outcome->emplace(reply); });
  TERCET_TRY(await(rig, [&] { return outcome->has_value(); }));
  return outcome->value_or(std::nullopt);
}

Result<FramePlayer::Frame> FramePlayer::play(size_t slots, size_t pushed_slot) {
  const Result<bool> is_ready = prepare();
  TERCET_TRY(is_ready);
  if (!*is_ready) return Frame{};
  has_played_ = true;

  struct Heard {
    size_t answered = 0;
    std::vector<std::pair<size_t, std::optional<TimedReply>>> unread;
  };
  const auto heard = std::make_shared<Heard>();
  Frame frame;
  std::set<size_t> late_slots;
  const size_t telling_run = !recipe_.holds ? 1 : 2 * recipe_.slot < kShortestHold ? 3 : 2;
  const auto read_replies = [&] {
    for (const auto& [slot, reply] : std::exchange(heard->unread, {})) {
      if (!reply || reply->spent > recipe_.limit) {
        is_spent_ = is_spent_ || reply.has_value();
        // A slip may slow the receiver, whose replies then cannot show the hold.
        if (late_slots.contains(slot - 1)) late_slots.insert(slot);
      } else if (is_late(offset_of(*reply) - recipe_.wait)) {
        late_slots.insert(slot);
      }
    }
    frame.late_slot = first_run(late_slots, telling_run);
  };

  // The senders' gateway ticks at other instants, so they are asked a tick ahead. They are asked in
  // every slot, or the asking itself might be what is heard.
  RealTime start = rig_.now();
  size_t played = 0;
  for (; played < slots && !frame.late_slot && !is_spent_; ++played) {
    start = ration_slot(start);
    TERCET_TRY(wait_until(start));
    for (const SpyRole sender : senders_) {
      rig_.ask(sender, path_for(recipe_.work, played == pushed_slot ? recipe_.push : 0), ignore);
    }
    TERCET_TRY(wait_until(start + tick_));
    rig_.ask(SpyRole::kReceiver, path_for(recipe_.work, recipe_.amount),
             [heard, slot = played](const std::optional<TimedReply>& reply) {
               ++heard->answered;
               heard->unread.emplace_back(slot, reply);
             });
    start += recipe_.slot;
    TERCET_TRY(wait_until(start));
    rig_.ask(SpyRole::kBystander, "/", ignore);
    read_replies();
    if (played % kSlotsBetweenLooks == kSlotsBetweenLooks - 1) notice_move();
  }
  TERCET_TRY(await(rig_, [&] { return heard->answered == played; }));
  read_replies();

  const Result<bool> was_held = await_schedule();
  TERCET_TRY(was_held);
  frame.was_held = *was_held;
  if (frame.was_held && !frame.late_slot) {
    // A hold that begins in the last slots goes on after the frame.
    for (size_t slot = played; slot > 0 && late_slots.contains(slot - 1); --slot) {
      frame.late_slot = slot - 1;
    }
  }
  notice_move();
  return frame;
}

// A halving of its speed outlives a deployment, so the next one asks for a clock twice as fast.
Result<bool> FramePlayer::prepare() {
  if (!usual_) TERCET_TRY(deploy_again());
  if (!usual_) return false;
  const size_t amount = std::max<size_t>(recipe_.amount / kProbesInASlot, 1);
  const auto probe = call(rig_, SpyRole::kReceiver, path_for(recipe_.work, amount));
  TERCET_TRY(probe);
  if (*probe) {
    usual_probe_ = usual_probe_.value_or((*probe)->spent);
    const double slower = to_seconds((*probe)->spent) / to_seconds(*usual_probe_);
    const int halvings = static_cast<int>(std::floor(std::log2(slower) + 0.1));
    const double mips = std::ldexp(receiver_.mips, halvings);
    // Overruns can halve it too, but a new deployment is rid of those.
    was_halved_ = was_halved_ || (!has_played_ && mips > recipe_.mips);
    if (mips <= kFastestClock) {
      receiver_.mips = std::max(recipe_.mips, static_cast<uint32_t>(mips));
    } else if (!has_played_) {
      return rig_.wait_until(rig_.now() + kWhileTooSlow).map([] { return false; });
    }
    is_spent_ = is_spent_ || halvings != 0;
  }
  if (!is_spent_) return true;
  const bool looks_again = has_played_;
  TERCET_TRY(deploy_again());
  return looks_again ? prepare() : Result<bool>(!is_spent_);
}

Result<> FramePlayer::wait_until(RealTime time) {
  while (recipe_.slots_a_minute && std::max(next_filler_, rig_.now()) < time) {
    TERCET_TRY(rig_.wait_until(next_filler_));
    rig_.ask(SpyRole::kReceiver, "/", ignore);
    next_filler_ = rig_.now() + tick_;
  }
  return rig_.wait_until(time);
}

RealTime FramePlayer::ration_slot(RealTime time) {
  if (!recipe_.slots_a_minute) return time;
  if (latest_slots_.size() == *recipe_.slots_a_minute) {
    time = std::max(time, latest_slots_.front() + 1min);
    latest_slots_.pop_front();
  }
  return latest_slots_.emplace_back(time);
}

Result<> FramePlayer::deploy_again() {
  earlier_slips_ = slips();
  usual_.reset();
  has_played_ = false;
  if (const Result<> deployed = rig_.deploy(receiver_); !deployed) {
    return deployments_ == 0 ? deployed : rig_.wait_until(rig_.now() + kAfterRefusal);
  }
  ++deployments_;
  std::vector<Duration> offsets;
  for (const RealTime end = rig_.now() + kPatienceWithHolds; offsets.size() < kSurveyedReplies;) {
    if (rig_.now() > end) return {};
    const auto offset = time_plain_reply();
    TERCET_TRY(offset);
    if (*offset) offsets.push_back(**offset);
  }
  std::ranges::sort(offsets);
  usual_ = offsets[kSurveyedReplies / 2];
  is_spent_ = false;
  return await_schedule().map([](bool) {});
}

Result<std::optional<Duration>> FramePlayer::time_plain_reply() {
  const RealTime asked = rig_.now();
  rig_.ask(SpyRole::kBystander, "/", ignore);
  const auto offset = std::make_shared<std::optional<std::optional<Duration>>>();
  rig_.ask(SpyRole::kReceiver, "/", [offset](const std::optional<TimedReply>& reply) {
    offset->emplace(reply ? std::optional(offset_of(*reply)) : std::nullopt);
  });
  while (!*offset && rig_.now() < asked + kReplyTimeout) {
    TERCET_TRY(wait_until(rig_.now() + 4 * tick_));
  }
  return offset->value_or(std::nullopt);
}

Result<bool> FramePlayer::await_schedule() {
  const RealTime end = rig_.now() + (recipe_.holds ? kPatienceWithHolds : kPatienceWithoutHolds);
  for (bool was_late = false;; was_late = true) {
    const auto offset = time_plain_reply();
    TERCET_TRY(offset);
    // One that is early shows that the receiver was on a rung when it was surveyed.
    if (*offset && **offset < *usual_ - margin()) usual_ = **offset;
    if (!is_late(*offset)) return was_late;
    if (rig_.now() < end) continue;
    is_spent_ = true;
    return true;
  }
}

// Replies that are in time teach it the drift between the two clocks.
bool FramePlayer::is_late(const std::optional<Duration>& offset) {
  if (!offset) return true;
  const Duration by = *offset - *usual_;
  if (abs(by) <= margin()) *usual_ += by / 16;
  return by > margin();
}

void FramePlayer::notice_move() {
  if (is_spent_) return;
  const std::vector<std::string> seats = rig_.look_at_receiver().seats;
  is_spent_ = !seats.empty() && !std::ranges::is_permutation(seats, receiver_.hosts);
  moves_ += is_spent_;
}

}  // namespace tercet::key
