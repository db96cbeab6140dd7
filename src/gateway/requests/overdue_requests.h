// The requests with a key that one guest has long owed an answer, so that a retry can join its
// original. Otherwise a guest that is behind would be sent every request again, and fall further.
//
// A guest that keeps up has none, and its requests then cost nothing here.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "common/spec/spec.h"
#include "gateway/requests/answer.h"

namespace tercet::gateway {

class OverdueRequests {
 public:
  // Less than any client waits before it tries again.
  static constexpr Duration kAge = 200ms;

  // `spec` must outlive it.
  explicit OverdueRequests(const GuestSpec& spec) : spec_(spec) {}

  // In the order of their ids.
  void add(InputId id, ByteView encoded_input, Await await);
  void forget_before(InputId first);
  // The one that the key table would take `input` to repeat: the same key, credentials, method,
  // target and body. Other headers may differ, as `Host` does in a retry at another gateway.
  // It must await the same, too.
  std::optional<InputId> find(const ClientInput& input, Await await) const;

 private:
  using Originals = std::map<Bytes, InputId>;  // By identify().

  Bytes identify(const ClientInput& input, Await await) const;

  const GuestSpec& spec_;
  Originals originals_;
  std::deque<Originals::iterator> in_order_;
};

// Answers both, the retry as the key table would have.
Respond join_retry(Respond original, Respond retry);

}  // namespace tercet::gateway
