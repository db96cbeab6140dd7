// What gateways know of their guests, as the management API shows it.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/status.h"
#include "cluster/api/usage.h"
#include "common/model/assignment.h"
#include "common/model/trace.h"
#include "common/model/usage.h"
#include "common/spec/trial_deadlines.h"

namespace tercet::api {

std::string name_of(GuestState state);

LogEntry view(const Output& log);
UsageView view(const Usage& usage);
DecisionView view(const trace::Decided& decided);
DeadlineTrialsView view(const DeadlineTrials& trials);

template <class T>
auto view_all(const std::vector<T>& items) {
  std::vector<decltype(view(items.front()))> views;
  for (const T& item : items) views.push_back(view(item));
  return views;
}

}  // namespace tercet::api
