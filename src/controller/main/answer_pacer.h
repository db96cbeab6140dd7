// How long a deployment takes is how long the slowest of its three hosts took. So a tenant's is
// answered only at one of a few fixed times after it began, and that counts as a slip.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/runtime/loop.h"
#include "common/spec/spec.h"

namespace tercet::controller {

struct OpenDeployment {
  std::string tenant;
  std::optional<GuestId> namesake;  // A guest that had the name already, and is not this one's.
};
using OpenDeployments = std::multimap<std::string, OpenDeployment>;  // By the guest's name.

bool is_among(const OpenDeployments& deployments, const GuestSpec& guest);

class AnswerPacer {
 public:
  // The times double from the first until they are the longest step apart.
  static constexpr Duration kFirstTime = 250ms;
  static constexpr Duration kLongestStep = 4s;

  explicit AnswerPacer(Loop& loop) : loop_(loop) {}

  // Call what it returns exactly once, with the sending of the answer.
  std::function<void(Task)> begin(const std::string& name, OpenDeployment deployment);
  const OpenDeployments& unanswered() const { return unanswered_; }

 private:
  Loop& loop_;
  OpenDeployments unanswered_;
  std::list<std::unique_ptr<Timer>> timers_;
};

}  // namespace tercet::controller
