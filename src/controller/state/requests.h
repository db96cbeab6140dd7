// What a controller is asked, and what it answers.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/records/records.h"

namespace tercet::controller {

struct Refusal {
  enum class Kind {
    kInvalid,
    kForbidden,
    kNotFound,
    kConflict,     // The name is taken, or the node is in the wrong state.
    kNoRoom,       // The message says which limit was hit, and what would help.
    kUndone,       // An upgrade was tried, and the old program goes on. Tenants may be told why.
    kNotLeader,    // Nothing was done: ask Controller::leader(), or wait for one.
    kNotYet,       // Nothing was done: ask again shortly.
    kUnavailable,  // It may or may not have been done.
  };

  Kind kind = Kind::kInvalid;
  std::string message;
  std::string for_tenants;  // In place of the message of a kConflict that tells of others.
};

template <class T = void>
using Outcome = tl::expected<T, Refusal>;

// Called exactly once, perhaps before the request returns, unless the controller is destroyed.
template <class T = void>
using Done = std::function<void(Outcome<T>)>;

// Of a restore from a file.
struct BackupSource {
  std::string tenant;  // Those of the guest that was backed up.
  std::string name;
  std::string salvaged;                 // See api::Provenance.
  std::set<std::string> given_secrets;  // The labels of those that are not the file's.
};

// Of a restore from the archive.
struct RestoredFrom {
  WallTime started;               // The last guest of the succession.
  std::optional<WallTime> as_of;  // An archiver of format 4 does not say.
  bool may_lack_replies = false;  // Later ones, by a verdict of "short".
};

struct Deployment {
  GuestSpec spec;  // The controller fills in `id`, `born`, the module and, if empty, `seed`.
  Bytes wasm;      // The caller has checked that it loads.
  std::vector<HostId> on;               // Empty to let the controller choose,
  std::optional<GatewayId> gateway;     // and likewise.
  std::shared_ptr<const Bytes> origin;  // For a restore, the backup's state. It is checked too.
  std::optional<BackupSource> file;
  std::vector<std::string> left_out;   // By Withdrawals.
  Format least_format = kOldestLabel;  // That the cluster must have for that state and the module.
  Actor by;                  // The operator is held to no quota but a tenant's number of guests.
  std::string caller_token;  // The text of a new one. It is not stored.
  std::optional<GuestId> replaces;     // The guest of that name, which the Stopper holds.
  std::optional<Duration> doubt_left;  // Of its predecessor: see common/model/doubt_of_keys.h.
  std::optional<uint64_t> lot;         // So that it draws the seats that its rehearsal did.
  std::optional<WallTime> as_of;       // The moment of a state from the archive, for the history.
  // Optional. Called before a refusal that another `origin_source` might avoid.
  std::function<void()> on_undelivered;
};

// What the operator has laid down for every guest that a tenant starts. It may narrow `spec`. A
// successor may keep what the guest that it replaces has.
using HouseCheck = std::function<Outcome<>(GuestSpec& spec, const GuestSpec* replaced)>;

struct ArchiveRestore {
  std::string name;
  std::optional<GuestId> succession;  // Empty for the last that had the name.
  bool replace = false;               // The original may still be listed here.
  bool force = false;                 // One archiver will do.
  std::optional<WallTime> until;      // For a fork.
  Actor by;
  bool accepts_loss = false;  // Of replies that the archive may lack.
};

// Of a cluster that was lost.
struct ArchivedGuest {
  std::string name;
  GuestId succession;
};

struct UpgradeOrder {
  // A caller that has lost the answer may send the same order again, and it is carried out once.
  std::string id;
  GuestSpec from;   // The guest as it was when the order was checked.
  Upgrade upgrade;  // The controller fills in its number and, with `wasm`, its module.
  Bytes wasm;       // Empty to keep the module. The caller has checked that it loads.
  Actor by;
  Format least_format = kOldestLabel;  // That the cluster must have for the module.
};

// To the token of a tenant, or of a guest's callers. At most two work at a time.
struct TokenChange {
  enum class Kind {
    kReplace,     // Only the new one works. With no new one, none does.
    kOverlap,     // The newest so far works too,
    kEndOverlap,  // until this.
    kFormer,      // Nothing changes, but the guest's callers once had this one.
  };

  Kind kind = Kind::kReplace;
  std::string hash;
  std::string text;  // Of a callers' token. It is not stored.
  // See api::CallerTokenRequest.
  bool keeps_overlap = false;
  bool keeps_closed = false;

  // The hashes that work afterwards. Both lists have the newest first.
  std::vector<std::string> applied_to(std::vector<std::string> hashes) const;
  // For the history.
  std::string describe() const;
};

struct RebuildOrder {
  bool dry_run = false;
  std::set<HostId> lost;     // Their disks are gone for good.
  std::set<GuestId> forced;  // These are to be rebuilt even without a proof.
  Actor by;
  std::string guest;  // If not empty, only this quarantined guest is repaired.
};

// Of one guest that hosts keep and etcd did not list.
struct RebuildVerdict {
  enum class Kind {
    kRebuilt,
    kPending,  // It can be rebuilt, but this was a dry run, or modules are on their way: repeat.
    kRefused,
  };

  GuestId guest;
  std::string name;
  std::string tenant;
  Kind kind = Kind::kRefused;
  bool forced = false;  // Acknowledged inputs may be missing.
  std::vector<HostId> seats;
  std::string reason;  // For a refusal, with what the operator can do.
};

struct RebuildReport {
  std::vector<HostId> answered;
  std::vector<RebuildVerdict> guests;
};

struct HostStatus {
  cluster::HostRecord record;
  bool up = false;
  bool draining = false;  // It is drained once it has no replicas.
  uint32_t replicas = 0;
  std::vector<KeptReplica> kept;
  bool drained_by_roll = false;
};

struct GatewayStatus {
  cluster::GatewayRecord record;
  bool up = false;
  uint32_t guests = 0;
};

struct ArchiverStatus {
  cluster::ArchiverRecord record;
  bool up = false;
  uint64_t guests = 0;
  uint64_t bytes = 0;
  bool is_refilling = false;
  bool awaits_first_refill = false;
  bool counts = false;
  std::vector<std::string> unheard;
};

struct ControllerStatus {
  cluster::ControllerRecord record;
  bool up = false;
  bool leader = false;
};

// Where the rules that keep tenants apart do not hold for a guest: see placement/tenant_rules.h.
struct GuestYields {
  std::vector<HostId> meets_own_on;
  std::vector<std::string> covered_by;
  std::vector<HostId> shares_gateway_on;

  bool operator==(const GuestYields&) const = default;
};

struct AdminPort {
  std::string node;
  std::string url;
};

struct GuestStatus {
  GuestSpec spec;  // Its seed is secret: show it to nobody.
  Assignment assignment;
  std::string gateway_url;
  AdminPort gateway_admin;
  std::vector<AdminPort> voter_admins;  // Of the hosts whose replicas vote.
  bool displaced = false;  // Its tenant has a dedicated gateway, but it is on a shared one.
  GuestState state = GuestState::kRecovering;
  std::string reason;                   // It may name hosts, so it is not for tenants,
  std::string halt_reason;              // but this is: why the guest trapped or exited.
  std::vector<ReplicaReport> replicas;  // The seats that count, in order, then any learner.
  bool needs_standby = false;
  bool lacks_standby_host = false;                   // It needs one, and no host can be that.
  ReplicaState standby = ReplicaState::kCatchingUp;  // If the assignment has one.
  ReplicaState reserve = ReplicaState::kCatchingUp;  // The same.
  uint16_t snapshot_mib = 0;
  GuestCounters counters;  // `slips` and `rebuilds` count from the deployment, not the epoch.
  Duration deadline{};
  Duration deadline_needed{};
  unsigned rung = 0;
  unsigned slowdown = 0;
  // By the timetable that its last slowdown set, and not by the latest report, which one host can
  // bring forward. So this is for tenants too.
  bool slowed = false;
  bool suspended = false;  // See KeptReplicas.
  Duration slip_debt{};
  LeakCount leak;
  GuestYields yields;
  Format format = kOldestFormat;  // Of its log.
  uint8_t key_fill_percent = 0;
  bool keys_went_to_disk = false;
  uint64_t crashes = 0;
  DataFill data_fill;
  GuestWait wait = GuestWait::kNothing;
  DroppedWork dropped;
  std::vector<std::string> left_out;          // Only in the answer to a restore.
  std::optional<RestoredFrom> restored_from;  // Likewise, if that is from the archive.
  bool is_quarantined = false;                // Then only `spec` and `reason` say anything.
  ArchiveReport archive;
};

struct QuotaStatus {
  std::string tenant;
  uint32_t max_guests = 0;
  uint32_t free_shares = 0;
  uint32_t free_shares_in_debt = 0;
};

struct QuotaUse {
  const QuotaKind* kind = nullptr;
  uint64_t most = 0;
  std::optional<uint64_t> used;  // By all guests, or by the one that has most. Empty for a rate.
};

struct DamagedRecord {
  std::string key;
  std::string damage;
  std::string remedy;
};

struct Status {
  std::vector<HostStatus> hosts;
  std::vector<GatewayStatus> gateways;
  std::vector<ControllerStatus> controllers;
  std::vector<ArchiverStatus> archivers;
  std::vector<GuestStatus> guests;  // By name.
  std::vector<QuotaStatus> quotas;
  // Guests with a seat that no host could take over now. Above zero, the cluster lacks spare room.
  uint32_t guests_without_spare = 0;
  std::string site;         // See cluster/membership/site_id.h.
  Duration etcd_silence{};  // See CommitChain::silence().
  Format format = kOldestFormat;
  uint32_t spare_machines = 0;  // See placement::SpareRoom.
  uint32_t spare_zones = 0;
  uint32_t zones = 0;
  uint32_t guests_sharing_a_zone = 0;
  std::vector<DamagedRecord> damaged_records;
};

template <class... Arguments>
[[nodiscard]] tl::unexpected<Refusal> refuse(Refusal::Kind kind,
                                             fmt::format_string<Arguments...> format,
                                             Arguments&&... arguments) {
  return tl::unexpected(Refusal{kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Also for another tenant's guest, which must not be told from one that does not exist.
[[nodiscard]] inline tl::unexpected<Refusal> no_such_guest(const std::string& name) {
  return refuse(Refusal::Kind::kNotFound, "there is no guest named {}: see `tercet status`", name);
}

inline tl::unexpected<Refusal> is_being_stopped(const std::string& name) {
  return refuse(Refusal::Kind::kNotYet, "{} is being stopped: try again", name);
}

inline tl::unexpected<Refusal> was_stopped_meanwhile(const std::string& name) {
  return refuse(Refusal::Kind::kUndone, "{} was stopped meanwhile, so it is not replaced", name);
}

inline tl::unexpected<Refusal> is_quarantined(const std::string& name) {
  return refuse(Refusal::Kind::kConflict,
                "the record of {0} is damaged: the operator must run `tercet rebuild {0}` first",
                name);
}

inline tl::unexpected<Refusal> room_is_spare() {
  return refuse(Refusal::Kind::kNoRoom,
                "the room that is left is kept for replacements: add hosts");
}

inline tl::unexpected<Refusal> no_room_for_standby() {
  return refuse(
      Refusal::Kind::kNoRoom,
      "a guest with --replicas 4, or with more than the default limits, needs a fourth host, "
      "and none can take it: keep to the defaults, or have the operator add a host on a fourth "
      "machine");
}

inline tl::unexpected<Refusal> dedicated_to_another(const GatewayId& gateway) {
  return refuse(Refusal::Kind::kConflict, "{} is dedicated to another tenant: see `tercet status`",
                gateway);
}

}  // namespace tercet::controller
