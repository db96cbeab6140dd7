#include "lab/bench/load_stream.h"

#include <algorithm>

namespace tercet::bench {
namespace {

// A generator that has fallen behind must still read its replies, and a turn of its loop reads only
// a few. So it sends only so many in a turn, and if it is far behind, none until it has read all.
// Requests that are sent late lose nothing by that: they are timed from when they were due.
constexpr int kMaxSendsPerTurn = 256;
constexpr Duration kFarBehind = 100ms;
constexpr Duration kPollPeriod = 5ms;

}  // namespace

LoadStream::LoadStream(Loop& loop, BenchRun& run, load::ArrivalRate pace, uint64_t seed)
    : loop_(loop), run_(run), pace_(pace), seed_(seed), timer_(loop.make_timer([this] {
        if (on_finished_) return poll_for_finish();
        arrivals_ ? send_due() : poll_for_start();
      })) {
  timer_->set(loop.now());
}

void LoadStream::poll_for_start() {
  const RealTime now = loop_.now();
  const RealTime start = run_.start;
  if (start == RealTime::max()) {
    if (!is_ready_ && holds_.use_count() == 1) {
      is_ready_ = true;
      ++run_.ready;
    }
    return timer_->set(now + kPollPeriod);
  }
  gap_began_ = std::max(start, now);
  arrivals_.emplace(pace_, gap_began_, seed_);
  // A guest that starts mid-run is asked at once, to see how soon it answers.
  next_ = now > start ? now : arrivals_->next();
  timer_->set(next_);
}

void LoadStream::send_due() {
  const RealTime now = loop_.now();
  if (now - next_ > kFarBehind && !loop_.has_read_until(next_)) return timer_->set(now);
  for (int sends = 0; next_ <= now && next_ < run_.end.load() && sends < kMaxSendsPerTurn;
       ++sends) {
    ++figures_.counts.sent;
    ++run_.unanswered;
    if (unanswered_++ == 0) owed_since_ = next_;
    add_time(figures_.lateness, next_);
    if (unanswered_ > run_.most_unanswered) {
      abandoned(true);
    } else {
      issue(next_);
    }
    next_ = arrivals_->next();
  }
  if (next_ >= run_.end.load()) return;
  timer_->set(run_.gather > 0ns ? round_up(next_, run_.gather) : next_);
}

void LoadStream::answered() {
  const RealTime now = loop_.now();
  if (now >= run_.measured_from.load()) {
    figures_.longest_stall = std::max(figures_.longest_stall, now - owed_since_);
  }
  owed_since_ = now;
  end_gap(now);
  strike_off();
}

void LoadStream::end_gap(RealTime now) {
  const RealTime began = std::max(std::exchange(gap_began_, now), run_.measured_from.load());
  longest_gap_ = std::max(longest_gap_, now - began);
}

void LoadStream::strike_off() {
  --unanswered_;
  --run_.unanswered;
}

void LoadStream::abandoned(bool refused) {
  strike_off();
  if (refused && run_.overload) return void(++figures_.counts.refused);
  figures_.longest_stall = std::max(figures_.longest_stall, loop_.now() - owed_since_);
  figures_.note_timeout(refused ? "a request was refused until the client gave up"
                                : "a request was never answered");
}

void LoadStream::count_reply() {
  const RealTime now = loop_.now();
  if (!first_reply_) first_reply_ = now;
  figures_.counts.replies += now >= run_.measured_from.load() && now < run_.end.load();
  ++run_.replies;
}

void LoadStream::add_latency(RealTime intended) {
  add_time(figures_.latency, intended);
  if (run_.keeps_reply_times && intended >= run_.measured_from.load()) {
    reply_times_.push_back({intended, loop_.now() - intended});
  }
}

void LoadStream::add_time(load::Histogram& histogram, RealTime intended) {
  if (intended >= run_.measured_from.load()) histogram.add(loop_.now() - intended);
}

void LoadStream::finish(std::function<void(Outcome)> done) {
  on_finished_ = std::move(done);
  timer_->set(loop_.now());
}

void LoadStream::poll_for_finish() {
  const auto settled = [this] { return unanswered_ == 0 && holds_.use_count() == 1; };
  if (settled() && !std::exchange(wound_up_, true)) {
    end_gap(std::min(loop_.now(), next_));  // In case its last requests were all refused.
    wind_up();
  }
  if (!settled()) return timer_->set(loop_.now() + kPollPeriod);
  conclude();
  std::exchange(on_finished_, nullptr)(
      {std::move(figures_), first_reply_, std::move(reply_times_), longest_gap_});
}

}  // namespace tercet::bench
