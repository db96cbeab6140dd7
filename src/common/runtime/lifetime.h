#pragma once

#include <memory>
#include <utility>

namespace tercet {

// A member that makes its owner's callbacks harmless once the owner is gone.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_),
            callback = std::move(callback)](auto&&... arguments) mutable {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  // For an owner that a callback may destroy: take this before the call, and touch nothing after
  // it if this has expired.
  std::weak_ptr<char> observe() const { return token_; }

  // Voids every callback guarded so far.
  void renew() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace tercet
