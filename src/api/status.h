// What the management API says of a cluster. Each struct is the JSON object of the same fields.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/fields.h"

namespace tercet::api {

// What every kind of node has.
struct NodeStatus {
  std::string id;
  std::string machine;
  int64_t pid = 0;
  std::string state;  // "up" or "down"; a host may also be "draining" or "drained".
  std::string admin_url;
};

struct HostStatus : NodeStatus {
  std::string data_dir;
  uint32_t slots = 0;
  uint32_t replicas = 0;

  TERCET_FIELDS(id, machine, pid, state, admin_url, data_dir, slots, replicas)
};

struct GatewayStatus : NodeStatus {
  std::string url;

  TERCET_FIELDS(id, machine, pid, state, admin_url, url)
};

struct ControllerStatus : NodeStatus {
  bool leader = false;

  TERCET_FIELDS(id, machine, pid, state, admin_url, leader)
};

struct ReplicaStatus {
  std::string host;
  std::string state;  // "voting", "slow", "catching-up" or "down".
  double lag_ms = 0;
  bool newcomer = false;  // Under construction beside the seats, which are listed first.

  TERCET_FIELDS(host, state, lag_ms, newcomer)
};

// All that a tenant may know: nothing here depends on a host, a neighbour or their load.
struct TenantGuestStatus {
  std::string name;
  uint64_t id = 0;
  std::string tenant;
  std::string url;
  std::string state;  // "starting", "recovering", "serving", "paused" or "halted".
  std::string reason;
  std::string timing;
  std::string release;

  TERCET_FIELDS(name, id, tenant, url, state, reason, timing, release)
};

// The counts start again with each epoch. See GuestCounters.
struct GuestStatus : TenantGuestStatus {
  std::string gateway;
  uint64_t epoch = 0;
  std::vector<ReplicaStatus> replicas;
  uint64_t requests = 0;
  uint64_t replies = 0;
  uint64_t refused = 0;
  uint64_t batches = 0;
  uint64_t late_medians = 0;
  uint64_t missed_ticks = 0;
  uint64_t divergences = 0;
  uint64_t rebuilds = 0;
  double longest_pause_ms = 0;

  TERCET_FIELDS(name, id, tenant, url, state, reason, timing, release, gateway, epoch, replicas,
                requests, replies, refused, batches, late_medians, missed_ticks, divergences,
                rebuilds, longest_pause_ms)
};

struct Status {
  std::vector<HostStatus> hosts;
  std::vector<GatewayStatus> gateways;
  std::vector<ControllerStatus> controllers;
  std::vector<GuestStatus> guests;

  TERCET_FIELDS(hosts, gateways, controllers, guests)
};

struct TenantStatus {
  std::vector<TenantGuestStatus> guests;

  TERCET_FIELDS(guests)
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
