// Probes mark rare paths, so that the simulator can show which of them it has reached, and costly
// ones, so that it can charge for them.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace tercet {

// Every probe in the program, reached or not, with the number of times that it was.
std::map<std::string, uint64_t> probe_counts();
// Of one probe, which must be in the program.
uint64_t probe_count(const std::string& name);

namespace detail {

std::atomic<uint64_t>& register_probe(const char* name);

template <size_t kSize>
struct ProbeName {
  constexpr ProbeName(const char (&name)[kSize]) {
    for (size_t i = 0; i < kSize; ++i) text[i] = name[i];
  }
  char text[kSize]{};
};

template <ProbeName kName>
inline std::atomic<uint64_t>& probe = register_probe(kName.text);

}  // namespace detail
}  // namespace tercet

#define TERCET_PROBE(name) ::tercet::detail::probe<name>.fetch_add(1, std::memory_order_relaxed)
