// What the kernel lets this process use.
#pragma once

#include <chrono>
#include <cstddef>

#include "common/base/result.h"

namespace tercet::net {

// Every thread of a process with an EventLoop may use this much, whatever `ulimit -s` says.
constexpr size_t kThreadStack = 8 << 20;

// Gives kThreadStack to the main thread, and to threads that have yet to start.
void raise_stack_limits();
// As far as it may go.
void raise_open_file_limit();
// The kernel doubles the table of descriptors when it is full, and every thread that opens one then
// waits for tens of milliseconds. Call this before any of them has work to do.
void reserve_descriptors(size_t count);

struct ProcessLimits {
  size_t memory = 0;  // Address space, beyond what the process has already.
  size_t stack = 0;
  std::chrono::seconds cpu_time{};  // SIGXCPU then ends it.
};

// For a child with one thread, before it touches what may be hostile. It then also dies with the
// thread that started it, dumps no core, and is the first to be killed when memory runs out.
Result<> confine_this_process(const ProcessLimits& limits);

// Adds to a confined process's memory, as far as its own parent could have had it.
void allow_more_memory(size_t bytes);

}  // namespace tercet::net
