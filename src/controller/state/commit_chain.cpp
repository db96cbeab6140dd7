#include "controller/state/commit_chain.h"

#include <map>
#include <ranges>

#include "cluster/records/keys.h"
#include "common/base/check.h"
#include "common/base/hash.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;

// Inside the store's limits, with room for the pulse.
constexpr size_t kMaxWrites = 511;
constexpr size_t kMaxConditions = 63;
constexpr size_t kMaxBytes = 768 << 10;
// One step may be larger than that. etcd takes 1.5 MiB, with its own framing.
constexpr size_t kMaxBytesOfOneStep = 1500 << 10;

size_t size_of(const std::vector<Store::Write>& writes) {
  size_t size = 0;
  for (const auto& [key, value] : writes) size += key.size() + (value ? value->size() : 0);
  return size;
}

}  // namespace

CommitChain::CommitChain(const Context& context, PulseRecord pulse, Store::Revision revision,
                         Handler handler)
    : context_(context),
      pulse_(pulse),
      revision_(revision),
      handler_(std::move(handler)),
      sent_at_(context.loop.now()),
      confirmed_at_(sent_at_),
      led_at_(sent_at_),
      retry_(context.loop.make_timer([this] { send(); })) {
  TERCET_CHECK(!pulse_.has_register);
}

void CommitChain::append(std::vector<Store::Write> writes) {
  steps_.push_back({std::move(writes), context_.loop.now()});
  if (steps_.size() > 1) return;
  context_.loop.defer(lifetime_.guard([this] {
    if (!in_flight_) send_next();
  }));
}

void CommitChain::amend(std::vector<Store::Write> writes) {
  if (steps_.empty() || steps_.back().sent) return append(std::move(writes));
  // The last step's transaction has its whole group.
  size_t first = 0;
  while (first + steps_[first].followers + 1 < steps_.size()) first += steps_[first].followers + 1;
  size_t count = writes.size(), bytes = size_of(writes);
  for (const Step& step : steps_ | std::views::drop(first)) {
    count += step.writes.size();
    bytes += size_of(step.writes);
  }
  if (count > kMaxWrites || bytes > kMaxBytes) return append(std::move(writes));
  std::ranges::move(writes, std::back_inserter(steps_.back().writes));
}

void CommitChain::together(const Task& change) {
  append({});
  const size_t before = steps_.size();
  change();
  steps_[before - 1].followers = steps_.size() - before;
}

void CommitChain::when_committed(Done<> done) {
  if (steps_.empty() || steps_.back().done) append({});
  steps_.back().done = std::move(done);
}

void CommitChain::fail_waiters() {
  for (size_t at = 0; at < steps_.size(); ++at) {
    if (const Done<> done = std::exchange(steps_[at].done, {})) {
      done(refuse(Refusal::Kind::kUnavailable,
                  "etcd did not confirm the change{}: see `tercet status` before you repeat it",
                  why_not()));
    }
  }
}

void CommitChain::tick() {
  if (!in_flight_ && context_.loop.now() - sent_at_ >= timings::kPulsePeriod) send_next();
  if (stuck()) fail_waiters();
}

// An etcd that was restored from a copy has forgotten the ids that were taken since, and hosts may
// still keep those guests' replicas. It always gets a new leader, so each leader begins with a
// random leap. JavaScript can hold the ids of the first few million leaders that start a guest.
GuestId CommitChain::take_guest_id() {
  if (!std::exchange(has_taken_guest_id_, true)) {
    pulse_.last_guest.value += checksum(context_.loop.random_bytes(8)) >> 32;
  }
  return {++pulse_.last_guest.value};
}

// The ids just after one that this etcd never gave out may be taken too, so it leaps again.
void CommitChain::note_guest_id(GuestId id) {
  if (id <= pulse_.last_guest) return;
  pulse_.last_guest = id;
  has_taken_guest_id_ = false;
}

std::string CommitChain::why_not() const {
  return last_error_.empty() ? "" : fmt::format(" ({})", last_error_);
}

bool CommitChain::stalled() const {
  return in_flight_ && context_.loop.now() - sent_at_ > timings::kLeaderTimeout;
}

bool CommitChain::stuck() const {
  return in_flight_ && context_.loop.now() - sent_at_ > timings::kCommitLimit;
}

void CommitChain::send_next() {
  // etcd refuses a transaction that names a key twice.
  std::map<std::string, std::optional<Bytes>> latest;
  size_t bytes = 0;
  std::vector<Store::Condition> conditions{{keys::kPulse, revision_}};
  for (steps_in_flight_ = 0; steps_in_flight_ < steps_.size();) {
    const auto first = steps_.begin() + static_cast<ptrdiff_t>(steps_in_flight_);
    const std::ranges::subrange group(first, first + static_cast<ptrdiff_t>(1 + first->followers));
    size_t writes = latest.size(), absent_keys = conditions.size() - 1;
    for (const Step& step : group) {
      writes += step.writes.size();
      bytes += size_of(step.writes);
      absent_keys += !step.absent_key.empty();
    }
    const bool fits = writes <= kMaxWrites && bytes <= kMaxBytes && absent_keys <= kMaxConditions;
    if (!fits && steps_in_flight_ > 0) break;
    for (Step& step : group) {
      step.sent = true;
      if (!step.absent_key.empty() && !latest.contains(step.absent_key))
        conditions.push_back({step.absent_key, 0});
      for (Store::Write& write : step.writes) latest[write.key] = std::move(write.value);
    }
    steps_in_flight_ += group.size();
  }
  in_flight_ = {std::move(conditions), {{keys::kPulse, print_record(pulse_)}}};
  for (auto& [key, value] : latest) in_flight_->writes.push_back({key, std::move(value)});
  sent_at_ = context_.loop.now();
  send();
}

// Repeating a transaction is safe: its condition lets at most one copy through.
void CommitChain::send() {
  context_.store.commit(*in_flight_, lifetime_.guard([this](const Result<Store::Outcome>& outcome) {
    last_error_ = outcome ? "" : outcome.error().message;
    const std::vector<Store::Write>& writes = in_flight_->writes;
    if (!outcome && (writes.size() > kMaxWrites + 1 || size_of(writes) > kMaxBytesOfOneStep)) {
      // The next leader starts from what is there.
      context_.log(fmt::format("etcd will never take a transaction of {} writes and {} bytes{}",
                               writes.size(), size_of(writes), why_not()));
      return handler_.on_deposed();
    }
    if (!outcome) return retry_->set(context_.loop.now() + timings::kEtcdRetry);
    outcome->committed ? finish(outcome->revision) : inquire();
  }));
}

// The pulse has changed: either by an earlier copy whose answer was lost, or by an election.
void CommitChain::inquire() {
  context_.store.list(keys::kPulse, lifetime_.guard([this](const Result<Store::Listing>& listing) {
    if (!listing) return retry_->set(context_.loop.now() + timings::kEtcdRetry);
    if (listing->items.empty()) return handler_.on_deposed();
    const Store::Item& item = listing->items.front();
    const auto pulse = context_.read<PulseRecord>(item).if_sound();  // An election mends it.
    const bool ours = pulse && pulse->leader == pulse_.leader && item.modified > revision_;
    ours ? finish(item.modified) : handler_.on_deposed();
  }));
}

void CommitChain::finish(Store::Revision revision) {
  if (stalled()) {
    context_.log(fmt::format("etcd took {:.1f} s over a commit",
                             to_seconds(context_.loop.now() - sent_at_)));
  }
  revision_ = revision;
  confirmed_at_ = context_.loop.now();
  led_at_ = sent_at_;
  handler_.on_commit(in_flight_->writes, revision);
  for (; steps_in_flight_ > 0; --steps_in_flight_) {
    const Done<> done = std::move(steps_.front().done);
    steps_.pop_front();
    if (done) done({});
  }
  in_flight_.reset();
  if (!steps_.empty()) send_next();
}

}  // namespace tercet::controller
