#pragma once

// GCC has the macros, and clang the features.
#ifndef __has_feature
#define __has_feature(feature) 0
#endif

namespace tercet {

// A sanitizer takes several times the memory and the time, and makes system calls of its own.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__) || \
    __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

}  // namespace tercet
