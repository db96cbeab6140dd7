// The calls that are held for a review, or for a stop: see Hold. Nothing here need
// outlive the epoch, since the replicas offer every open call to the next gateway.

#pragma once

#include <map>

#include "common/base/codec.h"
#include "common/spec/archive_settings.h"

#include "common/exchange/exchange.h"

namespace tercet::gateway {

class CallReview {
 public:
  // A feed's batch repeats nothing that the original did, so it only waits for the hold's end.
  void hold(const Output& call) {
    const bool is_of_feed = decode<Call>(call.payload.view()).value_or(Call{}).is_of_feed;
    (is_of_feed ? unlisted_ : held_).emplace(call.id, call);
  }

  std::optional<Output> take(uint64_t number) {
    auto node = held_.extract(number);
    return node ? std::optional(std::move(node.mapped())) : std::nullopt;
  }

  // By number. A guest can have only so many open.
  const std::map<uint64_t, Output>& held() const { return held_; }
  size_t count_with_unlisted() const { return held_.size() + unlisted_.size(); }
  std::map<uint64_t, Output> take_all() {
    held_.merge(std::exchange(unlisted_, {}));
    return std::exchange(held_, {});
  }

  // The guest that goes on from a stop's backup may give such a request another reply.
  void hold_reply(const Output& reply) { replies_.push_back(reply); }
  std::vector<Output> take_replies() { return std::exchange(replies_, {}); }

 private:
  std::map<uint64_t, Output> held_;
  std::map<uint64_t, Output> unlisted_;
  std::vector<Output> replies_;  // Only to requests that were open when the hold began.
};

struct ReviewStatus {
  Hold hold = Hold::kNone;
  bool doubts_keys = false;
  bool has_open_work = false;  // A client still waits, or a call that is not held has no result.
  std::map<uint64_t, Output> calls;
  std::vector<uint64_t> unsent;  // Those of them that no earlier gateway can have sent.
  // A fork will wake by itself, and its next step may be one that the original took.
  bool may_be_amid_a_job = false;
  std::optional<Duration> doubt_left;  // See common/model/doubt_of_keys.h.
};

struct CallVerdict {
  std::optional<Response> response;  // Empty to send the call.
  bool is_first_sending = false;     // See ArchiveSettings::sent_in_review.
};

}  // namespace tercet::gateway
