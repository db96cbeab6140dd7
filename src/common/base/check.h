// A broken invariant stops the process, in every build. Bad input is a Result instead.
#pragma once

namespace tercet {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace tercet

#define TERCET_CHECK(condition)                \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : ::tercet::check_failed(#condition, __FILE__, __LINE__))
