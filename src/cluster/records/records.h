// What the keys of keys.h hold: JSON objects, each with the version of its format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/model/action.h"
#include "common/model/assignment.h"
#include "common/model/replica_config.h"
#include "common/spec/quota.h"
#include "common/spec/spec.h"

namespace tercet::cluster {

// Each node writes its own record when it starts.
struct NodeRecord {
  std::string id;
  std::string machine;
  int64_t pid = 0;
  std::string admin;         // Its admin URL. A controller's also serves the management API.
  uint64_t incarnation = 0;  // Drawn by the node's agent: leave it zero.
  WallTime started;          // Likewise.
  FormatRange formats;       // Likewise.
  std::string zone;          // Empty if it has none.

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats)
};

struct HostRecord : NodeRecord {
  Address address;  // Of its link listener.
  std::string data_dir;
  uint32_t slots = 12;
  // Budgets for the sums of its guests' limits. Zero for no budget.
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  uint32_t cores = 0;                // On which it runs guests. Zero if unknown.
  std::optional<uint32_t> disk_mib;  // A budget, for cold pages.
  bool machine_code = false;

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, address, data_dir,
                slots, memory_mib, mips, cores, disk_mib, machine_code)
};

struct GatewayRecord : NodeRecord {
  std::string url;     // Where clients reach it, as "http://host:port".
  Address relay;       // Where other gateways pass requests on to it.
  std::string tenant;  // If not empty, it is dedicated to this tenant's guests.

  // That of its URL, in lower case.
  std::string host_name() const;
  bool may_serve(const std::string& owner) const { return tenant.empty() || tenant == owner; }
  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, url, relay, tenant)
};

// The leader's is also kept under keys::kLeader.
struct ControllerRecord : NodeRecord {
  Address address;  // Of its link listener.

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, address)
};

struct ArchiverRecord : NodeRecord {
  Address address;  // Of its link listener.
  std::string set;
  uint32_t set_size = 1;
  std::string tenant;  // If not empty, its set is dedicated to this tenant's guests.

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, address, set,
                set_size, tenant)
};

// Written by a host while it keeps replicas that it does not serve, and by a controller or archiver
// while it remembers later lineages than etcd has.
struct KeptRecord {
  static constexpr size_t kMaxReplicas = 512;  // Inside the store's limit on one transaction.

  std::vector<KeptReplica> replicas;

  TERCET_FIELDS(replicas)
};

// The rest is written by the leading controller alone.

// Every transaction of the leader is conditional on this key, and rewrites it.
struct PulseRecord {
  uint64_t leader = 0;  // Its incarnation.
  GuestId last_guest;
  WallTime calendar;  // See controller/state/agreed_calendar.h. It is up to a second old.

  TERCET_FIELDS(leader, last_guest, calendar)
};

// Every node knows this format. It never falls.
struct FormatRecord {
  uint8_t number = number_of(kOldestFormat);

  TERCET_FIELDS(number)
};

// A guest's spec is not printed with the records that hold it. It is stored beside each, encoded,
// under a key of its own, and the record names it by a checksum. A tenant chooses how large a spec
// is, and a failover rewrites four records for each guest of the gateway: with the specs inside,
// one tenant's settings would hold up every other's failover.
//
// This gives the spec that a record names, from the value beside it. Empty if that is another: a
// node can hear of a later record from the leader before its watch has brought the spec.
std::optional<GuestSpec> spec_named(uint64_t spec_checksum, const std::optional<Bytes>& stored);

struct GuestRecord {
  GuestSpec spec;  // See spec_named().
  Assignment assignment;
  uint64_t rebuilds = 0;
  uint64_t rebuilds_before_epoch = 0;
  // By the operator. The guest is elsewhere only while that one cannot serve it.
  std::optional<GatewayId> chosen_gateway;
  bool chosen_hosts = false;  // By the operator.
  // See ReplicaConfig for these.
  uint64_t epoch_nonce = 0;
  Lineage lineage;
  bool suspended = false;
  UpgradeOutcome upgraded;  // The last that has ended.
  std::string upgrade_id;   // What its caller named the last that was ordered.
  // Of the last few that took over. A caller may repeat its order after another's has come.
  std::vector<uint64_t> upgrade_nonces;
  // What its disks had at a rebuild, if all of its seats answered then.
  std::optional<Lineage> rebuilt_from;
  // GuestSpec::inherited_key_seed, for a guest that was restored when specs had no such field. Only
  // the last release sets it.
  std::string key_seed;
  uint64_t spec_checksum = 0;
  // The `tercet stop --backup` that holds it. Whatever else would make that backup stale clears
  // this, and the command's stop is then refused.
  std::string holder;

  TERCET_FIELDS(spec_checksum, assignment, rebuilds, rebuilds_before_epoch, chosen_gateway,
                chosen_hosts, epoch_nonce, lineage, suspended, upgraded, upgrade_id, upgrade_nonces,
                rebuilt_from, key_seed, holder)
};

struct ConfigRecord : ReplicaConfig {
  uint64_t spec_checksum = 0;  // See spec_named().
  uint8_t log_format = 0;      // ReplicaConfig::format, from format 4 on.

  TERCET_FIELDS(spec_checksum, epoch, version, epoch_nonce, lineage, seats, suspended, seal,
                log_format)
};

// Of one guest on one host: one or the other. They share a key, so each replaces the other.
struct PlacementRecord {
  std::optional<ConfigRecord> config;
  std::optional<Tombstone> tombstone;

  TERCET_FIELDS(config, tombstone)
};

// Written before the module's chunks, so that no chunk is ever unaccounted for.
struct ModuleRecord {
  uint64_t size = 0;
  bool complete = false;
  std::string tenant;  // Who answers for it while no guest uses it.

  TERCET_FIELDS(size, complete, tenant)
};

// See cluster/membership/lasting_records.h.
struct RecordVersion {
  int64_t number = 0;    // Zero from an earlier release.
  int64_t revision = 0;  // etcd had reached this when it was written.

  TERCET_FIELDS(number, revision)
};

// Beside its own members, each such record has this one.
struct VersionedRecord {
  RecordVersion version;

  TERCET_FIELDS(version)
};

// With no hash, the tenant's tokens are revoked.
struct TenantRecord {
  std::string token_hash;
  std::string former_token_hash;  // It works too, while the tenant changes over.
  // So do these, if an overlap was begun again before it had ended. The newest comes first.
  std::vector<std::string> older_token_hashes;

  TERCET_FIELDS(token_hash, former_token_hash, older_token_hashes)
};

// See controller/state/recorded_stops.h.
struct StoppedRecord {
  uint64_t forced_recoveries = 0;
  bool was_starting = false;  // It had taken no input when the stop began.

  TERCET_FIELDS(forced_recoveries, was_starting)
};

struct BookRecord {
  uint64_t written = 0;  // Entries are numbered from zero.

  TERCET_FIELDS(written)
};

struct ActionRecord {
  uint64_t number = 0;
  Actor by;
  Action action;

  TERCET_FIELDS(number, by, action)
};

// See controller/state/slip_shares.h. Debts are as they were when this was written.
struct SharesRecord {
  struct Share {
    Duration debt{};
    std::vector<HostId> hosts;  // Of its last guest.
    Duration leak_debt{};

    TERCET_FIELDS(debt, hosts, leak_debt)
  };

  std::vector<Share> free;
  Duration debt_for_draws{};

  TERCET_FIELDS(free, debt_for_draws)
};

// See controller/policy/deadline_policy.h.
struct DeadlineRecord {
  Duration deadline = Timing{}.deadline;
  uint32_t samples = 0;  // At least so many have been taken, by any leader.

  bool operator==(const DeadlineRecord&) const = default;
  TERCET_FIELDS(deadline, samples)
};

struct QuotaRecord : Quota {};

// See controller/state/held_names.h.
struct HeldNameRecord {
  std::string tenant;

  TERCET_FIELDS(tenant)
};

// See controller/state/final_backups.h.
struct FinalBackupRecord {
  std::string tenant;
  std::string successor;  // Its name. Empty while there is none.
  GuestId succession;     // Zero if that was of another cluster, or has gone on from the archive.
  uint64_t generation = 0;
  uint64_t number = 0;  // Among the tenant's.

  TERCET_FIELDS(tenant, successor, succession, generation, number)
};

// A restore from the archive that can no longer be undone: see
// controller/commands/archive_restorer.h.
struct RestoreRecord {
  GuestId succession;
  uint64_t generation = 0;  // The successor's.
  std::optional<WallTime> until;
  bool force = false;
  Actor by;
  GuestId original;      // The guest that has the name meanwhile, if any,
  Epoch fence;           // and the epoch in which it is held, if it is.
  int64_t begun_at = 0;  // The revision of etcd before the replay.

  TERCET_FIELDS(succession, generation, until, force, by, original, fence, begun_at)
};

// Both exist for each record above. Parsing refuses a format that this program
// does not know.
template <class Record>
Bytes print_record(const Record& record);
template <class Record>
Result<Record> parse_record(ByteView value);
// Such a record cannot be parsed, but is not damaged, and must not be overwritten.
bool is_of_another_release(ByteView value);

// Names go into keys and URLs: 1 to 63 letters, digits, '.', '_' and '-', the first no mark.
Result<> check_name(std::string_view what, std::string_view name);

}  // namespace tercet::cluster
