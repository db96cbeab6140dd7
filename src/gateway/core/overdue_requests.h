// The requests with a key that one guest has long owed a reply, so that a retry can join its
// original. Otherwise a guest that is behind would be sent every request again, and fall further.
//
// A guest that keeps up has none, and its requests then cost nothing here.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "gateway/core/answer.h"

namespace tercet::gateway {

class OverdueRequests {
 public:
  // Less than any client waits before it tries again.
  static constexpr Duration kAge = 200ms;

  // In the order of their ids.
  void add(InputId id, ByteView encoded_input);
  void forget_before(InputId first);
  // The one that is the same in every byte. So a retry has its original's credentials, too.
  std::optional<InputId> find(const ClientInput& input) const;

 private:
  using Originals = std::map<Bytes, InputId>;  // By SHA-256.

  Originals originals_;
  std::deque<Originals::iterator> in_order_;
};

// Answers both, the retry as the key table would have.
Respond join_retry(Respond original, Respond retry);

}  // namespace tercet::gateway
