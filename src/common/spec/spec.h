// What a tenant deployed, as its last upgrade left it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/format.h"
#include "common/base/ids.h"
#include "common/base/replication.h"
#include "common/base/time.h"
#include "common/spec/archive_settings.h"
#include "common/spec/revision.h"
#include "common/spec/shard.h"

namespace tercet {

// The fastest clock that one core keeps up with, whatever the guest does, but for the exceptions in
// docs/instruction-clock.md. Ordinary code counts up to 3% high, and so gets 800 million a second.
constexpr uint32_t kMipsPerCore = 832;
// Machine code keeps a clock that is this many times as fast.
constexpr uint32_t kMachineCodeSpeedup = 2;

constexpr size_t kMaxModuleSize = 64 << 20;

// More than the backup of a guest with the default limits holds, unless its keys have gone to disk.
// A node has room for two of these, or for one that is larger: see ReplicaMemory::largest_export().
constexpr size_t kUsualExportedState = 700 << 20;

enum class TimingRule : uint8_t {
  kAnchored,  // Healthy replicas propose the gateway's anchor.
  kPaper,     // StopWatch's rule: own time plus a constant, and wait for all three. A control.
  kNone,      // One copy, real arrival times. A control.
};

enum class ReleaseRule : uint8_t {
  kAtOnce,     // An output leaves at the very moment that its second identical copy arrives.
  kScheduled,  // Copies count as arriving at their step's deadline, or else on a later rung.
};

struct Timing {
  // The other two rules are off because they leak. They gain only a control for `tercet leak`,
  // which shows that an attack can decode anything at all: use them for nothing else. Their gain in
  // speed is not recorded in journal/measuring-the-leak.md.
  TimingRule rule = TimingRule::kAnchored;
  // `--release at-once` saves the wait for the deadline: on ten machines its p99 was 31 to 36 ms,
  // where the first schedule's was 185. It is off because a reply's time then shows the hosts'
  // pace. Turn it on only for a guest with nothing to hide from its neighbours, or to measure. See
  // journal/a-deadline-that-the-cluster-measures.md.
  ReleaseRule release = ReleaseRule::kScheduled;
  Duration tick = 8ms;  // How often inputs are sealed. Whole milliseconds.
  // From a batch's sealing to its anchor: slack for a slow network. Between machines with round
  // trips of 2 to 3 ms, 8 ms of it cut the outputs that missed their tick from 79% to 38%, under an
  // earlier rule of release. It is off because every reply takes that much longer. Raise it if
  // medians are late on healthy hosts. See journal/tick-delay-and-grace.md.
  Duration delay = 0ms;
  // How late a seat may be in logging, and still propose the anchor. A schedule adds 2 s to that,
  // but not to how long an offer stands.
  Duration grace = 25ms;
  // From a step to its outputs' release: for the way down, the sync, the run and the way up.
  Duration deadline = 12ms;
  bool deadline_is_fixed = false;  // It was deployed with its own, and does not take its cluster's.
  uint32_t slip_burst = 64;        // How many slips a guest may owe and still let go of a rung,
  Duration slip_refill = 20s;      // and how long each takes to pay off.

  // The other rules are controls for measurement, and hide nothing.
  bool is_scheduled() const {
    return rule == TimingRule::kAnchored && release == ReleaseRule::kScheduled;
  }
  // Whether seats propose in advance. A shorter grace would not outlast the offer's own journey.
  bool takes_offers() const { return rule == TimingRule::kAnchored && grace >= 2 * tick; }
  size_t seats() const { return rule == TimingRule::kNone ? 1 : kSeats; }
  bool can_have_seats(size_t count) const {
    return count == seats() || (count == kMostSeats && seats() == kSeats);
  }
  TERCET_FIELDS(rule, release, tick, delay, grace, deadline, deadline_is_fixed, slip_burst,
                slip_refill)
};

// One that an upgrade took off a guest's `allowed_calls`. A call that was open then may be sent
// there again, by a new gateway.
struct FormerOrigin {
  std::string origin;
  VirtualTime until;                            // When the upgrade ended.
  Since<Format::kFourth, bool> is_public_only;  // See CallSettings.

  bool operator==(const FormerOrigin&) const = default;
  TERCET_FIELDS(origin, until, is_public_only)
};

struct GuestSpec {
  static constexpr uint32_t kUsualBandwidthMib = 16;
  static constexpr uint32_t kUsualKeyHistory = 5'000'000;

  // The cluster's, when the guest was deployed or last upgraded. It fixes its clock's costs.
  Format format = kOldestFormat;
  GuestId id;
  std::string name;
  std::string tenant;
  std::string module;  // SHA-256 of the WebAssembly file, in hex.
  // The memory that it takes to load: the translated module, and any inputs that wait in its
  // `origin` beyond what its limits allow for.
  uint64_t program_size = 0;
  std::vector<std::string> env;  // "KEY=value".
  std::string seed;              // Secret, in hex: keys the guest's randomness and hashes.
  WallTime born;                 // By the controller's calendar: see ClockSetting.
  Timing timing;
  Duration slip_debt{};       // How long the slips that it inherits take to pay off.
  Duration straggler_debt{};  // Unused. Format 3 has it, under its checksums.
  Since<Format::kFourth, Duration> leak_debt;  // Likewise inherited. See protocol::LeakMeter.
  uint32_t mips = kMipsPerCore;                // Million instructions per virtual second.
  uint32_t memory_mib = 128;
  uint32_t data_mib = 128;                      // The quota of its files,
  std::string data_path = "/data";              // and where it finds them.
  uint32_t rate_limit = 10'000;                 // Requests per second.
  uint32_t bandwidth_mib = kUsualBandwidthMib;  // A second, in and out each.
  uint32_t key_limit = 300'000;                 // How many idempotency keys keep their replies,
  uint32_t key_history = kUsualKeyHistory;      // the room for older ones (see key_room.h),
  Duration key_lifetime = 24h;                  // and for how long both are.
  // Origins that it may call, each an OriginPattern. There are none by default, since a guest
  // could call a host's port and time the refusal. List the partners that it needs. There is no
  // gain to measure. See journal/what-a-tenant-may-ask.md.
  std::vector<std::string> allowed_calls;
  // See caller_token_hashes(). With a token the gateway turns strangers away before they cost the
  // guest anything; that saving was not measured. It is off because only the tenant can give
  // callers a token. Turn it on unless the guest is public or checks its callers itself. It has no
  // journal entry; journal/credentials-of-a-repeat.md says how tokens bear on keys.
  std::string caller_token_hash;
  // KeyHeaders::compared and ::ignored as they were deployed. They hold unless `key_headers` is
  // set, and for the keys that format 3 recorded.
  std::vector<std::string> credential_headers;
  std::vector<std::string> ignored_headers;
  Since<Format::kFourth, std::optional<KeyHeaders>> key_headers;
  std::string host_name;  // If not empty, every request for this host is its own.

  // After a crash that no replay can undo, it starts again on its files. Otherwise it is held.
  // It gains a guest that serves on by itself: 63 of 1,000 crashes of one concurrent server could
  // once not be undone. It is off because the guest's memory is lost, and a ledger may be there.
  // Turn it on if all that matters is in its files or its store. See
  // journal/taken-when-first-read.md.
  bool restart_on_crash = false;
  // Its requests come on a socket, as HTTP/1.1, so an ordinary server runs unchanged. It is off
  // because a guest on the SDK has no socket, and costs less: a transfer in Go took 787,000
  // instructions with `net/http`'s server, and 442,000 with the SDK's. Turn it on for a server that
  // you cannot change. See journal/a-socket-with-no-connection.md.
  bool listen = false;
  // It is placed only on hosts that run machine code, where twice the `mips` reserve one core. It
  // is off because a cluster has no such hosts by default. Turn it on for a guest in Go or
  // JavaScript that needs more than the interpreter gives. See journal/machine-code.md.
  Since<Format::kFourth, bool> machine_code;

  // `tercet stop` refuses it, which guards its state against a slip of the hand. That was not
  // measured, and has no journal entry. It is off so that a trial guest goes with one command. Turn
  // it on for a guest that holds real money.
  bool protect = false;
  // For a guest that was restored, the SHA-256 of the state that it starts from. That is in etcd,
  // as a module would be, until its seats have a snapshot.
  std::string origin;

  uint64_t revision = 0;
  // What a replica with no snapshot starts from. Empty while that is this very spec.
  std::optional<Revision> first_revision;
  std::optional<Upgrade> upgrade;  // It has been ordered, and its outcome is not known yet.
  std::vector<RetiredModule> retired;
  Since<Format::kThird, std::vector<FormerOrigin>> former_calls;  // Newest first.
  // Four make one host's crash or pause invisible, where three pause for a replacement. The default
  // is three, since a fourth costs a third more CPU and memory, and twice the pairs of hosts. Ask
  // for it where a neighbour may stop its host on purpose. See journal/the-fourth-seat.md.
  Since<Format::kFourth, bool> asks_for_four_replicas;
  // Secret, in hex. A restored guest goes on hashing keys under its backup's: see CheckedKey.
  Since<Format::kThird, std::string> inherited_key_seed;
  // "ORIGIN" or "ORIGIN=HEADER": servers that act once for each key, so that a call to them may be
  // sent again. There are none by default, since a server that ignores keys would charge twice.
  // List each whose manual promises it: the calls that are open when a gateway dies then get their
  // answers, and not "unknown". See journal/calls-at-most-once.md.
  Since<Format::kFourth, std::vector<std::string>> idempotent_origins;
  // When an upgrade last changed those. An earlier call may have left with its key in another
  // header.
  Since<Format::kFourth, VirtualTime> idempotent_since;
  Since<Format::kFourth, ArchiveSettings> archive;
  // See cluster/records/env_encryption.h. In etcd the first stands in for `env`, and the key,
  // which is secret, is left out.
  Since<Format::kFourth, Bytes> encrypted_env;
  Since<Format::kFourth, Bytes> env_key;
  Since<Format::kFourth, Bytes> env_key_hash;
  Since<Format::kFourth, CallSettings> calls;
  Since<Format::kFourth, std::vector<GuestSecret>> secrets;
  Since<Format::kFourth, Bytes> encrypted_secrets;  // In etcd, in place of `secrets`.
  Since<Format::kSixth, std::optional<Shard>> shard;
  // If not zero, its keys go to disk beyond this many. No command sets it, since the table then
  // takes a page for each key. Tests do, to get there without millions of requests. See
  // journal/random-keys-by-default.md.
  Since<Format::kSixth, uint32_t> keys_in_memory;

  TERCET_FIELDS(format, id, name, tenant, module, program_size, env, seed, born, timing, slip_debt,
                straggler_debt, leak_debt, mips, memory_mib, rate_limit, key_limit, key_history,
                key_lifetime, allowed_calls, caller_token_hash, credential_headers, ignored_headers,
                key_headers, bandwidth_mib, data_mib, data_path, host_name, restart_on_crash,
                revision, first_revision, upgrade, retired, protect, origin, listen, machine_code,
                former_calls, asks_for_four_replicas, inherited_key_seed, idempotent_origins,
                idempotent_since, archive, encrypted_env, env_key, env_key_hash, calls, secrets,
                encrypted_secrets, keys_in_memory, shard)
};

// The number of the last upgrade that is over: it took over, was undone, or was given up.
uint64_t last_ended_upgrade(const GuestSpec& spec);
// Has last_ended_upgrade() be at least `number`. Where no other module shows that, the guest's own
// is listed as retired by that upgrade, which needs no new format and keeps nothing more.
void note_ended_upgrade(GuestSpec& spec, uint64_t number);
// Whether `spec` tells of every upgrade that `other` does, be it over or only ordered.
bool knows_upgrades_of(const GuestSpec& spec, const GuestSpec& other);
// See ArchiveSettings::succession.
inline GuestId succession_of(const GuestSpec& spec) {
  return spec.archive.value.generation == 0 ? spec.id : spec.archive.value.succession;
}

// What tells a tenant this guest from any other of its name, such as one that was restored from it.
std::string instance_of(const GuestSpec& spec);

// Its limits let it hold more than a guest with the default ones, and it can fill that at any
// moment.
bool has_raised_limits(const GuestSpec& spec);
// For that reason, or because its tenant asks. Other guests have four only while they are large.
inline bool always_has_four_replicas(const GuestSpec& spec) {
  return spec.asks_for_four_replicas.value || has_raised_limits(spec);
}

// All that a replica may have to load.
std::vector<std::string> modules_of(const GuestSpec& spec);
// As a caller_token_hash, it closes the guest to all callers, since no token has it.
constexpr std::string_view kClosedToCallers =
    "0000000000000000000000000000000000000000000000000000000000000000";
// The SHA-256, in hex, of each token that callers may show: none if anyone may call, and two while
// callers change over. The spec holds them with a comma between, the newer first.
std::vector<std::string> caller_token_hashes(const GuestSpec& spec);
Revision revision_of(const GuestSpec& spec);
GuestSpec revised(GuestSpec spec, const Revision& revision);
// The spec after an upgrade that took over at that time.
GuestSpec upgraded(const GuestSpec& spec, const Revision& revision, VirtualTime at);

}  // namespace tercet
