// What a node and a controller say to each other. One that does not lead only takes heartbeats and
// answers them. Every message states facts, not events: any may be lost with its link.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "cluster/records/module_messages.h"
#include "common/base/identity.h"
#include "common/model/assignment.h"
#include "common/model/holding.h"
#include "common/runtime/store.h"

namespace tercet::cluster {

constexpr uint32_t kLinkFormat = 7;

// A host's silence alone sets off nothing, so the many hosts need not be quick.
constexpr Duration heartbeat_period(Role role) { return role == Role::kHost ? 500ms : 100ms; }
constexpr Duration silence_limit(Role role) { return role == Role::kGateway ? 700ms : 1500ms; }

// A node sends no more until one of them is answered.
constexpr int kDeafAfterBeats = 6;

// The first message on a link.
struct Hello {
  uint32_t format = kLinkFormat;
  Role role = Role::kHost;
  std::string id;
  uint64_t incarnation = 0;

  TERCET_FIELDS(format, role, id, incarnation)
};

// In its place, from a host that wants the link for its calls to etcd: see proxy_messages.h.
struct ProxyHello {
  uint32_t format = kLinkFormat;
  std::string host;

  TERCET_FIELDS(format, host)
};

// Likewise, from a host that fetches a module that was just uploaded: see module_server.h.
struct ModuleHello {
  TERCET_FIELDS()
};

// A node's own measure of how hard it is pressed. The times are totals since it started.
struct Effort {
  // A host's: its threads' time on a core or waiting for one, over the cores that it may use.
  Duration busy{};
  // A host's threads waited for a core, or a gateway missed ticks.
  Duration waited{};
  GuestId busiest;  // Of a host's guests, since its last heartbeat. Zero if none ran.

  TERCET_FIELDS(busy, waited, busiest)
};

struct Heartbeat {
  Store::Revision revision = 0;  // How far the node has followed etcd.
  // It wants to be rid of its guests: a gateway that is shutting down, or a host whose disk hangs.
  bool leaving = false;
  Duration sent_at{};  // By the node's own clock.
  Effort effort;

  TERCET_FIELDS(revision, leaving, sent_at, effort)
};

// From format 5 on, twice a second: see controller/state/agreed_calendar.h.
struct CalendarReading {
  WallTime now;

  TERCET_FIELDS(now)
};

// From a gateway.
struct Reports {
  std::vector<GuestReport> guests;
  Duration sent_at{};  // By the gateway's own clock.

  TERCET_FIELDS(guests, sent_at)
};

// From a gateway: these logs are saved so far, but on two seats alone. It goes
// to every controller, since the leader may be lost with the gateway. Nothing waits for it.
struct SavedMarks {
  struct Of {
    GuestId guest;
    SavedMark saved;

    TERCET_FIELDS(guest, saved)
  };
  std::vector<Of> guests;

  TERCET_FIELDS(guests)
};

// From a gateway: its last kDeafAfterBeats heartbeats have had no answer, so it
// falls silent. It has been of no use to its guests since the first of them.
struct Deaf {
  TERCET_FIELDS()
};

// To a gateway: refuse this guest's new inputs, and finish the others.
// From a gateway: that is done, and the guest is ready for a new epoch.
struct Quiesce {
  GuestId guest;
  Epoch epoch;

  TERCET_FIELDS(guest, epoch)
};

// From a gateway: it has seen the planned move that begins this epoch, and no
// client of the guest waits for it any more. The leader passes that on to the new gateway.
struct LetGo {
  GuestId guest;
  Epoch epoch;

  TERCET_FIELDS(guest, epoch)
};

// To a gateway that was cut off from these hosts, every second: ping them.
// From that gateway: each has answered since it was last asked.
struct PingHosts {
  std::vector<Member> hosts;

  TERCET_FIELDS(hosts)
};

// From a gateway, from format 4 on, ten times a second for as long as there are any: these hosts
// have given it no timely answer: see kPingPatience.
struct UnreachedHosts {
  std::vector<HostId> hosts;

  TERCET_FIELDS(hosts)
};

// From format 4 on, with each heartbeat to a controller that answers promptly: the leader does not.
struct LeaderIsLate {
  Store::Revision term = 0;

  TERCET_FIELDS(term)
};

// The answer to a heartbeat. A new leader also sends one unasked.
struct Echo {
  Store::Revision term = 0;  // Of its election, or zero. A new term begins with no reports.
  bool registered = false;   // The controller has seen this very process's record.
  bool behind = false;       // The node should have seen a change in etcd by now.
  uint8_t format = number_of(kOldestFormat);  // The cluster's.

  TERCET_FIELDS(term, registered, behind, format)
};

// Records that the leader has just committed, of those that the node follows. The node's own watch
// will bring them too, but not soon if its member of etcd was on the machine that failed.
struct News {
  Store::Revision revision = 0;
  std::vector<Store::Item> records;  // Never deletions.

  TERCET_FIELDS(revision, records)
};

// From a host: the weight of the snapshots that it is sending and receiving.
// To a host: that of the other hosts on its machine. See host::TransferBudget.
struct TransferWeight {
  uint32_t weight = 0;

  TERCET_FIELDS(weight)
};

// The next four are for a rebuild. To a host: what does your disk keep that etcd does not list?
struct WantHoldings {
  uint64_t nonce = 0;

  TERCET_FIELDS(nonce)
};

struct Holdings {
  uint64_t nonce = 0;
  std::vector<ReplicaOnDisk> replicas;
  std::vector<std::string> modules;

  TERCET_FIELDS(nonce, replicas, modules)
};

// To a host: send one chunk of a module, as module_download.h cuts them.
struct WantChunk {
  std::string module;
  uint32_t number = 0;

  TERCET_FIELDS(module, number)
};

struct Chunk {
  std::string module;
  uint32_t number = 0;
  Bytes bytes;

  TERCET_FIELDS(module, number, bytes)
};

// From format 4 on, between the leader and a host or a gateway, either way: see env_encryption.h.
struct EnvKeys {
  static constexpr Duration kRetry = 250ms;

  struct Given {
    GuestId guest;
    Bytes key;

    TERCET_FIELDS(guest, key)
  };
  std::vector<Given> given;
  std::vector<GuestId> wanted;

  TERCET_FIELDS(given, wanted)
};

// From a gateway, to a leader that knows format 6: is etcd an old copy?
// To that gateway: its routes agree with the register from this revision on. Zero if that is not
// known yet. See controller/recovery/etcd_voucher.h.
struct Vouch {
  Store::Revision from = 0;

  TERCET_FIELDS(from)
};

using ToController =
    std::variant<Hello, Heartbeat, Reports, Quiesce, Holdings, Chunk, ProxyHello, TransferWeight,
                 LetGo, SavedMarks, Deaf, PingHosts, UnreachedHosts, LeaderIsLate, EnvKeys,
                 ModuleHello, ModuleReport, CalendarReading, Vouch>;
using FromController = std::variant<Echo, Quiesce, News, WantHoldings, WantChunk, TransferWeight,
                                    LetGo, PingHosts, EnvKeys, ModuleOrder, Vouch>;

}  // namespace tercet::cluster
