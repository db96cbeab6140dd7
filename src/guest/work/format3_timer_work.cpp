#include "guest/work/format3_timer_work.h"

#include <algorithm>
#include <utility>

#include "guest/work/open_calls.h"

namespace tercet::replica {
namespace {

using Purpose = Seed::Purpose;

// Then the secret is replaced by one that follows from it, and counting begins again.
constexpr size_t kMaxCounts = 16384;
// A guest that counts its timeouts in milliseconds may give the last one as zero.
constexpr Duration kRounding = 1ms;
// A twentieth of its time, and 100 ms at once, for each site.
constexpr int kShareOfWaste = 20;
constexpr size_t kMaxSites = 8;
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
  if (source_ == Source::kNone || (has_requests && !has_output_)) return;
  is_in_hand_ = is_in_hand_ || is_due;
}

void TimerWork::end() {
  is_in_hand_ = has_timed_out_ = has_output_ = false;
  draws_.reset();
}

void TimerWork::begin_result(uint64_t call) {
  end();
  is_in_hand_ = has_timed_out_ = std::erase(calls_, call) > 0;
}

// Once the list is full, all other sites share its last entry.
size_t TimerWork::index_of_site(uint64_t site) const {
  const auto at =
      static_cast<size_t>(std::ranges::find(wasteful_, site, &Site::hash) - wasteful_.begin());
  return std::min(at, kMaxSites - 1);
}

bool TimerWork::may_rehearse(uint64_t site, VirtualTime now) const {
  const size_t at = index_of_site(site);
  return at == wasteful_.size() || wasteful_[at].wasted_until <= now + kMostWaste;
}

void TimerWork::note_waste(uint64_t site, Duration time, VirtualTime now) {
  std::erase_if(wasteful_, [&](const Site& each) { return each.wasted_until <= now; });
  const size_t at = index_of_site(site);
  if (at == wasteful_.size()) wasteful_.push_back({site, now});
  wasteful_[at].wasted_until += kShareOfWaste * time;
}

Secret TimerWork::stand_in(const Seed& own, uint64_t attempt) {
  return secret(own).derive(Purpose::kStandIn, attempt).secret();
}

void TimerWork::take_lead(const Seed& own, const Lead& lead) {
  draws_ = {.left = lead.draws};
  if (lead.content) draws_->deed = next_deed(own, *lead.content);
}

// They are numbered back from the call, since a restored guest runs all overdue timers at once, and
// so may draw for others first.
std::optional<guest::Draw> TimerWork::draw() {
  if (!draws_) return std::nullopt;
  const Draws draws = *draws_;
  if (draws_->left-- <= 1) draws_.reset();
  if (!draws.deed) return std::nullopt;
  return guest::Draw{draws.deed->secret(), draws.left};
}

std::optional<Seed> TimerWork::open_call(const Seed& own, uint64_t number, uint64_t content,
                                         bool needs_key) {
  draws_.reset();
  if (!is_in_hand_) return std::nullopt;
  calls_.push_back(number);
  if (is_inherited()) head_start_ = kHeadStart;
  if (!needs_key) return std::nullopt;
  return next_deed(own, content).derive(Purpose::kCall, content);
}

void TimerWork::drop_calls(uint64_t first, uint64_t last) {
  std::erase_if(calls_, [&](uint64_t call) { return call >= first && call <= last; });
}

const TimerWork::Step* TimerWork::find_step(uint64_t place, bool is_call) const {
  const auto found = std::ranges::find_if(
      forecast_, [&](const Step& step) { return step.place == place && step.is_call == is_call; });
  return found == forecast_.end() ? nullptr : &*found;
}

void TimerWork::follow(uint64_t place, bool is_call) {
  const Step* step = find_step(place, is_call);
  if (!step) return;
  is_in_hand_ = step->is_of_timer;
  has_timed_out_ = true;
}

// A call that the original makes too, at whatever place, is itself: a restored guest may take its
// overdue timers in another order. Any other is the one at this place, if that holds the time.
uint64_t TimerWork::as_foreseen(uint64_t place, uint64_t content) const {
  const Step* step = find_step(place, /*is_call=*/false);
  if (!step || !step->is_dated) return content;
  const bool is_foreseen =
      std::ranges::count(forecast_, std::optional(content), &Step::content) > 0;
  return is_foreseen ? content : step->content.value_or(content);
}

void TimerWork::begin_new_work() {
  if (!calls_.empty() || std::exchange(source_, Source::kOwn) == Source::kOwn) return;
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
  work.wasteful_.clear();
  if (forecast) work.forecast_ = std::move(*forecast);
  return work;
}

bool TimerWork::is_within_limits() const {
  const auto is_out_of_order = [](const Count& a, const Count& b) {
    return a.content >= b.content;
  };
  return secret_ && counts_.size() <= kMaxCounts && calls_.size() <= OpenCalls::kMaxCalls &&
         forecast_.size() <= kMaxSteps && wasteful_.empty() &&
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
