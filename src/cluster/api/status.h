// What the management API says of a cluster. Each struct is the JSON object of the same fields.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/api/archive.h"
#include "common/base/fields.h"
#include "common/spec/shard.h"
#include "common/spec/slips.h"

namespace tercet::api {

// What every kind of node has.
struct NodeView {
  std::string id;
  std::string machine;
  int64_t pid = 0;
  std::string state;  // "up" or "down"; a host may also be "draining" or "drained".
  std::string admin_url;
  uint8_t newest_format = 0;  // That its release knows.
  std::string zone;           // Empty if it has none.
  std::string release;        // Empty before 0.4.0.
};

// On a host's disk, and served to nobody, because etcd does not list it or is older than it.
struct KeptReplicaView {
  uint64_t id = 0;   // The guest's.
  std::string name;  // Empty if the disk does not say.

  TERCET_FIELDS(id, name)
};

struct HostView : NodeView {
  std::string address;  // Of its link listener.
  std::string data_dir;
  uint32_t slots = 0;
  uint32_t replicas = 0;
  std::vector<KeptReplicaView> kept;
  bool drained_by_roll = false;

  TERCET_FIELDS(id, machine, zone, pid, state, admin_url, release, newest_format, address, data_dir,
                slots, replicas, kept, drained_by_roll)
};

struct GatewayView : NodeView {
  std::string url;
  uint32_t guests = 0;
  std::string tenant;  // To which it is dedicated, if any.

  TERCET_FIELDS(id, machine, zone, pid, state, admin_url, release, newest_format, url, guests,
                tenant)
};

struct ArchiverView : NodeView {
  std::string set;
  std::string tenant;  // To which its set is dedicated, if any.
  uint64_t guests = 0;
  uint64_t bytes = 0;
  bool refilling = false;  // It may lack a stopped guest, or history, that another of its set has.
  uint32_t set_size = 0;
  bool counts = true;                // It is up, and has heard its peers since it started.
  std::vector<std::string> unheard;  // Those that it waits for.

  TERCET_FIELDS(id, machine, zone, pid, state, admin_url, release, newest_format, set, tenant,
                guests, bytes, refilling, set_size, counts, unheard)
};

struct ControllerView : NodeView {
  bool leader = false;

  TERCET_FIELDS(id, machine, zone, pid, state, admin_url, release, newest_format, leader)
};

struct ReplicaView {
  std::string host;
  std::string state;  // "voting", "slow", "catching-up", "stalled" or "down".
  double lag_ms = 0;
  bool learner = false;   // Under construction beside the seats, which are listed first.
  bool newcomer = false;  // The old name of `learner`, for those who read it.
  bool late = false;      // It often misses a deadline that its peers meet.

  TERCET_FIELDS(host, state, lag_ms, learner, newcomer, late)
};

// All that is ever shown of a GuestSecret.
struct SecretView {
  std::string kind;
  std::string name;
  std::optional<double> expires;  // In Unix time.

  TERCET_FIELDS(kind, name, expires)
};

// All that a tenant may know: nothing here tells more of a host than the guest's slips have.
struct TenantGuestView {
  std::string name;
  std::string tenant;
  std::string url;
  std::string host_name;  // Empty if it has none of its own.
  // "starting", "serving" or "halted". The operator is also told "recovering" and "paused".
  std::string state;
  std::string reason;
  std::string timing;
  std::string release;
  std::string module;     // The SHA-256 of its WebAssembly file.
  uint64_t revision = 0;  // The number of the upgrade that it runs, or 0.
  bool upgrading = false;
  bool slowed =
      false;  // Its work has taken longer than its clock says, so its speed is cut for now.
  bool awaits_review = false;
  std::string hold = kHolds[0];
  std::vector<SecretView> secrets;
  std::vector<std::string> left_out;  // By the restore that this answers, as withdrawn since.
  std::string
      restored_from;     // Which guest and moment that brought back from the archive, in words.
  std::string instance;  // Tells it from other guests that have had its name, and says no more.
  std::string feed;      // Its URL, or empty. UsageView says how that stands.
  std::optional<Shard> shard;

  TERCET_FIELDS(name, tenant, url, host_name, state, reason, timing, release, module, revision,
                upgrading, slowed, awaits_review, hold, secrets, left_out, restored_from, instance,
                feed, shard)
};

// Where placement has had to yield in keeping tenants apart. All are empty if it has not.
struct YieldsView {
  std::vector<std::string> meets_own_on;       // Hosts that have another guest of its tenant.
  std::vector<std::string> covered_by;         // Other tenants with guests on two of its hosts.
  std::vector<std::string> shares_gateway_on;  // Hosts with another tenant's guest of its gateway.

  TERCET_FIELDS(meets_own_on, covered_by, shares_gateway_on)
};

struct SlipCountView {
  std::string kind;
  uint64_t slips = 0;

  TERCET_FIELDS(kind, slips)
};

// The counts, but for `slips` and `rebuilds`, start again with each epoch. See GuestCounters.
struct GuestView : TenantGuestView {
  uint64_t id = 0;  // It tells of the cluster's other deployments, so it is not for tenants.
  std::string gateway;
  bool displaced = false;  // Its tenant has a dedicated gateway, but it is on a shared one.
  uint64_t epoch = 0;
  uint32_t seats = 0;
  std::vector<ReplicaView> replicas;  // Without the fourth.
  std::string standby;  // The host of its fourth replica, with a seat or not. May be empty.
  // "ready", "catching-up", "stalled" or "down". Without one: "unneeded", "awaited" or "no-host".
  std::string standby_state;
  std::string reserve;  // The host that races its learner, and how that stands. May be empty.
  std::string reserve_state;
  uint32_t snapshot_mib = 0;
  uint64_t requests = 0;
  uint64_t replies = 0;
  uint64_t refused = 0;
  uint64_t batches = 0;
  uint64_t late_medians = 0;
  uint64_t missed_ticks = 0;
  uint64_t slips = 0;
  std::vector<SlipCountView> slips_by_kind;  // Those of which it has had any.
  uint32_t slips_left = 0;                   // Before it is beyond its budget,
  uint32_t slip_budget = 0;                  // of this many.
  double debt_s = 0;                         // How long its slips will take to pay off.
  double one_host_bits = 0;                  // See LeakCount.
  double bits_owed = 0;
  unsigned least_rung = 0;        // That those allow.
  double deadline_ms = 0;         // On rung 0.
  double deadline_needed_ms = 0;  // See GuestReport.
  unsigned rung = 0;
  unsigned slowdown = 0;                // How often its speed is cut by a sixth.
  bool suspended = false;               // A host has a later replica of it than etcd knows of.
  std::optional<LeakBound> leak_bound;  // Empty if it has no schedule, and so no bound.
  bool stopping = false;                // It is held for its stop, and not for a review.
  uint64_t divergences = 0;
  std::string last_diverged;  // The host.
  uint64_t rebuilds = 0;
  double longest_pause_ms = 0;
  std::vector<uint64_t> latencies;  // Replies in each bucket of ClusterView::latency_bounds_ms.
  double counted_for_ms = 0;
  YieldsView yields;
  uint8_t format = 0;             // Of its log, and of its snapshots from the next on.
  uint8_t clock_format = 0;       // Whose costs its clock has.
  uint32_t key_fill_percent = 0;  // Of its room for idempotency keys that are no UUIDv7.
  uint64_t crashes = 0;           // Those that cost only their request, in all epochs.
  uint8_t data_used_percent = 0;  // Of its --data-mib.
  bool store_full = false;        // Only the reserve is left.
  std::string waiting;            // What its program is waiting for, and what to do about that.
  uint64_t crashes_that_dropped_work = 0;  // These two are DroppedWork's.
  uint64_t dropped_results = 0;
  GuestArchiveView archive;

  TERCET_FIELDS(name, id, tenant, url, host_name, state, reason, timing, release, module, revision,
                key_fill_percent, upgrading, slowed, gateway, displaced, epoch, seats, replicas,
                standby, standby_state, reserve, reserve_state, snapshot_mib, requests, replies,
                refused, batches, late_medians, missed_ticks, slips, slips_by_kind, slips_left,
                slip_budget, debt_s, one_host_bits, deadline_ms, rung, slowdown, suspended,
                stopping, bits_owed, least_rung, leak_bound, divergences, last_diverged, rebuilds,
                longest_pause_ms, latencies, counted_for_ms, yields, format, clock_format, crashes,
                data_used_percent, store_full, waiting, crashes_that_dropped_work, dropped_results,
                archive, awaits_review, hold, secrets, left_out, restored_from, instance, feed,
                deadline_needed_ms, shard)
};

// A tenant has as many shares of slips as it has lately run guests at once.
struct QuotaView {
  std::string tenant;
  uint32_t guests = 0;
  uint32_t max_guests = 0;
  uint32_t shares = 0;
  uint32_t free_shares_in_debt = 0;
  std::optional<LeakBound> leak_bound;  // Of all its shares. Empty if one of its guests has none.

  TERCET_FIELDS(tenant, guests, max_guests, shares, free_shares_in_debt, leak_bound)
};

struct EtcdHealthView {
  std::string endpoint;
  std::string fault;  // Empty if it is healthy.

  TERCET_FIELDS(endpoint, fault)
};

// A key of etcd whose value cannot be used.
struct DamagedRecordView {
  std::string key;
  std::string damage;
  std::string remedy;

  TERCET_FIELDS(key, damage, remedy)
};

struct ClusterView {
  std::vector<HostView> hosts;
  std::vector<GatewayView> gateways;
  std::vector<ControllerView> controllers;  // The leader is always among them.
  std::vector<GuestView> guests;
  std::vector<QuotaView> quotas;  // Of the tenants that have guests, debts or a quota of their own.
  uint32_t guests_without_spare = 0;      // That the wrong host or machine would leave paused.
  std::vector<double> latency_bounds_ms;  // The last bucket has no bound.
  double etcd_silence_ms = 0;             // Since etcd last confirmed a write of the leader's.
  uint8_t format = 0;                     // The newest that is in use.
  // How many could be lost, one after another, with room for all their replicas elsewhere.
  uint32_t spare_machines = 0;
  uint32_t spare_zones = 0;
  uint32_t zones = 0;                  // That have hosts.
  uint32_t guests_sharing_a_zone = 0;  // With two seats in one.
  std::vector<DamagedRecordView> damaged_records;

  std::vector<ArchiverView> archivers;
  std::string site;  // Each new etcd has another.

  // It was read from a TenantView.
  bool is_for_tenant() const { return controllers.empty(); }

  TERCET_FIELDS(hosts, gateways, controllers, guests, quotas, guests_without_spare,
                latency_bounds_ms, etcd_silence_ms, format, spare_machines, spare_zones, zones,
                guests_sharing_a_zone, damaged_records, archivers, site)
};

struct TenantView {
  std::vector<TenantGuestView> guests;
  std::string site;

  TERCET_FIELDS(guests, site)
};

// A node, in the form of Prometheus's HTTP service discovery.
struct ScrapeTarget {
  struct Labels {
    std::string scheme;
    std::string path;  // With a viewer's token that only this node takes.
    std::string role;
    std::string node;
    std::string machine;
    std::string zone;

    TERCET_FIELDS(scheme, path, role, node, machine, zone)
  };
  std::vector<std::string> targets;
  Labels labels;

  TERCET_FIELDS(targets, labels)
};

// One voted write to stdout or stderr.
struct LogEntry {
  uint64_t number = 0;
  int64_t at_ns = 0;  // Virtual time.
  std::string text;
  std::string cursor;  // To ask for what follows it, as ?after=CURSOR.
  uint64_t lost = 0;   // How many entries just before it are no longer kept.

  TERCET_FIELDS(number, at_ns, text, cursor, lost)
};

struct ProposalView {
  std::string host;
  int64_t time_ns = 0;

  TERCET_FIELDS(host, time_ns)
};

// A batch's delivery time, and the proposals of which it is the median. All times are virtual.
struct DecisionView {
  uint64_t batch = 0;
  int64_t anchor_ns = 0;
  int64_t time_ns = 0;
  std::vector<ProposalView> proposals;

  TERCET_FIELDS(batch, anchor_ns, time_ns, proposals)
};

// The slips that a guest would have had in this epoch, at each of `deadlines_ms`.
struct DeadlineTrialsView {
  struct Without {
    std::string host;
    std::vector<uint64_t> slips;

    TERCET_FIELDS(host, slips)
  };

  double tick_ms = 0;
  double delay_ms = 0;
  double deadline_ms = 0;
  double slip_refill_ms = 0;
  uint64_t epoch = 0;
  double counted_for_ms = 0;
  uint64_t steps = 0;
  uint64_t late_steps = 0;  // The slips of that kind that it really had.
  std::vector<double> deadlines_ms;
  std::vector<uint64_t> as_it_was;
  std::vector<Without> without;  // For each seat, had it been silent.

  TERCET_FIELDS(tick_ms, delay_ms, deadline_ms, slip_refill_ms, epoch, counted_for_ms, steps,
                late_steps, deadlines_ms, as_it_was, without)
};

// One process's totals since it started. What does not apply to its role is zero.
struct NodeCounters {
  std::string id;
  std::string role;          // "host", "gateway", "controller" or "etcd".
  uint64_t incarnation = 0;  // Differs after a restart, when the totals begin again.
  double cpu_seconds = 0;    // User and system, all threads.
  uint64_t resident_bytes = 0;
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t proposal_frames = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t replicas = 0;
  uint64_t syncs = 0;
  uint64_t log_bytes = 0;
  uint64_t snapshot_bytes_supplied = 0;

  TERCET_FIELDS(id, role, incarnation, cpu_seconds, resident_bytes, frames_sent, frames_received,
                proposal_frames, bytes_sent, bytes_received, replicas, syncs, log_bytes,
                snapshot_bytes_supplied)
};

}  // namespace tercet::api
