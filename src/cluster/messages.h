// What a node and the leading controller say to each other. Every message states facts, not
// events, and is repeated: any may be lost with its link.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "model/assignment.h"
#include "runtime/store.h"

namespace tercet::cluster {

constexpr uint32_t kLinkFormat = 1;

enum class Role : uint8_t { kHost, kGateway, kController };

// Only a gateway's silence sets off a failover, so only gateways need to be quick.
constexpr Duration heartbeat_period(Role role) { return role == Role::kGateway ? 100ms : 500ms; }
constexpr Duration silence_limit(Role role) { return role == Role::kGateway ? 700ms : 1500ms; }

// The first message on a link.
struct Hello {
  uint32_t format = kLinkFormat;
  Role role = Role::kHost;
  std::string id;
  uint64_t incarnation = 0;

  TERCET_FIELDS(format, role, id, incarnation)
};

struct Heartbeat {
  Store::Revision revision = 0;  // How far the node has followed etcd.
  bool leaving = false;          // It is shutting down, and wants no more guests.

  TERCET_FIELDS(revision, leaving)
};

// From a gateway.
struct Reports {
  std::vector<GuestReport> guests;

  TERCET_FIELDS(guests)
};

// To a gateway: refuse this guest's new inputs, and finish the others.
// From a gateway: that is done, and the guest will serve again only in a new epoch.
struct Quiesce {
  GuestId guest;
  Epoch epoch;

  TERCET_FIELDS(guest, epoch)
};

// The leader's answer to a heartbeat.
struct Echo {
  Store::Revision term = 0;  // Of its election. A new term begins with no reports.
  bool registered = false;   // The leader has seen this very process's record.
  bool behind = false;       // The node should have seen a change in etcd by now.

  TERCET_FIELDS(term, registered, behind)
};

using ToLeader = std::variant<Hello, Heartbeat, Reports, Quiesce>;
using FromLeader = std::variant<Echo, Quiesce>;

}  // namespace tercet::cluster
