// How much of a cluster one tenant may have. Each kind of limit is one row of quota_kinds(), from
// which the checks, the command's flags and the reports are all made.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/spec/spec.h"

namespace tercet {

// What the operator has set. A member that is empty has its usual value.
struct Quota {
  using Limit = std::optional<uint32_t>;

  Limit max_guests;
  Limit max_mips;
  Limit max_memory_mib;
  Limit max_data_mib;
  Limit max_module_mib;
  Limit max_guest_mips;
  Limit max_guest_memory_mib;
  Limit max_guest_data_mib;
  Limit max_guest_rate_limit;
  Limit max_guest_bandwidth_mib;
  Limit max_guest_key_limit;
  Limit max_guest_key_history;
  Limit max_deployments;
  Limit max_guest_retention_hours;
  Limit max_guest_open_calls;
  Limit max_guest_reply_seconds;
  Limit max_fourth_replicas;

  // The value in force of one of those members.
  uint64_t most(Limit Quota::*limit) const;
  // Takes the members that are not empty.
  void change(const Quota& changes);
  // Those members, as flags.
  std::string describe() const;

  bool operator==(const Quota&) const = default;

  TERCET_FIELDS(max_guests, max_mips, max_memory_mib, max_data_mib, max_module_mib, max_guest_mips,
                max_guest_memory_mib, max_guest_data_mib, max_guest_rate_limit,
                max_guest_bandwidth_mib, max_guest_key_limit, max_guest_key_history,
                max_deployments, max_guest_retention_hours, max_guest_open_calls,
                max_guest_reply_seconds, max_fourth_replicas)
};

struct QuotaKind {
  enum class Scope { kAllGuests, kEachGuest, kEachMinute };

  std::string_view flag;  // Of `tercet token`.
  std::string_view what;
  Quota::Limit Quota::*limit;
  Scope scope;
  uint64_t (*amount)(const GuestSpec&);  // That one guest takes. Null for kEachMinute.
  // The usual value is the first of these, or the second for each of `max_guests` if that is more.
  uint64_t usual = 0;
  uint64_t usual_for_a_guest = 0;

  // During an upgrade either program may be the one that goes on.
  uint64_t taken_by(const GuestSpec& spec) const;
};

std::span<const QuotaKind> quota_kinds();

}  // namespace tercet
