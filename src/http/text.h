// Building a message's head from many short parts, where a call to append() for each would show.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"

namespace tercet::http {

class Digits {
 public:
  explicit Digits(size_t number) : digits_(number) {}
  operator ByteView() const { return {digits_.data(), digits_.size()}; }

 private:
  fmt::format_int digits_;
};

template <class... Parts>
void append_all(Bytes& out, const Parts&... parts) {
  const size_t start = out.size();
  out.resize(start + (ByteView(parts).size() + ...));
  char* next = out.data() + start;
  ((next = std::ranges::copy(ByteView(parts), next).out), ...);
}

}  // namespace tercet::http
