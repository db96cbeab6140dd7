// One round of `tercet rebuild`, as JSON objects. docs/openapi.yaml says what the members mean.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/fields.h"

namespace tercet::api {

struct RebuildRequest {
  bool dry_run = false;
  std::vector<std::string> lost;
  std::vector<uint64_t> force;
  std::string guest;  // If not empty, only this quarantined guest is repaired.

  TERCET_FIELDS(dry_run, lost, force, guest)
};

struct RebuiltGuestView {
  uint64_t id = 0;
  std::string name;
  std::string tenant;
  std::string outcome;  // "rebuilt", "pending" or "refused".
  bool forced = false;
  std::vector<std::string> seats;
  std::string reason;

  TERCET_FIELDS(id, name, tenant, outcome, forced, seats, reason)
};

struct RebuildView {
  std::vector<std::string> hosts;  // Those that answered.
  std::vector<RebuiltGuestView> guests;

  TERCET_FIELDS(hosts, guests)
};

}  // namespace tercet::api
