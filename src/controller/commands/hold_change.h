// The changes that a tenant may make to its guest's Hold.

#pragma once

#include <fmt/format.h>

#include <functional>
#include <memory>
#include <set>

#include "common/spec/spec.h"

namespace tercet::controller {

inline void begin_doubt_of_keys(GuestSpec& fork) {
  fork.archive.value.doubts_keys_until = fork.born + fork.key_lifetime;
}

struct HoldChange {
  // For the history.
  std::string verb;
  std::string detail;
  std::function<void(GuestSpec&)> apply;
  // See GuestRecord::holder. Unless `from` is empty, the change is refused if another has the hold.
  std::string from;
  std::string to;

  // A hold that awaits a user holds more than these do, and stays.
  static HoldChange begin(Hold hold) {
    return {"hold", hold == Hold::kDraining ? "requests" : "requests and calls",
            [hold](GuestSpec& spec) {
              if (!awaits_user(spec.archive.value.hold)) spec.archive.value.hold = hold;
            }};
  }

  static HoldChange release() {
    return {"release", "", [](GuestSpec& spec) {
              ArchiveSettings& settings = spec.archive.value;
              if (settings.hold == Hold::kReview) begin_doubt_of_keys(spec);
              settings.hold = Hold::kNone;
              settings.sent_in_review.clear();
            }};
  }

  // Takes back what begin() did, and no more.
  static HoldChange end() {
    return {"release", "", [](GuestSpec& spec) {
              if (!awaits_user(spec.archive.value.hold)) spec.archive.value.hold = Hold::kNone;
            }};
  }

  static HoldChange salvage() {
    return {"recover", "as a fork",
            [](GuestSpec& spec) { spec.archive.value.hold = Hold::kSalvage; }};
  }

  static HoldChange accept_keys() {
    return {"release", "unknown keys",
            [](GuestSpec& spec) { spec.archive.value.doubts_keys_until = {}; }};
  }

  // Adds to `*first` each call that no gateway can have sent. Requires: there are some.
  static HoldChange send(const std::set<uint64_t>& calls,
                         const std::shared_ptr<std::vector<uint64_t>>& first) {
    const std::string detail =
        calls.size() == 1
            ? fmt::format("call {}", *calls.begin())
            : fmt::format("{} calls from {} to {}", calls.size(), *calls.begin(), *calls.rbegin());
    return {"release", detail, [calls, first](GuestSpec& spec) {
              if (spec.archive.value.hold != Hold::kReview) return;
              // The lowest numbers make room, so any below a full list may have been sent.
              constexpr size_t kMostListed = 4096;
              std::vector<uint64_t>& listed = spec.archive.value.sent_in_review;
              std::set<uint64_t> sent(listed.begin(), listed.end());
              for (const uint64_t call : calls) {
                const bool may_be_dropped = sent.size() == kMostListed && call < *sent.begin();
                if (!may_be_dropped && sent.insert(call).second) first->push_back(call);
                if (sent.size() > kMostListed) sent.erase(sent.begin());
              }
              listed.assign(sent.begin(), sent.end());
            }};
  }
};

}  // namespace tercet::controller
