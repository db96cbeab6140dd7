// One watch of etcd for any number of followers, each of some part of its prefix. Each watch of
// their own would cost etcd a connection.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "common/runtime/store.h"

namespace tercet::cluster {

class SharedWatch {
 public:
  SharedWatch(Store& store, std::string prefix) : store_(store), prefix_(std::move(prefix)) {}

  // Starts from the revision of a listing, unless it runs. No follower may choose that revision:
  // one from the future would silence the watch for all.
  void open(Store::Revision revision);
  // As Store::watch(), but it may report changes at once, and only `on_broken` may destroy the
  // watch. Null if it is not open, or `after` is too long ago: list again.
  std::unique_ptr<Store::Watch> follow(std::string prefix, Store::Revision after,
                                       Store::WatchHandler handler);

 private:
  class Follower;

  void pass_on(const std::vector<Store::Item>& changes);
  void break_off();

  Store& store_;
  const std::string prefix_;
  std::unique_ptr<Store::Watch> watch_;
  // Every change since `complete_after_`: those that came between a follower's listing and its
  // watch.
  std::deque<Store::Item> recent_;
  Store::Revision complete_after_ = 0;
  std::map<uint64_t, Follower*> followers_;
  uint64_t last_number_ = 0;
};

}  // namespace tercet::cluster
