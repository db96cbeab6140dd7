#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "common/base/result.h"

namespace tercet::load {

// Calls `work` with 0, 1, ... up to `count`, on at most `threads` threads. After a failure no more
// work is begun.
inline Result<> side_by_side(size_t count, size_t threads,
                             const std::function<Result<>(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<Result<>> outcomes(std::min(count, threads));
  {
    std::vector<std::jthread> pool;
    for (Result<>& outcome : outcomes) {
      pool.emplace_back([&] {
        for (size_t index = next++; index < count; index = next++) {
          if (outcome = work(index); !outcome) next = count;
        }
      });
    }
  }
  for (const Result<>& outcome : outcomes) TERCET_TRY(outcome);
  return {};
}

}  // namespace tercet::load
