#include "gateway/requests/usage_meter.h"
#include "common/base/codec.h"

#include <algorithm>

namespace tercet::gateway {

Usage::Second& UsageMeter::counts_at(RealTime time) {
  const int64_t second = second_of(time);
  Slot& slot = slots_[second % slots_.size()];
  if (slot.second != second) slot = {second};
  return slot.counts;
}

void UsageMeter::count(const Answer& answer, uint32_t clients) {
  const uint16_t status = status_of(answer);
  const bool by_guest = answer.verdict == Verdict::kReplied;
  auto same = std::ranges::find_if(answers_, [&](const Usage::Answers& each) {
    return each.status == status && each.by_guest == by_guest;
  });
  if (same == answers_.end()) same = answers_.insert(same, {status, by_guest});
  same->count += clients;

  Usage::Second& second = counts_at(answer.leave_at ? *answer.leave_at : loop_.now());
  second.answers += clients;
  if (status >= 400) (status < 500 ? second.client_errors : second.server_errors) += clients;
  count_hold(answer.held, clients, held_replies_, second);
}

void UsageMeter::count_call(Duration held, RealTime leave_at) {
  ++calls_;
  count_hold(held, 1, held_calls_, counts_at(leave_at));
}

void UsageMeter::count_hold(Duration held, uint32_t times, Usage::Holds& holds,
                            Usage::Second& second) {
  if (held == 0ns) return;
  holds.count += times;
  holds.total += times * held;
  second.held += times;
  second.longest_hold = std::max(second.longest_hold, held);
}

void UsageMeter::count_results(ByteView inputs) {
  for (Decoder decoder(inputs); decoder.ok() && !decoder.at_end();) {
    const auto input = decoder.take<Input>();
    if (const auto* result = std::get_if<CallResult>(&input))
      ++call_results_[result->response.status];
  }
}

// The first reply only says where the clock stands: what came before may have taken any time.
void UsageMeter::note_clock(uint64_t instructions, RealTime leave_at) {
  const uint64_t before = instructions_.value_or(instructions);
  instructions_ = std::max(before, instructions);
  counts_at(leave_at).instructions += *instructions_ - before;
}

Usage UsageMeter::usage() const {
  Usage usage{.instructions = instructions_.value_or(0),
              .answers = answers_,
              .calls = calls_,
              .call_results = call_results_,
              .held_replies = held_replies_,
              .held_calls = held_calls_};
  std::ranges::sort(usage.answers, {}, [](const Usage::Answers& each) {
    return std::pair(each.status, each.by_guest);
  });
  const int64_t now = second_of(loop_.now());
  for (int64_t second = std::max(first_second_, now - kSeconds); second < now; ++second) {
    const Slot& slot = slots_[second % slots_.size()];
    usage.seconds.push_back(slot.second == second ? slot.counts : Usage::Second{});
  }
  return usage;
}

}  // namespace tercet::gateway
