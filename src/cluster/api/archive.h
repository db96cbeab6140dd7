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
// In the order of Hold.
inline const std::vector<std::string> kHolds = {"none",   "draining",      "stopping",
                                                "review", "possible-loss", "salvage"};

struct ArchiveRestoreRequest {
  uint64_t succession = 0;  // From an ArchivedGuestView. Zero for the last guest of the name.
  bool replace = false;
  bool force = false;           // Only for the operator.
  std::optional<double> until;  // For a fork: in Unix time.
  bool accept_loss = false;     // Of replies that the archive may lack.

  TERCET_FIELDS(succession, replace, force, until, accept_loss)
};

// The steps of one `tercet stop --backup` name one `holder`, which the command draws.
struct HoldRequest {
  static constexpr bool kIsOptional = true;
  static constexpr size_t kLongestHolder = 64;

  std::string holder;
  TERCET_FIELDS(holder)
};

struct StopRequest : HoldRequest {
  std::string final_state;  // The SHA-256, in hex, of the state of a backup that lacks nothing.
  TERCET_FIELDS(holder, final_state)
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
  std::string body;       // Only its start.
  bool was_open = false;  // In the state that the guest was restored from.
  TERCET_FIELDS(number, method, url, headers, body, was_open)
};

struct HeldCallsView {
  bool awaits_review = false;
  bool has_open_work = false;
  uint64_t held = 0;
  std::vector<HeldCallView> calls;  // The oldest of those, or of those after ?after=NUMBER.
  std::string hold = kHolds[0];
  bool doubts_keys = false;
  std::vector<uint64_t> unsent;  // The held calls that no earlier gateway can have sent.
  bool may_be_amid_a_job = false;
  std::optional<double> doubt_left_s;  // For a final backup's Provenance.
  TERCET_FIELDS(awaits_review, has_open_work, held, calls, hold, doubts_keys, unsent,
                may_be_amid_a_job, doubt_left_s)
};

struct CallDecision {
  uint64_t number = 0;
  std::optional<uint16_t> status;  // Empty to send the call.
  std::string body;
  TERCET_FIELDS(number, status, body)
};

// All are carried out, or none.
struct CallDecisions {
  static constexpr size_t kMost = 1000;

  std::vector<CallDecision> calls;
  std::vector<uint64_t> first_sendings;  // The controller sets it, for the gateway.
  TERCET_FIELDS(calls, first_sendings)
};

struct GuestArchiveView {
  std::vector<std::string> archivers;  // None if it is not archived.
  std::vector<std::string> behind;
  double lag_ms = 0;
  std::string wait;  // An ArchiveWaitCause, such as "seats_behind". Empty for none.
  TERCET_FIELDS(archivers, behind, lag_ms, wait)
};

// Opens a refusal by verbs::kRestorable that is its verdict, and no failure to give one.
constexpr std::string_view kNotRestorable = "you could not restore its backup: ";

}  // namespace tercet::api
