#include "guest/cold/tree_node.h"

#include <cstring>

#include "common/base/sha256_stream.h"

namespace tercet::cold {

PageHash PageHash::of(ByteView content) {
  static constexpr PageBytes kZeros{};
  PageHash hash;
  if (ByteView(kZeros.data(), kZeros.size()).starts_with(content)) return hash;
  thread_local Sha256Stream stream;
  stream.add(content);
  std::memcpy(static_cast<void*>(&hash), stream.finish().data(), sizeof hash);
  return hash;
}

}  // namespace tercet::cold
