// Runs a program to its end, for work that must not be able to harm this process.
#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "common/base/time.h"

namespace tercet::net {

// The file that this process runs, even if that has since been replaced or deleted.
constexpr const char* kThisProgram = "/proc/self/exe";

constexpr int kFirstPassedDescriptor = 3;

struct ChildExit {
  static constexpr size_t kMaxOutput = 64 << 10;

  int signal = 0;  // That ended it, if one did.
  Bytes output;
  Bytes errors;  // The start of what it wrote to stderr.
};

// The child has a file with the parts of `input` on stdin, and of our descriptors and environment
// only what the dynamic linker and the sanitizers need. `arguments` begin with its name. The call
// blocks. It fails if the child cannot be started, or has to be killed because it outlasts
// `timeout` or writes more than `max_output`. It also gets those that are `passed`, in order.
Result<ChildExit> run_child(const char* program, std::vector<std::string> arguments,
                            std::initializer_list<ByteView> input, Duration timeout,
                            size_t max_output = ChildExit::kMaxOutput,
                            const std::vector<int>& passed = {});

// The child's side: all of its input, mapped for as long as the process lives.
Result<ByteView> map_own_input();

}  // namespace tercet::net
