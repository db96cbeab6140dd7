// The management API's requests and answers about the archive.

#pragma once

#include <string>
#include <vector>

#include "common/base/fields.h"

namespace tercet::api {

// What waits for the archive: DeployRequest::archive.
inline const std::vector<std::string> kArchiveModes = {"calls", "all"};

struct ArchiveRestoreRequest {
  uint64_t succession = 0;  // From an ArchivedGuestView. Zero for the last guest of the name.
  bool replace = false;
  bool force = false;  // Only for the operator.
  TERCET_FIELDS(succession, replace, force)
};

// Of a cluster that was lost, and not yet restored in this one.
struct ArchivedGuestView {
  std::string name;
  uint64_t succession = 0;
  TERCET_FIELDS(name, succession)
};

struct GuestArchiveView {
  std::vector<std::string> archivers;  // None if it is not archived.
  std::vector<std::string> behind;
  double lag_ms = 0;
  TERCET_FIELDS(archivers, behind, lag_ms)
};

}  // namespace tercet::api
