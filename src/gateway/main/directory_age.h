// Says until when a gateway may tell a client that there is no such guest.
//
// A watch of etcd is silent both when nothing changes and when the gateway is frozen or cut off. So
// etcd is asked a small question a few times a second, and each answer counts from when it was
// asked for. After a gap the watch may be behind, and the guests must be listed anew first.
#pragma once

#include <functional>
#include <memory>

#include "cluster/membership/directory_follower.h"
#include "cluster/records/keys.h"

namespace tercet::gateway {

class DirectoryAge {
 public:
  // `on_fresh` is given each new fresh_until().
  DirectoryAge(Loop& loop, Store& store, cluster::DirectoryFollower& directory,
               std::function<void(RealTime)> on_fresh)
      : loop_(loop), store_(store), directory_(directory), on_fresh_(std::move(on_fresh)) {
    ask();
  }

  RealTime fresh_until() const { return fresh_until_; }

 private:
  static constexpr Duration kFreshFor = 1s;
  static constexpr Duration kBetweenQuestions = 200ms;

  void ask() {
    store_.list(cluster::keys::kAllListed,
                lifetime_.guard([this, asked = loop_.now()](const Result<Store::Listing>& answer) {
                  timer_->set(asked + kBetweenQuestions);
                  if (answer) on_answer(asked);
                }));
  }

  void on_answer(RealTime asked) {
    if (asked - std::exchange(last_answered_, asked) > kFreshFor) gap_ended_ = asked;
    if (directory_.listed_at() < gap_ended_) return directory_.refresh();
    fresh_until_ = asked + kFreshFor;
    on_fresh_(fresh_until_);
  }

  Loop& loop_;
  Store& store_;
  cluster::DirectoryFollower& directory_;
  const std::function<void(RealTime)> on_fresh_;
  const std::unique_ptr<Timer> timer_ = loop_.make_timer([this] { ask(); });
  RealTime last_answered_ = loop_.now();
  RealTime gap_ended_ = RealTime::min();
  RealTime fresh_until_;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
