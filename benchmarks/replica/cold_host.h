// Ten replicas as a real host finds them when it wakes: on some other core than the last time, and
// with nothing of theirs or of its own code in that core's caches.
#pragma once

#include <sched.h>

#include <deque>
#include <span>
#include <vector>

#include "shop.h"

namespace tercet::benchmark {

class ColdHost {
 public:
  explicit ColdHost(const bench::Bodies& bodies);
  ColdHost(const ColdHost&) = delete;
  ColdHost& operator=(const ColdHost&) = delete;
  ~ColdHost();

  // Gives one batch of each size to the next replicas in turn. Returns the time spent in them.
  Duration take_turn(std::span<const int> batches);

 private:
  void lose_the_caches();

  std::deque<Shop> shops_;
  size_t next_shop_ = 0;
  cpu_set_t allowed_cores_;
  int core_ = 0;
  std::vector<uint8_t> ballast_;
};

}  // namespace tercet::benchmark
