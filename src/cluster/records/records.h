// What the keys of keys.h hold: JSON objects, each with the version of its format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/model/action.h"
#include "common/model/assignment.h"
#include "common/model/bystander_address.h"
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
  std::string release;       // Such as "0.4.0". Earlier releases leave it empty.

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, release)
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

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, release, address,
                data_dir, slots, memory_mib, mips, cores, disk_mib, machine_code)
};

struct GatewayRecord : NodeRecord {
  std::string url;     // Where clients reach it, as "http://host:port".
  Address relay;       // Where other gateways pass requests on to it.
  std::string tenant;  // If not empty, it is dedicated to this tenant's guests.

  // That of its URL, in lower case.
  std::string host_name() const;
  bool may_serve(const std::string& owner) const { return tenant.empty() || tenant == owner; }
  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, release, url, relay,
                tenant)
};

// The leader's is also kept under keys::kLeader.
struct ControllerRecord : NodeRecord {
  Address address;               // Of its link listener.
  Address bystander;             // Where it answers roll calls. Empty if it does not.
  bool has_shared_disk = false;  // Its answers wait for the disk that all hosts share.

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, release, address,
                bystander, has_shared_disk)
};

struct ArchiverRecord : NodeRecord {
  Address address;  // Of its link listener.
  std::string set;
  uint32_t set_size = 1;
  std::string tenant;  // If not empty, its set is dedicated to this tenant's guests.

  TERCET_FIELDS(id, machine, zone, pid, admin, incarnation, started, formats, release, address, set,
                set_size, tenant)
};

// Written by a host while it keeps replicas that it does not serve.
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
  WallTime calendar;          // See controller/state/agreed_calendar.h. It is up to a second old.
  bool has_register = false;  // This leader has claimed it.

  TERCET_FIELDS(leader, last_guest, calendar, has_register)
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
  bool keys_went_to_disk = false;  // See GuestFill. Only a guest of format 6 reports that.

  TERCET_FIELDS(spec_checksum, assignment, rebuilds, rebuilds_before_epoch, chosen_gateway,
                chosen_hosts, epoch_nonce, lineage, suspended, upgraded, upgrade_id, upgrade_nonces,
                rebuilt_from, key_seed, holder, keys_went_to_disk)
};

// What every gateway knows of a guest, beside its spec. No change of seats alters it.
struct OwnerRecord {
  uint64_t spec_checksum = 0;
  std::string key_seed;
  GatewayId gateway;
  uint64_t gateway_incarnation = 0;
  Epoch epoch;
  bool awaits_last_gateway = false;
  // The assignment's when this was written, and so at least that of the last change of the spec.
  uint64_t version = 0;

  static OwnerRecord of(const GuestRecord& guest);
  // Whether it would be the same for that record, but for the version.
  bool describes(const GuestRecord& guest) const;
  // With no spec and no seats.
  GuestRecord as_guest() const;

  bool operator==(const OwnerRecord&) const = default;
  TERCET_FIELDS(spec_checksum, key_seed, gateway, gateway_incarnation, epoch, awaits_last_gateway,
                version)
};

struct ConfigRecord : ReplicaConfig {
  uint64_t spec_checksum = 0;  // See spec_named().
  uint8_t log_format = 0;      // ReplicaConfig::format.

  TERCET_FIELDS(spec_checksum, epoch, version, epoch_nonce, lineage, seats, suspended, seal,
                log_format)
};

// Of one guest on one host: one or the other. They share a key, so each replaces the other.
struct PlacementRecord {
  std::optional<ConfigRecord> config;
  std::optional<Tombstone> tombstone;

  TERCET_FIELDS(config, tombstone)
};

// With no hash, the tenant's tokens are revoked.
struct TenantRecord {
  std::string token_hash;
  std::string former_token_hash;  // It works too, while the tenant changes over.
  // So do these, if an overlap was begun again before it had ended. The newest comes first.
  std::vector<std::string> older_token_hashes;

  TERCET_FIELDS(token_hash, former_token_hash, older_token_hashes)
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

// See controller/reconcile/timing_keeper.h.
struct DeadlineRecord {
  Duration deadline = Timing{}.deadline;
  uint32_t samples = 0;  // Only a leader of the last release counts these.
  std::vector<BystanderAddress> bystanders;

  bool operator==(const DeadlineRecord&) const = default;
  TERCET_FIELDS(deadline, samples, bystanders)
};

struct QuotaRecord : Quota {};

// See controller/past/held_names.h.
struct HeldNameRecord {
  std::string tenant;

  TERCET_FIELDS(tenant)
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
  bool accepts_loss = false;
  bool is_original_archived = false;  // To the end of its log.
  bool keeps_its_time = false;        // No guest was serving to which a failure could lead back.

  TERCET_FIELDS(succession, generation, until, force, by, original, fence, begun_at, accepts_loss,
                is_original_archived, keeps_its_time)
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
