#include "cluster/membership/backoff_store.h"

#include <algorithm>

#include "common/base/hash.h"

namespace tercet::cluster {
namespace {

// A quicker failure is a refusal, which costs etcd nothing.
constexpr Duration kTimedOut = 500ms;
constexpr Duration kFirstHold = 1s;

}  // namespace

BackoffStore::BackoffStore(Loop& loop, Store& store, Duration limit)
    : loop_(loop),
      store_(store),
      limit_(std::max(limit, kFirstHold)),
      timer_(loop.make_timer([this] {
        holding_ = false;
        call_next();
      })) {}

template <class T>
auto BackoffStore::observed(std::function<void(Result<T>)> done) {
  return lifetime_.guard([this, began = loop_.now(), done = std::move(done)](Result<T> result) {
    calling_ = false;
    if (!result) note_failure(began);
    call_next();
    done(std::move(result));
  });
}

void BackoffStore::list(const std::string& prefix, std::function<void(Result<Listing>)> done) {
  when_allowed([this, prefix, done] { store_.list(prefix, observed(done)); });
}

void BackoffStore::commit(Transaction transaction, std::function<void(Result<Outcome>)> done) {
  when_allowed([this, transaction, done] { store_.commit(transaction, observed(done)); });
}

std::unique_ptr<Store::Watch> BackoffStore::watch(const std::string& prefix, Revision after,
                                                  WatchHandler handler) {
  handler.on_broken = [this, began = loop_.now(), on_broken = std::move(handler.on_broken)] {
    note_failure(began);
    on_broken();
  };
  return store_.watch(prefix, after, std::move(handler));
}

void BackoffStore::relax() {
  longest_hold_ = {};
  if (holding_) timer_->set(loop_.now());
}

void BackoffStore::when_allowed(Task call) {
  held_.push_back(std::move(call));
  call_next();
}

void BackoffStore::call_next() {
  if (holding_ || calling_ || held_.empty()) return;
  calling_ = true;
  const Task call = std::move(held_.front());
  held_.pop_front();
  call();
}

void BackoffStore::note_failure(RealTime began) {
  const RealTime now = loop_.now();
  if (holding_ || now - began < kTimedOut) return;
  if (now - failed_at_ > 4 * limit_) longest_hold_ = {};
  failed_at_ = now;
  longest_hold_ = std::clamp(2 * longest_hold_, kFirstHold, limit_);
  holding_ = true;
  timer_->set(now + Duration(checksum(loop_.random_bytes(8)) % longest_hold_.count()));
}

}  // namespace tercet::cluster
