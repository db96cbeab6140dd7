// Recognises, in bounded space, every UUIDv7 that is remembered no more. It may also claim an
// old key that was never used; it never misses one that was.
//
// Mostly that takes only the dropped keys' timestamps. But one key from a fast clock would push
// those past everybody's fresh keys, so it is listed apart until time has caught up with it.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "guest/keys/key.h"
#include "guest/keys/stamp_spans.h"

namespace tercet::replica {

class ForgottenKeys {
 public:
  static constexpr size_t kMaxListed = 4096;

  struct Listed {
    Stamp stamp = kNoStamp;
    Digest name;

    auto operator<=>(const Listed&) const = default;
    TERCET_FIELDS(stamp, name)
  };
  struct State {
    StampSpans stamps;
    std::vector<Listed> listed;

    bool is_valid() const {
      const auto is_stamp = [](const Listed& key) {
        return key.stamp >= 0 && key.stamp <= kMaxStamp;
      };
      return stamps.is_valid() && listed.size() <= kMaxListed &&
             std::ranges::all_of(listed, is_stamp);
    }
    TERCET_FIELDS(stamps, listed)
  };

  explicit ForgottenKeys(const State& state)
      : stamps_(state.stamps), listed_(state.listed.begin(), state.listed.end()) {}
  State state() const { return {stamps_, {listed_.begin(), listed_.end()}}; }

  bool contains(const Key& key, Stamp now) const {
    return stamps_.covers(key.stamp, now) || lists(key);
  }
  bool lists(const Key& key) const { return listed_.contains({key.stamp, key.name}); }

  // Refusing every stamp up to `harmless` would refuse no fresh key.
  void add(const Key& key, Stamp harmless) {
    if (key.stamp <= harmless) {
      stamps_.add(key.stamp);
    } else {
      listed_.insert({key.stamp, key.name});
    }
    while (!listed_.empty() &&
           (listed_.begin()->stamp <= harmless || listed_.size() > kMaxListed)) {
      stamps_.add(listed_.begin()->stamp);
      listed_.erase(listed_.begin());
    }
  }

  // For the key history, which keeps only stamps that are harmless.
  StampSpans& stamps() { return stamps_; }

  void add_all(const State& others) {
    stamps_.add_all(others.stamps);
    for (const Listed& key : others.listed) add({.name = key.name, .stamp = key.stamp}, kNoStamp);
  }

 private:
  StampSpans stamps_;
  std::set<Listed> listed_;
};

}  // namespace tercet::replica
