// What a tenant may know of its own use of the cluster. docs/guest-interface.md says why none of it
// tells of a host.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/fields.h"

namespace tercet::api {

// In a path, it stands for the tenant that asks.
constexpr const char* kOwnTenant = "-";

struct QuotaLineView {
  std::string flag;
  std::string what;
  std::optional<uint64_t> used;  // By all guests, or by the one that has most. Empty for a rate.
  uint64_t most = 0;

  TERCET_FIELDS(flag, what, used, most)
};

struct AnswerCountView {
  uint16_t status = 0;
  bool by_guest = false;  // Or else the gateway answered for it.
  uint64_t count = 0;

  TERCET_FIELDS(status, by_guest, count)
};

struct UsageSecondView {
  uint64_t answers = 0;
  uint64_t client_errors = 0;  // Of those, the 4xx
  uint64_t server_errors = 0;  // and the 5xx.
  uint64_t instructions = 0;
  uint64_t held = 0;  // Replies and calls that the schedule held beyond their deadline.
  double longest_hold_ms = 0;

  TERCET_FIELDS(answers, client_errors, server_errors, instructions, held, longest_hold_ms)
};

struct CallCountView {
  uint16_t status = 0;  // As the guest was given it: 0 if the call failed.
  uint64_t count = 0;

  TERCET_FIELDS(status, count)
};

// For Prometheus's HTTP service discovery.
struct GuestScrapeTarget {
  struct Labels {
    std::string scheme;
    std::string path;
    std::string instance;  // The guest's name, so that its series outlast a change of leader.

    TERCET_FIELDS(scheme, path, instance)
  };
  std::vector<std::string> targets;
  Labels labels;

  TERCET_FIELDS(targets, labels)
};

// See FeedStatus.
struct FeedView {
  std::string state;
  std::optional<double> behind_since;  // In seconds since 1970.
  uint8_t backlog_percent = 0;
  uint32_t failures = 0;
  uint16_t last_status = 0;
  uint64_t copied_keys = 0;
  uint64_t gaps = 0;

  TERCET_FIELDS(state, behind_since, backlog_percent, failures, last_status, copied_keys, gaps)
};

// The counts begin again when the guest changes gateway.
struct UsageView {
  uint32_t mips = 0;
  uint32_t present_mips = 0;  // Less than `mips` while it is slowed for overruns.
  uint64_t instructions = 0;  // From the guest's start to its latest reply.
  std::vector<AnswerCountView> answers;
  std::vector<UsageSecondView> seconds;  // The last whole ones, oldest first.
  uint64_t calls = 0;
  std::vector<CallCountView> call_results;
  uint8_t memory_used_percent = 0;  // Of its --memory-mib.
  uint8_t data_used_percent = 0;    // Of its --data-mib.
  bool store_full = false;          // Only the reserve is left.
  uint8_t key_fill_percent = 0;     // Of its room for idempotency keys that are no UUIDv7.
  uint64_t held_replies = 0;
  double held_replies_ms = 0;  // In all.
  uint64_t held_calls = 0;
  double held_calls_ms = 0;
  std::optional<FeedView> feed;

  TERCET_FIELDS(mips, present_mips, instructions, answers, seconds, calls, call_results,
                memory_used_percent, data_used_percent, store_full, key_fill_percent, held_replies,
                held_replies_ms, held_calls, held_calls_ms, feed)
};

}  // namespace tercet::api
