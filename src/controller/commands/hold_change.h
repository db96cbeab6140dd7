// The changes that a tenant may make to its guest's Hold.

#pragma once

#include <algorithm>
#include <functional>
#include <memory>

#include "common/spec/spec.h"

namespace tercet::controller {

struct HoldChange {
  // For the history.
  std::string verb;
  std::string detail;
  std::function<void(GuestSpec&)> apply;

  // A review holds more than these do, and only a release ends it.
  static HoldChange begin(Hold hold) {
    return {"hold", hold == Hold::kDraining ? "requests" : "requests and calls",
            [hold](GuestSpec& spec) {
              if (spec.archive.value.hold != Hold::kReview) spec.archive.value.hold = hold;
            }};
  }

  static HoldChange release() {
    return {"release", "", [](GuestSpec& spec) {
              ArchiveSettings& settings = spec.archive.value;
              if (settings.hold == Hold::kReview)
                settings.doubts_keys_until = spec.born + spec.key_lifetime;
              settings.hold = Hold::kNone;
              settings.sent_in_review.clear();
            }};
  }

  static HoldChange accept_keys() {
    return {"release", "unknown keys",
            [](GuestSpec& spec) { spec.archive.value.doubts_keys_until = {}; }};
  }

  // Sets `*is_first` if no gateway can have sent the call.
  static HoldChange send(uint64_t call, const std::shared_ptr<bool>& is_first) {
    return {"release", "call " + std::to_string(call), [call, is_first](GuestSpec& spec) {
              // The lowest numbers make room, so any below a full list may have been sent.
              constexpr size_t kMostListed = 4096;
              std::vector<uint64_t>& sent = spec.archive.value.sent_in_review;
              const bool may_be_dropped =
                  sent.size() == kMostListed && call < std::ranges::min(sent);
              *is_first = spec.archive.value.hold == Hold::kReview && !may_be_dropped &&
                          std::ranges::count(sent, call) == 0;
              if (*is_first) sent.push_back(call);
              if (sent.size() > kMostListed) sent.erase(std::ranges::min_element(sent));
            }};
  }
};

}  // namespace tercet::controller
