// The answers that a replica gives in the guest's stead, in the form of platform/http/problem.h.
#pragma once

#include <algorithm>

#include "common/exchange/exchange.h"
#include "common/exchange/retry_rules.h"

#define TERCET_PROBLEM(status, title, type, detail)                            \
  {                                                                            \
    status, "Content-Type: application/problem+json\r\n",                      \
        R"({"title":")" title R"(","status":)" #status R"(,"detail":")" detail \
        R"(","error":{"type":")" type R"(","message":")" detail "\"}}\n"       \
  }

namespace tercet::problem {

constexpr Response kKeyTooNew = TERCET_PROBLEM(
    400, "Bad Request", "idempotency_error",
    "The Idempotency-Key is a UUIDv7 from over five minutes in the future. Check your clock.");
constexpr Response kTooManyRepeats =
    TERCET_PROBLEM(409, "Conflict", "idempotency_error",
                   "The first request with this key is still unanswered. Repeat it later.");
constexpr Response kKept = TERCET_PROBLEM(
    409, "Conflict", "idempotency_error",
    "The first request with this key is saved, and waits for the guest to be revived. Repeat it "
    "later, with the same key.");
constexpr Response kKeyTooOld = TERCET_PROBLEM(
    410, "Gone", "idempotency_error",
    "The Idempotency-Key is older than the replies that are remembered, so this request was not "
    "carried out now. It may have been before: look up its outcome before you use a new key.");
constexpr Response kKeyInDoubt = TERCET_PROBLEM(423, "Locked", "idempotency_error",
                                                "The guest was restored to an earlier state, and "
                                                "cannot tell whether this Idempotency-Key was used "
                                                "since, so this request was not carried out now. "
                                                "If it is a repeat, look up its outcome. If it is "
                                                "new, use a UUIDv7 as its key. The guest's tenant "
                                                "can end this with `tercet calls --accept-keys`.");
constexpr Response kRecentKeyInDoubt = TERCET_PROBLEM(
    423, "Locked", "idempotency_error",
    "The guest was restored to an earlier state, and a client with a fast clock may have used this "
    "Idempotency-Key before that, so this request was not carried out now. If it is a repeat, look "
    "up its outcome. If it is new, make its UUIDv7 five minutes after the restore. The guest's "
    "tenant can end this with `tercet calls --accept-keys`.");
constexpr Response kOtherRequest = TERCET_PROBLEM(
    422, "Unprocessable Content", "idempotency_error",
    "The Idempotency-Key was used with another method, path or body, so this request was not "
    "carried out now. The earlier one stands. If this was meant as its repeat, send the same bytes "
    "(a form needs the same boundary), or look up its outcome: a new key could carry it out twice. "
    "Only a different request needs a new key.");
constexpr Response kOtherRequestInFormat5 = TERCET_PROBLEM(
    422, "Unprocessable Content", "idempotency_error",
    "The Idempotency-Key was used with another method, path or body. Use a new key.");
constexpr Response kOtherCaller = TERCET_PROBLEM(
    422, "Unprocessable Content", "idempotency_error",
    "The Idempotency-Key was used with other credentials or headers, so this request was not "
    "carried out now. If that use was yours, repeat it with the headers that it had, or look up "
    "its outcome: a new key could carry it out twice. If it was not yours, use a new key.");
constexpr Response kKeysFull = TERCET_PROBLEM(
    503, "Service Unavailable", "idempotency_error",
    "The guest has no room to remember another Idempotency-Key of this form, so this request was "
    "not carried out. Use a UUIDv7 as the key, which always has room. Or the guest's tenant can "
    "shorten --key-lifetime or raise --key-history, with `tercet upgrade`.");
constexpr Response kOlderThanGuest = TERCET_PROBLEM(
    410, "Gone", "idempotency_error",
    "The call is older than this guest, and another of its name may have carried it out.");
constexpr Response kCrashed = TERCET_PROBLEM(
    500, "Internal Server Error", "api_error",
    "The request crashed the guest, which has gone on from before it. It was not carried out.");
constexpr Response kOrphaned =
    TERCET_PROBLEM(502, "Bad Gateway", "api_error",
                   "The guest took the request, but was restarted before it answered.");
constexpr Response kAbandoned = TERCET_PROBLEM(
    502, "Bad Gateway", "api_error", "The guest took the request, but left too many unanswered.");
constexpr Response kHaltedOnIt =
    TERCET_PROBLEM(502, "Bad Gateway", "api_error",
                   "The guest took the request, but trapped or exited before it answered.");
constexpr Response kHalted = TERCET_PROBLEM(503, "Service Unavailable", "api_error",
                                            "The guest has trapped or exited, and did not see the "
                                            "request. It must be upgraded or deployed again.");

inline bool is_tercets_refusal(const Response& response) {
  static constexpr Response kRefusals[] = {kKeyTooNew,
                                           kTooManyRepeats,
                                           kKept,
                                           kKeyTooOld,
                                           kOtherRequest,
                                           kOtherCaller,
                                           kKeysFull,
                                           kHalted,
                                           kKeyInDoubt,
                                           kRecentKeyInDoubt,
                                           kOtherRequestInFormat5};
  return std::ranges::count(kRefusals, response.body, &Response::body) > 0;
}

// Whether it is one of those that are not remembered under the request's key, and so never
// replayed.
inline bool is_refusal(const Response& response) {
  return is_tercets_refusal(response) || says_nothing_was_done(response);
}

}  // namespace tercet::problem
