#include "guest/replica/timer_work.h"

#include <algorithm>
#include <utility>

#include "guest/replica/open_calls.h"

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
// For each restore. No more sequels are looked for after either.
constexpr size_t kMaxCallsNoted = 1024;
constexpr Duration kMostTimeForSequels = 2s;

}  // namespace

void TimerWork::note_timeout(VirtualTime now, bool has_waited, bool has_requests) {
  has_timed_out_ = true;
  head_start_ -= std::min(head_start_, 1U);
  if (has_waited) forget_next_call();
  const bool is_due = due_ && now + kRounding >= *due_;
  if (is_due) due_.reset();
  if (source_ == Source::kNone || (has_requests && !has_output_)) return;
  is_in_hand_ = is_in_hand_ || is_due;
}

void TimerWork::end() {
  is_in_hand_ = has_timed_out_ = has_output_ = false;
  forgo_previews();
  forget_next_call();
}

void TimerWork::forget_next_call() {
  draws_.reset();
  dated_.reset();
  if (sequels_) sequels_->is_next = false;
}

void TimerWork::begin_result(uint64_t call, bool is_inherited, VirtualTime now) {
  end();
  is_in_hand_ = has_timed_out_ = std::erase(calls_, call) > 0;
  wants_dates_ = is_in_hand_ && dates_wasted_until_ <= now + kMostWaste;
  wants_sequels_ = sequels_ && (std::erase(sequels_->open, call) > 0 || is_inherited) &&
                   sequels_->made.size() < kMaxCallsNoted &&
                   sequels_->time_taken < kMostTimeForSequels;
}

void TimerWork::note_dates(const std::optional<Dated>& dated, Duration time, VirtualTime now) {
  wants_dates_ = false;
  dated_ = dated;
  if (!dated) dates_wasted_until_ = std::max(dates_wasted_until_, now) + kShareOfWaste * time;
}

// A call that it has made before is the next round of a loop, which is new work.
void TimerWork::note_sequels(const std::vector<uint64_t>& contents, Duration time) {
  wants_sequels_ = false;
  if (!sequels_) return;
  sequels_->time_taken += time;
  for (const uint64_t content : contents) {
    if (sequels_->expected.size() < kMaxCallsNoted &&
        std::ranges::count(sequels_->made, content) == 0) {
      sequels_->expected.push_back(content);
    }
  }
}

// Of the next call.
void TimerWork::note_content(uint64_t content) {
  if (!sequels_) return;
  if (sequels_->made.size() < kMaxCallsNoted && std::ranges::count(sequels_->made, content) == 0)
    sequels_->made.push_back(content);
  const auto found = std::ranges::find(sequels_->expected, content);
  if (sequels_->is_next || found == sequels_->expected.end()) return;
  sequels_->expected.erase(found);
  sequels_->is_next = true;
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

Secret TimerWork::stand_in(uint64_t attempt) {
  return Seed{}.derive(Purpose::kStandIn, attempt).secret();
}

void TimerWork::take_lead(const Seed& own, const Lead& lead) {
  draws_ = {.left = lead.draws};
  if (!lead.content) return;
  note_content(*lead.content);
  draws_->deed = next_deed(own, *lead.content);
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
  note_content(content);
  if (sequels_ && sequels_->is_next) sequels_->open.push_back(number);
  std::optional<Seed> seed;
  if (is_in_hand_) {
    calls_.push_back(number);
    if (is_inherited()) head_start_ = kHeadStart;
    if (needs_key) seed = next_deed(own, content).derive(Purpose::kCall, content);
  }
  forget_next_call();
  return seed;
}

void TimerWork::drop_calls(uint64_t first, uint64_t last) {
  const auto is_dropped = [&](uint64_t call) { return call >= first && call <= last; };
  std::erase_if(calls_, is_dropped);
  if (sequels_) std::erase_if(sequels_->open, is_dropped);
}

void TimerWork::forget_calls() {
  calls_.clear();
  sequels_.reset();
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
  Book inherited = std::exchange(book_, {});
  if (sequels_) sequels_->book = std::move(inherited);
  draws_.reset();
  forecast_.clear();
  head_start_ = 0;
}

std::optional<TimerWork> TimerWork::exported(const Seed& own,
                                             std::optional<Forecast> forecast) const {
  if (source_ == Source::kNone) return std::nullopt;
  TimerWork work = *this;
  secret(work.book_, own);
  if (due_) work.due_ = VirtualTime{};
  work.wasteful_.clear();
  work.dates_wasted_until_ = {};
  work.sequels_.reset();
  if (forecast) work.forecast_ = std::move(*forecast);
  return work;
}

bool TimerWork::is_within_limits() const {
  const auto is_out_of_order = [](const Count& a, const Count& b) {
    return a.content >= b.content;
  };
  return book_.secret && book_.counts.size() <= kMaxCounts &&
         calls_.size() <= OpenCalls::kMaxCalls && forecast_.size() <= kMaxSteps &&
         wasteful_.empty() && dates_wasted_until_ == VirtualTime{} && !sequels_ &&
         std::ranges::adjacent_find(book_.counts, is_out_of_order) == book_.counts.end();
}

TimerWork TimerWork::imported(std::optional<TimerWork> exported) {
  TimerWork work = exported.value_or(TimerWork{});
  work.source_ = exported ? Source::kBackup : Source::kNone;
  work.head_start_ = kHeadStart;
  if (exported) work.sequels_ = Sequels{};
  return work;
}

const Seed& TimerWork::secret(Book& book, const Seed& own) {
  if (!book.secret) book.secret = own.derive(Purpose::kTimers, 0);
  return *book.secret;
}

Seed TimerWork::next_deed(const Seed& own, uint64_t content) {
  Book& book = sequels_ && sequels_->is_next && sequels_->book ? *sequels_->book : book_;
  std::vector<Count>& counts = book.counts;
  auto count = std::ranges::lower_bound(counts, content, {}, &Count::content);
  if (count == counts.end() || count->content != content) count = counts.insert(count, {content});
  const Seed deed = secret(book, own).derive(Purpose::kDeed, content, count->calls++);
  if (counts.size() >= kMaxCounts || count->calls == UINT32_MAX) {
    book.secret = secret(book, own).derive(Purpose::kTimers, 0);
    counts.clear();
  }
  return deed;
}

}  // namespace tercet::replica
