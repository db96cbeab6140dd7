// Recognises, in bounded space, every UUIDv7 that the key table has dropped. It may also claim an
// old key that was never used; it never misses one that was.
//
// Mostly that is one number, the newest timestamp dropped. But one key from a fast clock would push
// that past everybody's fresh keys, so those are listed apart until time has caught up with them.
#pragma once

#include <set>
#include <vector>

#include "replica/key.h"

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
    Stamp watermark = kNoStamp;
    std::vector<Listed> listed;

    TERCET_FIELDS(watermark, listed)
  };

  explicit ForgottenKeys(const State& state)
      : watermark_(state.watermark), listed_(state.listed.begin(), state.listed.end()) {}
  State state() const { return {watermark_, {listed_.begin(), listed_.end()}}; }

  bool contains(const Key& key) const {
    return key.stamp <= watermark_ || listed_.contains({key.stamp, key.name});
  }

  // Refusing every stamp up to `harmless` would refuse no fresh key.
  void add(const Key& key, Stamp harmless) {
    if (key.stamp <= harmless) {
      watermark_ = std::max(watermark_, key.stamp);
    } else {
      listed_.insert({key.stamp, key.name});
    }
    while (!listed_.empty() &&
           (listed_.begin()->stamp <= harmless || listed_.size() > kMaxListed)) {
      watermark_ = std::max(watermark_, listed_.begin()->stamp);
      listed_.erase(listed_.begin());
    }
  }

 private:
  Stamp watermark_;
  std::set<Listed> listed_;
};

}  // namespace tercet::replica
