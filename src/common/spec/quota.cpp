#include "common/spec/quota.h"

#include <fmt/format.h>

#include <algorithm>

namespace tercet {
namespace {

template <uint32_t GuestSpec::*kSetting>
uint64_t setting(const GuestSpec& spec) {
  return spec.*kSetting;
}

uint64_t one(const GuestSpec&) { return 1; }
uint64_t fourth_replicas(const GuestSpec& spec) { return always_has_four_replicas(spec) ? 1 : 0; }
uint64_t module_mib(const GuestSpec& spec) { return (spec.program_size + (1 << 20) - 1) >> 20; }
uint64_t open_calls(const GuestSpec& spec) { return spec.calls.value.open_calls; }
uint64_t reply_seconds(const GuestSpec& spec) {
  const Duration timeout =
      spec.calls.value.reply_timeout.value_or(CallSettings::kUsualReplyTimeout);
  return std::chrono::ceil<std::chrono::seconds>(timeout).count();
}

}  // namespace

std::span<const QuotaKind> quota_kinds() {
  using enum QuotaKind::Scope;
  // A tenant may give some guests more than the default, and makes up for it with others.
  constexpr uint64_t kMostMips = 2 * kMipsPerCore, kMostMib = 512;
  static const GuestSpec usual;
  static const QuotaKind kinds[] = {
      {"--max-guests", "guests", &Quota::max_guests, kAllGuests, one, 100},
      {"--max-mips", "mips of all guests", &Quota::max_mips, kAllGuests, setting<&GuestSpec::mips>,
       kMostMips, usual.mips},
      {"--max-memory-mib", "MiB of memory of all guests", &Quota::max_memory_mib, kAllGuests,
       setting<&GuestSpec::memory_mib>, kMostMib, usual.memory_mib},
      {"--max-data-mib", "MiB of files of all guests", &Quota::max_data_mib, kAllGuests,
       setting<&GuestSpec::data_mib>, kMostMib, usual.data_mib},
      {"--max-module-mib", "MiB of modules of all guests", &Quota::max_module_mib, kAllGuests,
       module_mib, 1024, 64},
      {"--max-fourth-replicas", "guests with four replicas", &Quota::max_fourth_replicas,
       kAllGuests, fourth_replicas, 100, 1},
      {"--max-guest-mips", "mips of one guest", &Quota::max_guest_mips, kEachGuest,
       setting<&GuestSpec::mips>, kMostMips},
      {"--max-guest-memory-mib", "MiB of memory of one guest", &Quota::max_guest_memory_mib,
       kEachGuest, setting<&GuestSpec::memory_mib>, kMostMib},
      {"--max-guest-data-mib", "MiB of files of one guest", &Quota::max_guest_data_mib, kEachGuest,
       setting<&GuestSpec::data_mib>, kMostMib},
      {"--max-guest-rate-limit", "requests a second of one guest", &Quota::max_guest_rate_limit,
       kEachGuest, setting<&GuestSpec::rate_limit>, usual.rate_limit},
      {"--max-guest-bandwidth-mib", "MiB a second of one guest", &Quota::max_guest_bandwidth_mib,
       kEachGuest, setting<&GuestSpec::bandwidth_mib>, usual.bandwidth_mib},
      {"--max-guest-key-limit", "idempotency keys of one guest", &Quota::max_guest_key_limit,
       kEachGuest, setting<&GuestSpec::key_limit>, usual.key_limit},
      {"--max-guest-key-history", "fingerprints of keys of one guest",
       &Quota::max_guest_key_history, kEachGuest, setting<&GuestSpec::key_history>,
       usual.key_history},
      {"--max-guest-retention-hours", "hours of one guest's past in the archive",
       &Quota::max_guest_retention_hours, kEachGuest,
       [](const GuestSpec& spec) -> uint64_t { return spec.archive.value.retention / 1h; }, 1},
      {"--max-guest-open-calls", "open calls of one guest", &Quota::max_guest_open_calls,
       kEachGuest, open_calls, CallSettings::kUsualOpenCalls},
      {"--max-guest-reply-seconds", "seconds for a reply of one guest",
       &Quota::max_guest_reply_seconds, kEachGuest, reply_seconds, 60},
      {"--max-deployments", "deployments, upgrades and restores a minute", &Quota::max_deployments,
       kEachMinute, nullptr, 300}};
  return kinds;
}

uint64_t QuotaKind::taken_by(const GuestSpec& spec) const {
  return std::max(amount(spec), spec.upgrade ? amount(revised(spec, spec.upgrade->to)) : 0);
}

uint64_t Quota::most(Limit Quota::*limit) const {
  if (const Limit& set = this->*limit) return *set;
  const QuotaKind& kind = *std::ranges::find(quota_kinds(), limit, &QuotaKind::limit);
  if (kind.usual_for_a_guest == 0) return kind.usual;
  return std::max(kind.usual, kind.usual_for_a_guest * most(&Quota::max_guests));
}

std::string Quota::describe() const {
  std::string flags;
  for (const QuotaKind& kind : quota_kinds()) {
    if (const Limit& set = this->*kind.limit) flags += fmt::format(" {} {}", kind.flag, *set);
  }
  return flags.erase(0, 1);
}

void Quota::change(const Quota& changes) {
  for (const QuotaKind& kind : quota_kinds()) {
    if (changes.*kind.limit) this->*kind.limit = changes.*kind.limit;
  }
}

}  // namespace tercet
