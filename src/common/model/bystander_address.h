// Where a gateway calls the roll. See gateway::Bystanders.
#pragma once

#include <string>

#include "common/base/fields.h"
#include "common/base/ids.h"

namespace tercet {

struct BystanderAddress {
  std::string controller;
  Address address;

  auto operator<=>(const BystanderAddress&) const = default;
  TERCET_FIELDS(controller, address)
};

}  // namespace tercet
