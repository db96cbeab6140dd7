// The system's own types, as the management API shows them.
#pragma once

#include <string>
#include <vector>

#include "api/status.h"
#include "controller/requests.h"
#include "model/record.h"

namespace tercet::node {

std::string name_of(GuestState state);

api::HostStatus view(const controller::HostStatus& host);
api::GatewayStatus view(const controller::GatewayStatus& gateway);
api::ControllerStatus view(const controller::ControllerStatus& controller);
api::GuestStatus view(const controller::GuestStatus& guest);
api::Status view(const controller::Status& status);
api::LogEntry view(const Output& log);
api::Decision view(const record::Decided& decided);

std::vector<api::ScrapeTarget> scrape_targets(const controller::Status& status);

api::TenantGuestStatus tenant_view(const controller::GuestStatus& guest);
api::TenantStatus tenant_view(const controller::Status& status, const std::string& tenant);

template <class T>
auto view_all(const std::vector<T>& items) {
  std::vector<decltype(view(items.front()))> views;
  for (const T& item : items) views.push_back(view(item));
  return views;
}

}  // namespace tercet::node
