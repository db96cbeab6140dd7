// Gives machine code to the programs that a host has loaded, one at a time. Each is compiled by a
// confined child process. Its guests are interpreted meanwhile, and for good if that fails.
#pragma once

#include <deque>
#include <functional>

#include "host/snapshots/programs.h"

namespace tercet::host {

// `tercet` runs run_compiler() if this is its only argument.
constexpr const char* kCompilerCommand = "compile-module";
// From a module on stdin to its image on stdout.
[[noreturn]] void run_compiler();

class CompileQueue {
 public:
  CompileQueue(Loop& loop, std::function<void(const std::string&)> warn)
      : loop_(loop), warn_(std::move(warn)) {}

  // `program` is from the file `wasm`. Waiting does not keep it loaded.
  void add(const std::string& hash, const SharedProgram& program, SharedBytes wasm);

  uint64_t compiled() const { return compiled_; }
  uint64_t failed() const { return failed_; }

 private:
  struct Waiting {
    std::string hash;
    std::weak_ptr<const replica::Program> program;
    SharedBytes wasm;
    int attempts = 0;
  };

  void start_first();
  void finish_first(const Result<>& outcome);

  Loop& loop_;
  const std::function<void(const std::string&)> warn_;
  std::deque<Waiting> waiting_;  // The first is being compiled.
  uint64_t compiled_ = 0;
  uint64_t failed_ = 0;
  const std::unique_ptr<Timer> retry_ = loop_.make_timer([this] { start_first(); });
  Lifetime lifetime_;
};

}  // namespace tercet::host
