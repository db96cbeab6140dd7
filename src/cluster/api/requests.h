// What can be asked of the management API and of a node's admin port, as JSON objects.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/spec/spec.h"

namespace tercet::api {

// A trace is downloaded this much at a time. A shorter piece is the last.
constexpr size_t kTracePiece = 4 << 20;

// Changes to a Timing. A guest's are to its cluster's, and a cluster's to the defaults.
struct Pacing {
  std::optional<double> tick_ms;
  std::optional<double> delay_ms;
  std::optional<double> grace_ms;
  std::optional<double> deadline_ms;
  std::optional<uint32_t> slip_burst;
  std::optional<double> slip_refill_ms;

  bool changes_anything() const {
    return tick_ms || delay_ms || grace_ms || deadline_ms || slip_burst || slip_refill_ms;
  }
  TERCET_FIELDS(tick_ms, delay_ms, grace_ms, deadline_ms, slip_burst, slip_refill_ms)
};

// Certificates, and perhaps a key, for the calls to one origin.
struct OriginPem {
  std::string origin;  // May be empty, if the guest may call only one by HTTPS.
  std::string pem;

  bool operator==(const OriginPem&) const = default;
  TERCET_FIELDS(origin, pem)
};

// One that the guest's program reads.
struct NamedSecret {
  std::string name;
  std::string base64;

  bool operator==(const NamedSecret&) const = default;
  TERCET_FIELDS(name, base64)
};

// In a list of what to unset: all that the same request does not set.
constexpr char kUnsetAll[] = "*";

// What is left out stays as it is, or has its default.
struct PartnerChanges {
  std::optional<uint32_t> open_calls;
  std::optional<double> reply_timeout_s;
  std::vector<OriginPem> client_certs;
  std::vector<OriginPem> call_authorities;
  std::vector<std::string> unset_client_certs;  // Origins.
  std::vector<std::string> unset_call_authorities;
  std::vector<NamedSecret> secrets;
  std::vector<std::string> unset_secrets;
  std::optional<bool> overlap;
  std::optional<std::string> feed;  // A URL, or empty for none.

  bool operator==(const PartnerChanges&) const = default;
  TERCET_FIELDS(open_calls, reply_timeout_s, client_certs, call_authorities, unset_client_certs,
                unset_call_authorities, secrets, unset_secrets, overlap, feed)
};

// A GuestSpec as its tenant writes it.
struct DeployRequest : Pacing {
  std::string name;
  std::string tenant;  // Only the operator may choose.
  std::vector<std::string> env;
  std::vector<std::string> on;        // Hosts. Only the operator may choose.
  std::string gateway;                // Likewise.
  std::string timing = "anchored";    // Or "paper" or "none".
  std::string release = "scheduled";  // Or "at-once".
  uint32_t replicas = kSeats;
  uint32_t mips = GuestSpec{}.mips;
  uint32_t memory_mib = GuestSpec{}.memory_mib;
  uint32_t data_mib = GuestSpec{}.data_mib;
  std::string data_path = GuestSpec{}.data_path;
  uint32_t rate_limit = GuestSpec{}.rate_limit;
  uint32_t bandwidth_mib = GuestSpec{}.bandwidth_mib;
  uint32_t key_limit = GuestSpec{}.key_limit;
  uint32_t key_history = GuestSpec{}.key_history;
  double key_lifetime_s = to_seconds(GuestSpec{}.key_lifetime);
  std::vector<std::string> allowed_calls;
  std::vector<std::string> idempotent_origins;
  PartnerChanges partners;
  std::string caller_token;  // Callers must present it as a bearer token. Only its hash is kept.
  std::vector<std::string> credential_headers;
  std::vector<std::string> ignored_headers;
  std::vector<std::string> key_scope;
  bool restart_on_crash = false;
  bool listen = false;
  bool machine_code = false;
  std::string host_name;
  bool protect = false;
  std::string archive = "calls";  // Or "all".
  uint32_t retention_hours = 0;
  bool continues = false;      // For a restore: the backup lacks no call, so none needs review.
  std::optional<Shard> shard;  // Its headers are the `key_scope`.

  TERCET_FIELDS(name, tenant, restart_on_crash, listen, machine_code, env, on, gateway, replicas,
                timing, release, tick_ms, delay_ms, grace_ms, deadline_ms, slip_burst,
                slip_refill_ms, mips, memory_mib, rate_limit, key_limit, key_history,
                key_lifetime_s, allowed_calls, idempotent_origins, partners, caller_token,
                credential_headers, ignored_headers, key_scope, bandwidth_mib, data_mib, data_path,
                host_name, protect, archive, retention_hours, continues, shard)
};

// What is left out stays as it is.
struct UpgradeRequest {
  std::string id;                      // Makes it safe to repeat. Draw it at random.
  std::vector<std::string> env;        // Each is added, or replaces the variable of its name.
  std::vector<std::string> unset_env;  // Names.
  std::optional<uint32_t> replicas;
  std::optional<uint32_t> mips;
  std::optional<uint32_t> memory_mib;
  std::optional<uint32_t> data_mib;
  std::optional<uint32_t> rate_limit;
  std::optional<uint32_t> bandwidth_mib;
  std::optional<uint32_t> key_limit;
  std::optional<uint32_t> key_history;
  std::optional<double> key_lifetime_s;
  std::optional<std::vector<std::string>> allowed_calls;
  std::optional<std::vector<std::string>> idempotent_origins;
  PartnerChanges partners;
  std::optional<std::string> caller_token;
  bool no_caller_token = false;  // Anyone may call it.
  std::optional<std::vector<std::string>> credential_headers;
  std::optional<std::vector<std::string>> ignored_headers;
  std::optional<std::vector<std::string>> key_scope;
  std::optional<bool> restart_on_crash;
  std::optional<bool> listen;
  bool force = false;
  bool discard_memory = false;
  std::string done_at = "block";  // One of kDoneAt.
  std::optional<double> time_limit_s;

  TERCET_FIELDS(id, env, unset_env, replicas, mips, memory_mib, data_mib, rate_limit, bandwidth_mib,
                key_limit, key_history, key_lifetime_s, allowed_calls, idempotent_origins, partners,
                caller_token, no_caller_token, credential_headers, ignored_headers, key_scope,
                restart_on_crash, listen, force, discard_memory, done_at, time_limit_s)

  // An upgrade that names none is a wish for a restart.
  bool names_a_setting() const {
    const UpgradeRequest bare{.id = id,
                              .force = force,
                              .discard_memory = discard_memory,
                              .done_at = done_at,
                              .time_limit_s = time_limit_s};
    return fields() != bare.fields();
  }
};

// Beside the members of a DeployRequest or an UpgradeRequest, in the same object.
struct ModuleUpload {
  std::string wasm;  // In base64: the file, or one Zstandard frame of it.

  TERCET_FIELDS(wasm)
};

// What a backup says of its guest that no DeployRequest can. In a request to restore, its members
// are beside those of the deployment.
struct Provenance {
  std::string former_tenant;             // For the operator, who may choose another.
  std::string caller_token_hash;         // Unless the deployment gives a token.
  std::vector<std::string> public_only;  // See CallSettings.
  std::vector<std::string> secrets;      // Each as its option and name: "client-cert https://bank".
  std::string encrypted_secrets;         // In hex. Only the cluster that wrote them has the key.
  std::string former_name;
  std::optional<double> doubt_left_s;  // See common/model/doubt_of_keys.h.
  std::string salvaged;                // The instance of a guest that was under Hold::kSalvage.

  TERCET_FIELDS(former_tenant, caller_token_hash, public_only, secrets, encrypted_secrets,
                former_name, doubt_left_s, salvaged)
};

// Bytes that wait on an admin port to be downloaded.
struct Parcel {
  // Uploads and downloads go this much at a time.
  static constexpr size_t kPieceSize = 2 << 20;

  std::string id;
  uint64_t size = 0;

  TERCET_FIELDS(id, size)
};

// From a controller to a gateway and back.
struct SnapshotOrder {
  uint64_t at_least = 0;  // Its index in the log. Zero for one that is later than all so far.
  uint64_t revision = 0;  // That the guest must have in it.

  TERCET_FIELDS(at_least, revision)
};

// And then to a host.
struct ExportOrder {
  uint64_t at_least = 0;
  uint64_t revision = 0;
  bool digest_only = false;  // Another host gives the state, and this one is to vouch for that.

  TERCET_FIELDS(at_least, revision, digest_only)
};

// A host's answer to that: a Parcel, or else the SHA-256 of what the parcel would have held.
struct StateOffer {
  std::string id;
  uint64_t size = 0;
  std::string digest;

  TERCET_FIELDS(id, size, digest)
};

struct MoveRequest {
  std::string gateway;

  TERCET_FIELDS(gateway)
};

// Of the guests that a node is to record: those whose id is a multiple of this.
struct Sample {
  uint64_t one_in = 1;

  TERCET_FIELDS(one_in)
};

struct Token {
  std::string token;

  TERCET_FIELDS(token)
};

struct CallerTokenRequest {
  std::string token;
  bool overlap = false;        // The present token works on.
  bool keeps_overlap = false;  // If the token is in force already, so is any other that was.
  bool keeps_closed = false;   // A guest that is closed to callers takes no token.

  TERCET_FIELDS(token, overlap, keeps_overlap, keeps_closed)
};

// Replaces whatever was injected into the node before, so the default heals it.
struct FaultRequest {
  double cpu = 0;       // The share of time, below 1, for which its threads are denied the CPU.
  double pause_ms = 0;  // Stops the whole process once, for this long.
  double delay_ms = 0;  // Added to each message on its links, each way.
  double jitter_ms = 0;
  bool cut_in = false;   // Its links receive nothing.
  bool cut_out = false;  // Its links send nothing.
  bool cut_etcd = false;
  // Confines delays and cuts to these nodes. Give each one's id, and for a host its address too.
  std::vector<std::string> peers;
  double disk_delay_ms = 0;  // Added to each sync.
  bool disk_fail = false;    // Syncs fail.
  bool disk_full = false;    // Writes fail.
  uint64_t corrupt = 0;      // The id of a guest whose replica is to be corrupted, once.
  double for_ms = 0;         // Heals by itself after this long. 0 for never.

  bool operator==(const FaultRequest&) const = default;
  TERCET_FIELDS(cpu, pause_ms, delay_ms, jitter_ms, cut_in, cut_out, cut_etcd, peers, disk_delay_ms,
                disk_fail, disk_full, corrupt, for_ms)
};

}  // namespace tercet::api
