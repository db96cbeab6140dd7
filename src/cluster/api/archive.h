// The management API's requests and answers about the archive.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/fields.h"

namespace tercet::api {

// What waits for the archive: DeployRequest::archive.
inline const std::vector<std::string> kArchiveModes = {"calls", "all"};

struct ArchiveRestoreRequest {
  uint64_t succession = 0;  // From an ArchivedGuestView. Zero for the last guest of the name.
  bool replace = false;
  bool force = false;           // Only for the operator.
  std::optional<double> until;  // For a fork: in Unix time.

  TERCET_FIELDS(succession, replace, force, until)
};

// Of a cluster that was lost, and not yet restored in this one.
struct ArchivedGuestView {
  std::string name;
  uint64_t succession = 0;
  TERCET_FIELDS(name, succession)
};

struct HeldCallView {
  uint64_t number = 0;
  std::string method;
  std::string url;
  std::string headers;
  std::string body;  // Only its start.
  TERCET_FIELDS(number, method, url, headers, body)
};

struct HeldCallsView {
  bool awaits_review = false;
  bool has_open_work = false;
  uint64_t held = 0;
  std::vector<HeldCallView> calls;  // The oldest of those.
  TERCET_FIELDS(awaits_review, has_open_work, held, calls)
};

struct CallDecision {
  uint64_t number = 0;
  std::optional<uint16_t> status;  // Empty to send the call.
  std::string body;
  TERCET_FIELDS(number, status, body)
};

struct GuestArchiveView {
  std::vector<std::string> archivers;  // None if it is not archived.
  std::vector<std::string> behind;
  double lag_ms = 0;
  TERCET_FIELDS(archivers, behind, lag_ms)
};

}  // namespace tercet::api
