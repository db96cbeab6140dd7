// The only source of chance in a simulation. The standard distributions differ between libraries,
// and a seed must mean the same run everywhere.
#pragma once

#include <cstdint>
#include <iterator>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace tercet::sim {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  // SplitMix64.
  uint64_t next() {
    uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  // A stream of its own, so that one part's draws do not shift another's.
  Random fork() { return Random(next()); }

  uint64_t below(uint64_t bound) { return next() % bound; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }
  // Each doubling between the bounds is about as likely as any other.
  Duration spread(Duration least, Duration most) {
    const int doublings = 64 - __builtin_clzll(most / least);
    const Duration base = least * (int64_t{1} << below(doublings));
    return between(base, std::min(2 * base, most));
  }
  bool percent(uint64_t chance) { return below(100) < chance; }

  template <class Items>
  auto& pick(Items& items) {
    return *std::next(std::begin(items), below(std::size(items)));
  }

  Bytes bytes(size_t count) {
    Bytes result(count, '\0');
    for (char& byte : result) byte = static_cast<char>(next());
    return result;
  }

 private:
  uint64_t state_;
};

}  // namespace tercet::sim
