// Writes a guest that makes one cryptographic call to the host.
#pragma once

#include <fmt/core.h>

#include <string>
#include <variant>
#include <vector>

#include "common/base/bytes.h"

namespace tercet::crypto {

// Bytes become two arguments: their address and their size.
using CallArgument = std::variant<int32_t, Bytes>;

// Its memory has 8 MiB, and is zero from here on.
constexpr int32_t kFreeMemory = 1 << 20;

// WebAssembly text. The guest waits once. It then makes the call and exits with its result, or if
// it `repeats`, makes it for ever. Each time it first clears the eight bytes at kFreeMemory.
inline std::string caller_of(const std::string& function,
                             const std::vector<CallArgument>& arguments, bool repeats = false) {
  std::string parameters, operands, data;
  const auto push = [&](int64_t number) {
    parameters += " i32";
    operands += fmt::format(" (i32.const {})", number);
  };
  for (const CallArgument& argument : arguments) {
    const Bytes* const bytes = std::get_if<Bytes>(&argument);
    push(bytes ? std::ssize(data) / 3 : std::get<int32_t>(argument));
    if (!bytes) continue;
    push(std::ssize(*bytes));
    for (const char byte : *bytes) data += fmt::format("\\{:02x}", static_cast<uint8_t>(byte));
  }
  return fmt::format(R"(
    (import "tercet" "wait" (func $wait (param i64) (result i32)))
    (import "tercet" "{}" (func $call (param{}) (result i32)))
    (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
    (memory (export "memory") 128) (data (i32.const 0) "{}")
    (func (export "_start") (drop (call $wait (i64.const 0)))
      (loop $again (i64.store (i32.const {}) (i64.const 0)) (call $call{}) {})))",
                     function, parameters, data, kFreeMemory, operands,
                     repeats ? "drop br $again" : "call $exit");
}

}  // namespace tercet::crypto
