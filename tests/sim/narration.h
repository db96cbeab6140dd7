// How a run speaks: a trace for whoever replays a seed, and the violation that ends it.
#pragma once

#include <fmt/core.h>

#include <string>

#include "sim/fakes/scheduler.h"

namespace tercet::sim {

class Narration {
 public:
  Narration(const Scheduler& scheduler, uint64_t seed, bool tracing)
      : scheduler_(scheduler), seed_(seed), tracing_(tracing) {}

  bool tracing() const { return tracing_; }

  template <class... Arguments>
  void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (tracing_) print(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Ends the process, as a broken invariant does.
  template <class... Arguments>
  [[noreturn]] void violation(fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) const {
    end(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Two runs of one seed must fold in the same things at the same instants.
  void fold(ByteView happened);
  uint64_t fingerprint() const { return fingerprint_; }

  static constexpr int kViolationStatus = 3;

 private:
  void print(const std::string& line) const;
  [[noreturn]] void end(const std::string& violation) const;

  const Scheduler& scheduler_;
  uint64_t seed_;
  bool tracing_;
  uint64_t fingerprint_ = 0;
};

}  // namespace tercet::sim
