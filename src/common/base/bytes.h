// Raw bytes: owned, viewed, or shared.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace tercet {

using Bytes = std::string;
using ByteView = std::string_view;

// Immutable bytes that are cheap to copy and to slice, and safe to share between threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes)
      : SharedBytes(std::make_shared<const Bytes>(std::move(bytes))) {}
  explicit SharedBytes(std::shared_ptr<const Bytes> owner)
      : owner_(std::move(owner)), view_(*owner_) {}

  // `part` must lie inside view(). The slice keeps the whole buffer alive.
  SharedBytes slice(ByteView part) const {
    SharedBytes result = *this;
    result.view_ = part;
    return result;
  }

  ByteView view() const { return view_; }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  bool operator==(const SharedBytes& other) const { return view_ == other.view_; }

 private:
  std::shared_ptr<const Bytes> owner_;
  ByteView view_;
};

std::string to_hex(ByteView bytes);
// Of what to_hex() gave. Any other text gives meaningless bytes.
Bytes from_hex(ByteView text);

// Removes up to `most` bytes from the front of `bytes`, and returns them.
inline ByteView take_prefix(ByteView& bytes, size_t most) {
  const ByteView taken = bytes.substr(0, most);
  bytes.remove_prefix(taken.size());
  return taken;
}

}  // namespace tercet
