// The part of a guest's settings that `tercet upgrade` can change, and the order to change it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <optional>
#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/base/format.h"
#include "common/base/time.h"
#include "common/spec/call_settings.h"
#include "common/spec/guest_secret.h"

namespace tercet {

// The names of headers that bear on idempotency keys. See caller_identity.h.
struct KeyHeaders {
  std::vector<std::string> compared;  // Although such a header usually changes on a retry.
  std::vector<std::string> ignored;   // They may change on a retry.
  std::vector<std::string> scope;     // Each set of their values has keys of its own.

  bool operator==(const KeyHeaders&) const = default;
  TERCET_FIELDS(compared, ignored, scope)
};

// GuestSpec explains the members.
struct Revision {
  Format format = kOldestFormat;
  uint64_t number = 0;  // Zero for what was deployed. An upgrade that fails uses one up.
  std::string module;
  uint64_t program_size = 0;
  std::vector<std::string> env;
  uint32_t mips = 0;
  uint32_t memory_mib = 0;
  uint32_t data_mib = 0;
  uint32_t rate_limit = 0;
  uint32_t bandwidth_mib = 0;
  uint32_t key_limit = 0;
  uint32_t key_history = 0;
  Duration key_lifetime{};
  Since<Format::kFourth, std::optional<KeyHeaders>> key_headers;
  std::vector<std::string> allowed_calls;
  std::string caller_token_hash;
  bool restart_on_crash = false;
  bool listen = false;
  Since<Format::kFourth, bool> asks_for_four_replicas;
  Since<Format::kFourth, std::vector<std::string>> idempotent_origins;
  Since<Format::kFourth, Bytes> encrypted_env;
  Since<Format::kFourth, CallSettings> calls;
  Since<Format::kFourth, std::vector<GuestSecret>> secrets;
  Since<Format::kFourth, Bytes> encrypted_secrets;

  bool operator==(const Revision&) const = default;
  TERCET_FIELDS(format, number, module, program_size, env, mips, memory_mib, data_mib, rate_limit,
                bandwidth_mib, key_limit, key_history, key_lifetime, key_headers, allowed_calls,
                caller_token_hash, restart_on_crash, listen, asks_for_four_replicas,
                idempotent_origins, encrypted_env, calls, secrets, encrypted_secrets)
};

// Whether a program that runs under `from` must be replaced for `to` to take effect.
bool needs_restart(const Revision& from, const Revision& to);

// What ends the steps of an upgrade for a program that does not say so itself.
enum class DoneAt : uint8_t {
  kBlock,  // A wait for input that blocks.
  kLook,   // Any wait for input, even a poll.
  kExit,   // As kBlock, but a save ends only with an exit.
};

// How an upgrade is to be carried out.
struct UpgradeTerms {
  static constexpr Duration kLongestTimeLimit = 120s;

  bool keeps_running = false;    // Only settings change, unless one of them needs a restart.
  bool discards_memory = false;  // The tenant lets the memory go though nothing is in the files.
  DoneAt done_at = DoneAt::kBlock;
  Duration time_limit{};  // To finish, and again to save and start. Zero for the usual limits.

  bool operator==(const UpgradeTerms&) const = default;
  TERCET_FIELDS(keeps_running, discards_memory, done_at, time_limit)
};

// A replica obeys each number once, so a new gateway may log the same order again.
struct Upgrade {
  Revision to;
  bool force = false;  // The old program is given no time to finish or to save.
  // An etcd that was restored or rebuilt may give a number out for a second time.
  uint64_t nonce = 0;
  Since<Format::kFourth, UpgradeTerms> terms;

  Format format_of_fields() const { return to.format; }
  // Its callers' token may have been changed since.
  bool is_same_order_as(const Upgrade& other) const {
    return to.number == other.to.number && nonce == other.nonce;
  }

  bool operator==(const Upgrade&) const = default;
  TERCET_FIELDS(to, force, nonce, terms)
};

// A module that the guest no longer runs, but that a replica may need on its way from a snapshot.
struct RetiredModule {
  std::string module;
  uint64_t by_upgrade = 0;

  bool operator==(const RetiredModule&) const = default;
  TERCET_FIELDS(module, by_upgrade)
};

struct UpgradeOutcome {
  uint64_t number = 0;  // Zero if there has been no upgrade.
  std::string failure;  // Why the old program goes on. Empty if the new one has taken over.
  uint64_t nonce = 0;   // The order's.

  bool is_of(const Upgrade& order) const {
    return number == order.to.number && nonce == order.nonce;
  }

  bool operator==(const UpgradeOutcome&) const = default;
  TERCET_FIELDS(number, failure, nonce)
};

}  // namespace tercet
