// What the former gateways' news says of a call that an earlier epoch may have sent.
#pragma once

#include <map>

#include "gateway/calls/call_news.h"

namespace tercet::front {

class CallHistory {
 public:
  // `epoch` is the asker's, and the guest made the call at `made`.
  CallHistory(Epoch epoch, VirtualTime made) : epoch_(epoch), made_(made) {}

  void add(const gateway::CallNews& news);

  // A failure counts only if no later epoch can have sent the call again. Its views are into this.
  std::optional<Response> result() const;
  bool was_never_sent() const;
  bool is_under_way() const { return is_under_way_; }
  // Some gateway has yet to hear that its epoch is over.
  bool may_yet_be_sent() const { return may_yet_be_sent_; }

 private:
  // The last epoch before the asker's of which it is not known that it sent nothing.
  Epoch last_unaccounted() const;

  const Epoch epoch_;
  const VirtualTime made_;
  bool is_under_way_ = false;
  bool may_yet_be_sent_ = false;
  std::map<Epoch, Bytes> results_;          // Encoded, by CallNews::alone_through.
  std::map<Epoch, VirtualTime> unsent_in_;  // With UnsentEpoch::inherited_until.
};

}  // namespace tercet::front
