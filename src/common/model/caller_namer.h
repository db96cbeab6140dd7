// Puts into an input who has sent it, for the sake of its idempotency key.
#pragma once

#include <optional>

#include "common/exchange/exchange.h"
#include "common/spec/spec.h"

namespace tercet {

// The mark of the bearer token that has this SHA-256, if it is one of the guest's callers' tokens.
std::optional<uint64_t> check_token(const GuestSpec& spec, ByteView digest);

// The views that a method gives `input` last until the next call.
class CallerNamer {
 public:
  // `checked` is the SHA-256 of the callers' token, which `sent_headers` have and `input` no longer
  // has. It is empty if the guest needs none.
  void name(const GuestSpec& spec, ByteView checked, ByteView sent_headers, ClientInput& input);
  // For an input that was read when its guest needed no token, and so still has any that it came
  // with. If that is right, this takes it out, and returns its mark.
  std::optional<uint64_t> check_late(const GuestSpec& spec, ClientInput& input);

 private:
  Bytes headers_;
  Bytes caller_;
  Bytes print_;
};

}  // namespace tercet
