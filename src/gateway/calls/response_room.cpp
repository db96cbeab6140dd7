#include "gateway/calls/response_room.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace tercet::gateway {

size_t ResponseRoom::room_of(uint64_t call) const {
  const auto found = unfinished_.find(call);
  if (found == unfinished_.end() || !found->second.held) return 0;
  return found->second.abandoned_at.value_or(found->second.held->bytes);
}

void ResponseRoom::await(uint64_t call, const std::string& origin, size_t bytes, Task read_on) {
  TERCET_CHECK(bytes <= steps_.back().bytes);
  if (room_of(call) >= bytes) return read_on();
  Unfinished& response = unfinished_.try_emplace(call, Unfinished{origin}).first->second;
  // Its last sending ended while it waited, and what that had read is gone.
  if (response.awaited) leave(call, response);
  response.awaited = &*std::ranges::lower_bound(steps_, bytes, {}, &Step::bytes);
  response.awaited->shares[origin].waiting[call] = std::move(read_on);
  admit();
}

bool ResponseRoom::is_crowded_out(uint64_t call) const {
  const auto found = unfinished_.find(call);
  if (found == unfinished_.end() || !found->second.awaited) return false;
  const Step& step = *found->second.awaited;
  return step.reading > 0 && step.shares.at(found->second.origin).reading == 0;
}

bool ResponseRoom::is_crowded(const Step& step) const {
  const auto has_no_place = [](const auto& share) { return share.second.reading == 0; };
  return !is_full() && step.reading > 0 && std::ranges::any_of(step.shares, has_no_place);
}

bool ResponseRoom::is_crowded() const {
  return std::ranges::any_of(steps_, [this](const Step& step) { return is_crowded(step); });
}

bool ResponseRoom::is_in_the_way(uint64_t call) const {
  const auto found = unfinished_.find(call);
  return found != unfinished_.end() && found->second.held && is_crowded(*found->second.held);
}

void ResponseRoom::note_abandoned(uint64_t call, size_t bytes) {
  if (const auto found = unfinished_.find(call); found != unfinished_.end())
    found->second.abandoned_at = bytes;
}

void ResponseRoom::leave(uint64_t call, Unfinished& response) {
  for (Step* step : {response.held, response.awaited}) {
    if (!step) continue;
    Share& share = step->shares.at(response.origin);
    if (share.waiting.erase(call) == 0) --share.reading, --step->reading;
    if (share.reading == 0 && share.waiting.empty()) step->shares.erase(response.origin);
  }
  response.held = response.awaited = nullptr;
}

void ResponseRoom::occupy(uint64_t call, size_t bytes) {
  used_ += bytes;
  results_[call] += bytes;
  if (auto ended = unfinished_.extract(call)) leave(call, ended.mapped());
  admit();
}

void ResponseRoom::release(uint64_t call) {
  const auto result = results_.extract(call);
  if (!result) return;
  used_ -= result.mapped();
  admit();
  if (!is_full()) stop_waiting();
}

std::vector<uint64_t> ResponseRoom::occupants() const {
  std::vector<uint64_t> calls;
  calls.reserve(results_.size());
  for (const auto& [call, bytes] : results_) calls.push_back(call);
  return calls;
}

void ResponseRoom::stop_waiting() {
  for (const Task& task : std::exchange(when_not_full_, {})) task();
}

// For an origin that is alone.
size_t ResponseRoom::places_in(const Step& step) const {
  constexpr size_t kMostLarge = 2;
  if (is_full()) return 0;
  if (step.bytes > kMaxBody) return kMostLarge;
  // A buffer doubles as it grows, and a read may overshoot, so a small place costs more than it
  // says.
  const size_t cost = std::max(step.bytes, kMaxBody / 2);
  return (limit_ - used_ + cost - 1) / cost;
}

// Of 16 places, the first origin can take 16, the next 8 more, the next 4, and so on. Beyond those,
// 16 further origins get one each.
bool ResponseRoom::admit_one(Step& step) {
  const size_t places = places_in(step);
  if (step.reading >= 3 * places) return false;
  Share* oldest = nullptr;
  for (auto& [origin, share] : step.shares) {
    if (share.waiting.empty() || (share.reading > 0 && share.reading + step.reading >= 2 * places))
      continue;
    if (!oldest || share.waiting.begin()->first < oldest->waiting.begin()->first) oldest = &share;
  }
  if (!oldest) return false;
  const auto next = oldest->waiting.extract(oldest->waiting.begin());
  ++oldest->reading, ++step.reading;
  Unfinished& response = unfinished_.at(next.key());
  response.awaited = nullptr;
  leave(next.key(), response);
  response.held = &step;
  next.mapped()();
  return true;
}

// Whoever moves up frees a place below.
void ResponseRoom::admit() {
  if (unfinished_.empty()) return;
  for (size_t step = steps_.size(); step-- > 0;) {
    while (admit_one(steps_[step])) {
    }
  }
}

}  // namespace tercet::gateway
