#pragma once

#include <memory>

namespace tercet::net {

// A member of an object that a callback may destroy: take a witness before the call, and touch
// nothing after it if the witness has expired.
class Lifetime {
 public:
  using Witness = std::weak_ptr<const void>;

  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  Witness witness() const { return token_; }

 private:
  std::shared_ptr<const void> token_ = std::make_shared<char>();
};

}  // namespace tercet::net
