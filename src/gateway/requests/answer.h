// What a client may ask for, and what it is told.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "common/exchange/exchange.h"

namespace tercet::gateway {

enum class Await {
  kReply,
  kSaved,
  kClaimedReply,  // The request is no new one, and its body is a ReplyClaim.
};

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
  Duration held{};                     // See Egress::Handler.
};

// That its client gets.
uint16_t status_of(const Answer& answer);

// An answer that lasts. It shares or copies what the views point to.
class KeptAnswer {
 public:
  KeptAnswer() = default;
  explicit KeptAnswer(const Answer& answer);

  // It names this object as its owner, so that a large body is not copied on its way out.
  Answer answer() const {
    Answer owned = answer_;
    owned.owner = &bytes_;
    return owned;
  }
  std::optional<RealTime> leave_at() const { return answer_.leave_at; }

 private:
  Answer answer_;
  SharedBytes bytes_;
};

using Respond = std::function<void(const Answer&)>;

// A client that closes its side of a connection may yet be listening. It is taken to have given up
// only once its request has waited this long.
constexpr Duration kGivenUp = 250ms;
constexpr ByteView kClientHasGone = "the client gave up before the request was saved";

// Requests for one guest whose clients have given up. Whoever has one that no host has seen answers
// it with kClientHasGone. One that is sealed takes its course.
struct Withdrawal {
  struct Name {
    uint64_t connection = 0;
    uint32_t request = 0;

    auto operator<=>(const Name&) const = default;
    TERCET_FIELDS(connection, request)
  };

  GuestId guest;
  std::vector<Name> names;  // Sorted.

  bool covers(const Arrival& arrival) const {
    return std::ranges::binary_search(names, Name{arrival.connection, arrival.request});
  }
  TERCET_FIELDS(guest, names)
};

}  // namespace tercet::gateway
