// What gateways say to each other. Every time in a message is by its sender's clock.
#pragma once

#include <optional>
#include <variant>

#include "common/base/fields.h"
#include "gateway/calls/call_news.h"
#include "gateway/requests/answer.h"

namespace tercet::gateway {

constexpr uint32_t kRelayVersion = 2;

// A frame is this, and then any number of messages.
struct RelayHeader {
  uint32_t version = kRelayVersion;
  RealTime sent_at;
  bool is_leaving = false;  // It should be passed no more requests.

  TERCET_FIELDS(version, sent_at, is_leaving)
};

struct PassedRequest {
  uint64_t number = 0;
  GuestId guest;
  Epoch epoch;  // In which the sender knows the guest to be the receiver's.
  uint64_t connection = 0;
  uint32_t request = 0;  // These two are Arrival's.
  RealTime due;          // When it is to count as having arrived.
  Await await = Await::kReply;
  ClientInput input;

  TERCET_FIELDS(number, guest, epoch, connection, request, due, await, input)
};

struct PassedAnswer {
  uint64_t number = 0;  // Its request's.
  Verdict verdict = Verdict::kUnknown;
  Reply reply;
  ByteView reason;              // With a reply, it is Answer::held in milliseconds, or empty.
  std::optional<RealTime> due;  // When it is to leave for its client, if that is scheduled.
  ByteView gateway_url;

  TERCET_FIELDS(number, verdict, reply, reason, due, gateway_url)
};

// A part of an encoded message. Those of one guest come in order.
struct RelaySlice {
  GuestId guest;
  bool is_last = false;
  ByteView bytes;

  TERCET_FIELDS(guest, is_last, bytes)
};

// What the sender accepted a request's caller by.
struct AcceptedToken {
  uint64_t mark = 0;     // Arrival::token.
  uint64_t version = 0;  // Of the guest's assignment, which rises when the token changes.

  TERCET_FIELDS(mark, version)
};

// So that the owner checks the callers' token too.
struct RequestWithToken {
  PassedRequest request;
  AcceptedToken token;

  TERCET_FIELDS(request, token)
};

// One large reply for a request and the retries that joined it.
struct SharedAnswer {
  struct Other {
    uint64_t number = 0;
    bool replayed = false;

    TERCET_FIELDS(number, replayed)
  };

  PassedAnswer answer;
  std::vector<Other> others;

  TERCET_FIELDS(answer, others)
};

struct CallInquiry {
  uint64_t number = 0;
  CallId call;

  TERCET_FIELDS(number, call)
};

struct InquiryAnswer {
  uint64_t number = 0;  // Its inquiry's.
  CallNews news;

  TERCET_FIELDS(number, news)
};

// An InquiryAnswer is sent only inside this.
struct FullInquiryAnswer {
  InquiryAnswer answer;
  std::vector<UnsentEpoch> unsent_in;

  TERCET_FIELDS(answer, unsent_in)
};

using RelayMessage =
    std::variant<PassedRequest, PassedAnswer, RelaySlice, Withdrawal, RequestWithToken, CallInquiry,
                 InquiryAnswer, SharedAnswer, FullInquiryAnswer>;

}  // namespace tercet::gateway
