// Building a message's head from many short parts, where a call to append() for each would show.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "common/base/bytes.h"

namespace tercet::http {

class Digits {
 public:
  explicit Digits(size_t number) : digits_(number) {}
  operator ByteView() const { return {digits_.data(), digits_.size()}; }

 private:
  fmt::format_int digits_;
};

// A literal is measured by the compiler.
template <size_t kSize>
ByteView view_of(const char (&literal)[kSize]) {
  return {literal, kSize - 1};
}
inline ByteView view_of(ByteView text) { return text; }

template <class... Parts>
void append_all(Bytes& out, const Parts&... parts) {
  const size_t start = out.size();
  out.resize(start + (view_of(parts).size() + ...));
  char* next = out.data() + start;
  ((next += view_of(parts).copy(next, ByteView::npos)), ...);
}

}  // namespace tercet::http
