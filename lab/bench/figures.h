// What a run counted. Figures of different guests, threads and machines add up.
#pragma once

#include <string>
#include <vector>

#include "lab/load/histogram.h"

namespace tercet::bench {

// Of the whole run, warm-up included, except for `replies`.
struct Counts {
  uint64_t sent = 0;      // Distinct requests.
  uint64_t replies = 0;   // Distinct replies that came within the measured time.
  uint64_t verified = 0;  // Replies that were what the model ledger said.
  uint64_t retries = 0;
  uint64_t request_bytes = 0;  // The URLs, headers and bodies of all tries.
  uint64_t stalled_tries = 0;  // Those that took so long to send that they got 408.
  uint64_t expired_tries = 0;  // Those that came after the guest's limit of keys, and got 410.
  uint64_t duplicates = 0;     // Requests sent again on purpose.
  uint64_t acknowledged = 0;   // Inputs that got 202, and were collected later.
  uint64_t refused = 0;        // Turned away unsaved, or never sent, when overloading on purpose.

  uint64_t wrong = 0;
  uint64_t lost = 0;        // Never answered, or saved and then forgotten.
  uint64_t doubled = 0;     // Taken by the guest more often than they should have been.
  uint64_t unverified = 0;  // Replies after a failure that the model could not follow.

  // Those of `lost` that got no answer within their client's patience. The rest were forgotten.
  uint64_t timed_out = 0;
  // Those of `timed_out` whose outcome was not learnt afterwards either.
  uint64_t unsettled = 0;

  TERCET_FIELDS(sent, replies, verified, retries, request_bytes, stalled_tries, expired_tries,
                duplicates, acknowledged, refused, wrong, lost, doubled, unverified, timed_out,
                unsettled)
};

struct Figures {
  Counts counts;
  load::Histogram latency;            // From the intended send to the reply.
  load::Histogram acknowledgement;    // From the intended send to the 202.
  load::Histogram lateness;           // From the intended send to the real one.
  Duration longest_stall{};           // For which a guest owed a reply and gave none.
  std::vector<std::string> failures;  // The first few, in words.

  void note_failure(uint64_t Counts::*kind, std::string what);
  void note_timeout(std::string what);
  void add(const Figures& other);

  TERCET_FIELDS(counts, latency, acknowledgement, lateness, longest_stall, failures)
};

// Adds each field of a struct of numbers to the same field of another.
template <class Numbers>
void add_fields(Numbers& sum, const Numbers& more) {
  std::apply(
      [&](auto&... into) {
        std::apply([&](const auto&... from) { ((into += from), ...); }, more.fields());
      },
      sum.fields());
}

}  // namespace tercet::bench
