// A store that makes one call at a time, so that one connection will do, and that holds its calls
// back for a random and growing time after one has timed out.
//
// Hosts are many, and each new connection costs etcd a handshake. If they all repeat at once what
// etcd was too busy to answer, it stays too busy, and no controller is ever elected.
#pragma once

#include <deque>
#include <memory>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "common/runtime/store.h"

namespace tercet::cluster {

class BackoffStore final : public Store {
 public:
  // No hold is longer than `limit`.
  BackoffStore(Loop& loop, Store& store, Duration limit);

  void list(const std::string& prefix, std::function<void(Result<Listing>)> done) override;
  void commit(Transaction transaction, std::function<void(Result<Outcome>)> done) override;
  // Never held back, since it follows a list that succeeded.
  std::unique_ptr<Watch> watch(const std::string& prefix, Revision after,
                               WatchHandler handler) override;

  // There is other evidence that the trouble is over.
  void relax();

 private:
  void when_allowed(Task call);
  void call_next();
  template <class T>
  auto observed(std::function<void(Result<T>)> done);
  void note_failure(RealTime began);

  Loop& loop_;
  Store& store_;
  const Duration limit_;
  Duration longest_hold_{};
  RealTime failed_at_;
  bool holding_ = false;
  bool calling_ = false;
  std::deque<Task> held_;  // Few: each caller waits for its answer before it calls again.
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
