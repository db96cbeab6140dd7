// What a client may ask for, and what it is told.
#pragma once

#include <functional>
#include <optional>

#include "common/model/exchange.h"

namespace tercet::gateway {

enum class Await { kReply, kSaved };

enum class Verdict {
  kReplied,      // The voted reply is attached.
  kSaved,        // Logged on two hosts, which is all that was asked.
  kRateLimited,  // Not saved (429).
  kUnavailable,  // Not saved (503).
  kUnknown,      // It may yet be delivered (504).
};

// Its views last only for the call that passes it.
struct Answer {
  Verdict verdict = Verdict::kUnknown;
  Reply reply;
  ByteView reason;  // For a person, when there is no reply.
  // If the schedule has a say, the instant at which it is to be written to its client.
  std::optional<RealTime> leave_at;
  ByteView gateway_url;  // If the request was passed on, that of the gateway which answered.
  const SharedBytes* owner = nullptr;  // If not null, all the views lie in it.
};

// That its client gets.
uint16_t status_of(const Answer& answer);

// An answer that lasts. It shares or copies what the views point to.
class KeptAnswer {
 public:
  KeptAnswer() = default;
  explicit KeptAnswer(const Answer& answer);

  const Answer& answer() const { return answer_; }

 private:
  Answer answer_;
  SharedBytes bytes_;
};

using Respond = std::function<void(const Answer&)>;

}  // namespace tercet::gateway
