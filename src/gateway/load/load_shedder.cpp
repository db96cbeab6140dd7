#include "gateway/load/load_shedder.h"

#include <algorithm>
#include <vector>

#include "common/base/check.h"
#include "gateway/requests/answer.h"

namespace tercet::gateway {
namespace {

// A queue stands if its wait is too long for kPatience, and has hardly shrunk by then. The queue
// that a stall leaves behind does shrink, and so refuses nothing.
constexpr Duration kPatience = 150ms;
// Refusals shorten the queue, so it counts as standing for this long after the last. Or until the
// thread has had time to spare for the second of these, so that stalls do not keep it standing.
constexpr Duration kMemory = 2s;
constexpr Duration kCalmToForget = 128ms;
constexpr Duration kReviewPeriod = 8ms;
// A thread has time to spare if for twice as long no request has waited so long.
constexpr Duration kShortWait = LoadShedder::kLongestWait / 4;

// In requests taken. So replies keep four fifths of the thread's time.
constexpr int64_t kPriceOfRefusal = 3;
// So much can be earned in advance. It is also given at each review that finds time to spare:
// HTTP/1 answers in order, so the thread may be idle for want of the refusals that rest.
constexpr int64_t kMostEarned = 256 * kPriceOfRefusal;

}  // namespace

LoadShedder::LoadShedder(Loop& loop)
    : loop_(loop), timer_(loop.make_punctual_timer([this] { review(); })) {}

void LoadShedder::Backlog::observe(Duration wait, RealTime now) {
  if (wait <= kLongestWait) return first_seen.reset();
  forget_at = now + kMemory;
  if (first_seen && now - first_seen->first < kPatience) return;
  if (first_seen && wait >= first_seen->second - (now - first_seen->first) / 8) {
    stands_until = forget_at;
  }
  first_seen = {now, wait};
}

LoadShedder::Backlog* LoadShedder::observe(GuestId guest, Duration wait, RealTime now) {
  if (wait <= kLongestWait && !backlogs_.contains(guest)) [[likely]]
    return nullptr;
  if (backlogs_.empty()) timer_->set(now + kReviewPeriod);
  if (wait > kShortWait) queued_at_ = now;
  Backlog& backlog = backlogs_.try_emplace(guest, kMostEarned).first->second;
  backlog.observe(wait, now);
  return &backlog;
}

bool LoadShedder::is_overdue(GuestId guest, Duration wait, RealTime now) {
  const Backlog* backlog = observe(guest, wait, now);
  return wait > kLongestWait && now < backlog->stands_until;
}

LoadShedder::Choice LoadShedder::choose(GuestId guest, const Request& request, RealTime now) {
  if (request.abandoned_after > kGivenUp) return Choice::kRefuseAndClose;
  Backlog* backlog = observe(guest, request.wait, now);
  if (!backlog || backlog->spared.take(now) || now >= backlog->stands_until) return take(backlog);
  if (request.opens_connection && backlog->earned < 0) return Choice::kRefuseAndClose;
  if (request.wait <= kLongestWait) return take(backlog);
  backlog->stands_until = backlog->forget_at = now + kMemory;
  return Choice::kRefuse;
}

LoadShedder::Choice LoadShedder::take(Backlog* backlog) {
  if (backlog) backlog->earned = std::min(backlog->earned + 1, kMostEarned);
  return Choice::kTake;
}

void LoadShedder::refuse_in_turn(GuestId guest, Task refuse, RealTime now) {
  Backlog& backlog = backlogs_.at(guest);
  if (!backlog.resting.empty() || backlog.earned < kPriceOfRefusal) {
    return backlog.resting.push_back({now + kLongestRest, std::move(refuse)});
  }
  backlog.earned -= kPriceOfRefusal;
  refuse();
}

void LoadShedder::review() {
  const RealTime now = loop_.now();
  const bool has_time = now - queued_at_ > 2 * kShortWait;
  std::vector<Task> due;
  for (auto& [guest, backlog] : backlogs_) {
    if (has_time) backlog.earned = kMostEarned;
    if (now - queued_at_ > kCalmToForget) backlog.stands_until = RealTime::min();
    std::deque<Rest>& resting = backlog.resting;
    while (!resting.empty() &&
           (backlog.earned >= kPriceOfRefusal || resting.front().until <= now)) {
      backlog.earned = std::max(backlog.earned - kPriceOfRefusal, -kMostEarned);
      due.push_back(std::move(resting.front().refuse));
      resting.pop_front();
    }
    TERCET_CHECK(resting.empty() || now < backlog.forget_at);
  }
  absl::erase_if(backlogs_, [now](const auto& each) { return each.second.forget_at <= now; });
  if (!backlogs_.empty()) timer_->set(now + kReviewPeriod);
  for (const Task& refuse : due) refuse();
}

}  // namespace tercet::gateway
