// Loop::offload for work that has a result.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "common/runtime/loop.h"

namespace tercet {

struct Job {
  Task work;
  Task done;
};

// A job that passes what `work` returns to `done`.
template <class Work, class Done>
Job make_job(Work work, Done done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
  return {[work = std::move(work), result]() mutable { result->emplace(work()); },
          [done = std::move(done), result]() mutable { done(std::move(**result)); }};
}

// `runner` is a Loop or a CpuMeter.
template <class Runner, class Work, class Done>
void offload(Runner& runner, Lane lane, Work work, Done done) {
  Job job = make_job(std::move(work), std::move(done));
  runner.offload(lane, std::move(job.work), std::move(job.done));
}

// For what takes long to free. A host that freed a gigabyte on its loop would lose its seats.
inline void free_off_loop(Loop& loop, std::shared_ptr<const void> last) {
  loop.offload(
      Lane::kBulk, [last = std::move(last)]() mutable { last.reset(); }, [] {});
}

}  // namespace tercet
