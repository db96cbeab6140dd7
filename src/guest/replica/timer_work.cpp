#include "guest/replica/timer_work.h"

#include <algorithm>
#include <utility>

#include "guest/replica/open_calls.h"

namespace tercet::replica {
namespace {

using Purpose = Seed::Purpose;

// Then the secret is replaced by one that follows from it, and counting begins again.
constexpr size_t kMaxCounts = 4096;
// A guest that counts its timeouts in milliseconds may give the last one as zero.
constexpr Duration kRounding = 1ms;
// A twentieth of its time, and 100 ms at once.
constexpr int kShareOfWaste = 20;
constexpr Duration kMostWaste = kShareOfWaste * 100ms;
// Since the restore, or its timers' last call. A guest may never do more than look for events.
constexpr uint32_t kHeadStart = 64;

}  // namespace

void TimerWork::note_timeout(VirtualTime now, bool has_waited, bool has_requests) {
  has_timed_out_ = true;
  head_start_ -= std::min(head_start_, 1U);
  if (has_waited) draws_.reset();
  const bool is_due = due_ && now + kRounding >= *due_;
  if (is_due) due_.reset();
  if (source_ == Source::kNone || (has_requests && !has_output_ && !of_keys_)) return;
  // A guest that has waited for one timer's call may be late for the next timer.
  is_in_hand_ = is_in_hand_ || is_due || of_keys_;
}

void TimerWork::end() {
  is_in_hand_ = has_timed_out_ = has_output_ = false;
  draws_.reset();
  of_keys_.reset();
}

void TimerWork::begin_result(uint64_t call, uint64_t content) {
  end();
  const auto found = std::ranges::find(calls_, call, &KeyedCall::number);
  if (found == calls_.end()) return;
  of_keys_ = found->of_keys.derive(Purpose::kResult, content);
  calls_.erase(found);
}

bool TimerWork::may_rehearse(VirtualTime now) const { return wasted_until_ <= now + kMostWaste; }

void TimerWork::note_waste(Duration time, VirtualTime now) {
  wasted_until_ = std::max(wasted_until_, now) + kShareOfWaste * time;
}

guest::Secret TimerWork::stand_in(const Seed& own, uint64_t attempt) {
  return secret(own).derive(Purpose::kStandIn, attempt).secret();
}

void TimerWork::take_lead(const Seed& own, const std::optional<Lead>& lead) {
  draws_ = lead ? Draws{next_deed(own, lead->content), lead->draws} : Draws{};
}

// They are numbered back from the call, since a restored guest runs all overdue timers at once, and
// so may draw for others first.
std::optional<guest::Draw> TimerWork::draw() {
  if (!draws_ || !draws_->deed) return std::nullopt;
  const uint64_t made = draws_->made++;
  return guest::Draw{draws_->deed->secret(),
                     made < draws_->expected ? draws_->expected - 1 - made : made};
}

TimerWork::Opened TimerWork::open_call(const Seed& own, uint64_t number, uint64_t content,
                                       std::optional<uint64_t> likeness, uint32_t place) {
  const std::optional<Draws> draws = std::exchange(draws_, std::nullopt);
  Opened opened;
  if (draws && draws->deed) {
    opened.of_key = opened.of_result = draws->deed->derive(Purpose::kCall, content);
  } else if (is_in_hand_) {
    opened.of_key = next_deed(own, likeness.value_or(content)).derive(Purpose::kCall, content);
    if (likeness) opened.of_result = opened.of_key;
  } else if (of_keys_) {
    opened.of_key = of_keys_->derive(Purpose::kCall, content, place);
  }
  if (opened.of_key) calls_.push_back({number, *opened.of_key});
  if (is_in_hand_ && is_inherited()) head_start_ = kHeadStart;
  return opened;
}

void TimerWork::drop_calls(uint64_t first, uint64_t last) {
  std::erase_if(calls_,
                [&](const KeyedCall& call) { return call.number >= first && call.number <= last; });
}

std::optional<TimerWork::Step> TimerWork::follow(uint64_t place, bool is_call) {
  const auto found = std::ranges::find_if(
      forecast_, [&](const Step& step) { return step.place == place && step.is_call == is_call; });
  if (found == forecast_.end()) {
    // It has gone another way, and the rest would name the wrong deeds.
    if (is_in_hand_) forecast_.clear();
    return std::nullopt;
  }
  const Step step = *found;
  forecast_.erase(found);
  is_in_hand_ = step.is_of_timer;
  has_timed_out_ = true;
  return step;
}

void TimerWork::begin_new_work() {
  of_keys_.reset();
  if (std::exchange(source_, Source::kOwn) == Source::kOwn) return;
  secret_.reset();
  counts_.clear();
  draws_.reset();
  forecast_.clear();
  head_start_ = 0;
}

std::optional<TimerWork> TimerWork::exported(const Seed& own,
                                             std::optional<Forecast> forecast) const {
  if (source_ == Source::kNone) return std::nullopt;
  TimerWork work = *this;
  work.secret(own);
  if (due_) work.due_ = VirtualTime{};
  work.wasted_until_ = {};
  if (forecast) work.forecast_ = std::move(*forecast);
  return work;
}

bool TimerWork::is_within_limits() const {
  const auto is_out_of_order = [](const Count& a, const Count& b) {
    return a.content >= b.content;
  };
  return secret_ && counts_.size() <= kMaxCounts && calls_.size() <= OpenCalls::kMaxCalls &&
         forecast_.size() <= kMaxSteps && wasted_until_ == VirtualTime{} &&
         std::ranges::adjacent_find(counts_, is_out_of_order) == counts_.end();
}

TimerWork TimerWork::imported(std::optional<TimerWork> exported) {
  TimerWork work = exported.value_or(TimerWork{});
  work.source_ = exported ? Source::kBackup : Source::kNone;
  work.head_start_ = kHeadStart;
  return work;
}

const Seed& TimerWork::secret(const Seed& own) {
  if (!secret_) secret_ = own.derive(Purpose::kTimers, 0);
  return *secret_;
}

Seed TimerWork::next_deed(const Seed& own, uint64_t content) {
  auto count = std::ranges::lower_bound(counts_, content, {}, &Count::content);
  if (count == counts_.end() || count->content != content) count = counts_.insert(count, {content});
  const Seed deed = secret(own).derive(Purpose::kDeed, content, count->calls++);
  if (counts_.size() >= kMaxCounts || count->calls == UINT32_MAX) {
    secret_ = secret(own).derive(Purpose::kTimers, 0);
    counts_.clear();
  }
  return deed;
}

}  // namespace tercet::replica
