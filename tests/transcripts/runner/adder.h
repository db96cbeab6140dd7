// The stories' guest, in place of a WebAssembly replica. It adds each input to a total, and replies
// with that. Its hash is the total too, so that a reader can check it.
#pragma once

#include <deque>
#include <string>

#include "protocol/follower/apply_cursor.h"

namespace tercet::transcript {

struct Adder {
  // Takes the batches whose time is before `horizon`. Each holds one number.
  std::vector<Output> run_to(VirtualTime horizon) {
    std::vector<Output> replies;
    for (; !waiting.empty() && waiting.front().time < horizon; waiting.pop_front()) {
      const protocol::Delivery& delivery = waiting.front();
      total += std::stoull(Bytes(delivery.inputs.view()));
      replies.push_back({.id = input_id(delivery.batch.index, 0),
                         .at = delivery.time,
                         .payload = SharedBytes(std::to_string(total))});
    }
    return replies;
  }

  uint64_t total = 0;
  std::deque<protocol::Delivery> waiting;
};

}  // namespace tercet::transcript
