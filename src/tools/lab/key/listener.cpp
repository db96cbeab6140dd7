#include "tools/lab/key/listener.h"

#include <algorithm>
#include <memory>

namespace tercet::key {
namespace {

constexpr Duration kPollPeriod = 1ms;
constexpr Duration kReplyTimeout = 12s;
constexpr size_t kSurveyedReplies = 9;
// A guest that is over its budget holds a rung for a refill for each slip too many.
constexpr Duration kPatienceWithHolds = 90s;
constexpr Duration kPatienceWithoutHolds = 3s;
constexpr Duration kAfterRefusal = 5s;

Duration offset_of(const Reply& reply) { return reply.received.time_since_epoch() - reply.taken; }

void ignore(const std::optional<Reply>&) {}

Result<> await(Rig& rig, const std::function<bool()>& condition) {
  for (const RealTime end = rig.now() + kReplyTimeout; !condition() && rig.now() < end;) {
    TERCET_TRY(rig.wait_until(rig.now() + kPollPeriod));
  }
  return {};
}

}  // namespace

Result<std::optional<Reply>> call(Rig& rig, Role role, const std::string& path) {
  const auto outcome = std::make_shared<std::optional<std::optional<Reply>>>();
  rig.ask(role, path, [outcome](const std::optional<Reply>& reply) { outcome->emplace(reply); });
  TERCET_TRY(await(rig, [&] { return outcome->has_value(); }));
  return outcome->value_or(std::nullopt);
}

Result<Listener::Frame> Listener::play(size_t slots, size_t pushed_slot) {
  if (is_spent_) TERCET_TRY(deploy_again());
  if (is_spent_) return Frame{};

  struct Heard {
    size_t answered = 0;
    std::vector<std::pair<size_t, std::optional<Reply>>> unread;
  };
  const auto heard = std::make_shared<Heard>();
  Frame frame;
  const auto read_replies = [&] {
    for (const auto& [slot, reply] : std::exchange(heard->unread, {})) {
      if (!reply || reply->spent > recipe_.limit) {
        is_spent_ = is_spent_ || reply.has_value();
      } else if (is_late(offset_of(*reply) - recipe_.wait)) {
        frame.late_slot = std::min(slot, frame.late_slot.value_or(slot));
      }
    }
  };

  // The senders' gateway ticks at other instants, so they are asked a tick ahead. They are asked in
  // every slot, or the asking itself might be what is heard.
  const RealTime start = rig_.now();
  size_t played = 0;
  for (; played < slots && !frame.late_slot && !is_spent_; ++played) {
    TERCET_TRY(rig_.wait_until(start + played * recipe_.slot));
    for (const Role sender : senders_) {
      rig_.ask(sender, path_for(recipe_.work, played == pushed_slot ? recipe_.push : 0), ignore);
    }
    TERCET_TRY(rig_.wait_until(start + played * recipe_.slot + tick_));
    rig_.ask(Role::kReceiver, path_for(recipe_.work, recipe_.amount),
             [heard, slot = played](const std::optional<Reply>& reply) {
               ++heard->answered;
               heard->unread.emplace_back(slot, reply);
             });
    TERCET_TRY(rig_.wait_until(start + (played + 1) * recipe_.slot));
    rig_.ask(Role::kBystander, "/", ignore);
    read_replies();
  }
  TERCET_TRY(await(rig_, [&] { return heard->answered == played; }));
  read_replies();

  const Result<bool> was_held = await_schedule();
  TERCET_TRY(was_held);
  frame.was_held = *was_held;
  if (recipe_.holds && !frame.was_held) frame.late_slot.reset();
  if (!frame.late_slot && has_moved()) {
    ++moves_;
    is_spent_ = true;
  }
  return frame;
}

Result<> Listener::deploy_again() {
  earlier_slips_ = slips();
  usual_.reset();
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

Result<std::optional<Duration>> Listener::time_plain_reply() {
  const RealTime asked = rig_.now();
  rig_.ask(Role::kBystander, "/", ignore);
  const auto reply = call(rig_, Role::kReceiver, "/");
  TERCET_TRY(reply);
  TERCET_TRY(rig_.wait_until(asked + 4 * tick_));
  return *reply ? std::optional(offset_of(**reply)) : std::nullopt;
}

Result<bool> Listener::await_schedule() {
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
bool Listener::is_late(const std::optional<Duration>& offset) {
  if (!offset) return true;
  const Duration by = *offset - *usual_;
  if (abs(by) <= margin()) *usual_ += by / 16;
  return by > margin();
}

bool Listener::has_moved() {
  const std::vector<std::string> seats = rig_.look_at_receiver().seats;
  return !seats.empty() && !std::ranges::is_permutation(seats, receiver_.hosts);
}

}  // namespace tercet::key
