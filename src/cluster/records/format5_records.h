// What format 5 had in place of the register. Only Format5Records and Format5Witness use it.
//
// Its *lasting* records each have a version that only rises. Archivers keep the newest that they
// have seen, and write it back when etcd has an older one, or none.
#pragma once

#include "cluster/records/keys.h"
#include "cluster/records/records.h"

namespace tercet::cluster::format5 {

inline const std::string kStopped = keys::kState + "stopped/";             // Then TENANT/GUEST.
inline const std::string kFinalBackups = keys::kState + "final-backups/";  // Then STATE.
// Lasting copies of each tenant's newest. Then TENANT/STATE.
inline const std::string kRecentBackups = keys::kState + "recent-backups/";
// Then SITE/SUCCESSION, if that site's guest has come back in this one or has lost its name here.
inline const std::string kRestoredSites = keys::kState + "restored-sites/";
// Each witness writes a KeptRecord here while it remembers later lineages than etcd has.
inline const std::string kRemembered = keys::kState + "remembered/";
inline const std::string kRecalled = keys::kState + "recalled/";

inline std::string stop_key(const std::string& tenant, GuestId guest) {
  return fmt::format("{}{}/{}", kStopped, tenant, guest);
}

struct RecordVersion {
  int64_t number = 0;
  int64_t revision = 0;  // etcd had reached this when it was written.

  TERCET_FIELDS(number, revision)
};

// Beside its own members, each lasting record has this one.
struct VersionedRecord {
  RecordVersion version;

  TERCET_FIELDS(version)
};

struct StoppedRecord {
  uint64_t forced_recoveries = 0;  // One more overrules the stop.
  bool was_starting = false;

  TERCET_FIELDS(forced_recoveries, was_starting)
};

struct FinalBackupRecord {
  std::string tenant;
  std::string successor;  // Its name. Empty while there is none.
  GuestId succession;     // Zero if that was of another cluster, or has gone on from the archive.
  uint64_t generation = 0;
  uint64_t number = 0;  // Among the tenant's.

  TERCET_FIELDS(tenant, successor, succession, generation, number)
};

bool is_lasting(const std::string& key);
// Empty if the record is damaged.
std::optional<int64_t> version_of(const std::string& key, ByteView value);
// Of two copies, the later one, or the later of each part. Among equals it is `present`.
// Requires: `other` is sound.
Bytes merge(const std::string& key, const std::optional<Bytes>& present, const Bytes& other);

}  // namespace tercet::cluster::format5
