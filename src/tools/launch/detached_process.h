// A process that outlives the command that started it, and can be found again by a later one.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/base/fields.h"
#include "common/base/result.h"

namespace tercet::launch {

// A pid alone may come to mean another process, which must never get our signals.
struct DetachedProcess {
  enum class State { kRunning, kSuspended, kGone };

  int64_t pid = 0;
  uint64_t started = 0;  // In the kernel's ticks since boot.
  std::string boot;

  // Starts `command` in a session of its own, with its output appended to `log`.
  static Result<DetachedProcess> spawn(const std::vector<std::string>& command,
                                       const std::filesystem::path& log);

  // It is gone once it holds no file or port, even if nobody has reaped it.
  State state() const;
  void signal(int number) const;

  TERCET_FIELDS(pid, started, boot)
};

// Asks them all to end, and kills any that has not after 10 s.
// `meanwhile` is called often during the wait.
Result<> stop_processes(std::vector<DetachedProcess> left, std::string_view role,
                        const std::function<void()>& meanwhile = nullptr);

}  // namespace tercet::launch
