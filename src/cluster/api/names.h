// The words by which the management API and the commands name a guest's rules.
#pragma once

#include <string>
#include <vector>

namespace tercet::api {

// It begins that refusal, and the name follows. A command then looks for a service of that name.
constexpr const char* kNoSuchGuest = "there is no guest named ";

// In the order of TimingRule and ReleaseRule.
inline const std::vector<std::string> kTimingRules = {"anchored", "paper", "none"};
inline const std::vector<std::string> kReleaseRules = {"at-once", "scheduled"};
inline const std::vector<std::string> kDoneAt = {"block", "look", "exit"};
inline const std::string kOldNameOfAtOnce = "second-copy";

}  // namespace tercet::api
