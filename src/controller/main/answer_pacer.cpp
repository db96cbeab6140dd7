#include "controller/main/answer_pacer.h"

#include <algorithm>

namespace tercet::controller {
namespace {

Duration next_answer_time(Duration taken) {
  Duration time = AnswerPacer::kFirstTime;
  while (time < taken) time += std::min(time, AnswerPacer::kLongestStep);
  return time;
}

}  // namespace

bool is_among(const OpenDeployments& deployments, const GuestSpec& guest) {
  const auto [first, end] = deployments.equal_range(guest.name);
  return std::any_of(first, end, [&](const auto& entry) {
    return entry.second.tenant == guest.tenant && entry.second.namesake != guest.id;
  });
}

std::function<void(Task)> AnswerPacer::begin(const std::string& name, OpenDeployment deployment) {
  const auto open = unanswered_.emplace(name, std::move(deployment));
  return [this, open, began = loop_.now()](Task send) {
    const auto timer = timers_.emplace(timers_.end());
    *timer = loop_.make_timer([this, open, timer, send = std::move(send)] {
      unanswered_.erase(open);
      send();
      timers_.erase(timer);
    });
    (*timer)->set(began + next_answer_time(loop_.now() - began));
  };
}

}  // namespace tercet::controller
