#include "cluster/membership/shared_watch.h"

#include <utility>

namespace tercet::cluster {
namespace {

constexpr size_t kMaxRecent = 1024;

}  // namespace

class SharedWatch::Follower final : public Store::Watch {
 public:
  Follower(SharedWatch& shared, std::string prefix, Store::Revision after,
           Store::WatchHandler handler)
      : shared_(shared),
        number_(++shared.last_number_),
        prefix_(std::move(prefix)),
        after_(after),
        handler_(std::move(handler)) {
    shared_.followers_[number_] = this;
  }
  ~Follower() override { shared_.followers_.erase(number_); }

  template <class Items>
  void offer(const Items& changes) const {
    std::vector<Store::Item> its;
    for (const Store::Item& item : changes) {
      if (item.modified > after_ && item.key.starts_with(prefix_)) its.push_back(item);
    }
    if (!its.empty()) handler_.on_changes(std::move(its));
  }
  void break_off() const { std::function(handler_.on_broken)(); }

 private:
  SharedWatch& shared_;
  const uint64_t number_;
  const std::string prefix_;
  const Store::Revision after_;
  const Store::WatchHandler handler_;
};

void SharedWatch::open(Store::Revision revision) {
  if (watch_) return;
  complete_after_ = revision;
  watch_ = store_.watch(prefix_, revision,
                        {.on_changes = std::bind_front(&SharedWatch::pass_on, this),
                         .on_broken = [this] { break_off(); }});
}

std::unique_ptr<Store::Watch> SharedWatch::follow(std::string prefix, Store::Revision after,
                                                  Store::WatchHandler handler) {
  if (!watch_ || after < complete_after_) return nullptr;
  auto follower = std::make_unique<Follower>(*this, std::move(prefix), after, std::move(handler));
  follower->offer(recent_);
  return follower;
}

void SharedWatch::pass_on(const std::vector<Store::Item>& changes) {
  recent_.insert(recent_.end(), changes.begin(), changes.end());
  for (; recent_.size() > kMaxRecent; recent_.pop_front())
    complete_after_ = recent_.front().modified;
  for (const auto& [number, follower] : followers_) follower->offer(changes);
}

void SharedWatch::break_off() {
  watch_.reset();
  recent_.clear();
  while (!followers_.empty()) followers_.extract(followers_.begin()).mapped()->break_off();
}

}  // namespace tercet::cluster
