// What etcd tells a host about one guest, and how the host judges that against its disk.
//
// etcd may have been restored from an old copy. It then lacks the newer guests, names former seats,
// and hands out epochs and versions for a second time. So a host deletes a replica only for a
// Tombstone, and serves it only under a ReplicaConfig that follows on from the last that it served
// under. That one is on its disk. docs/guarantees.md says what this promises.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/spec/spec.h"

namespace tercet {

// How a guest's saved inputs came to be on its present seats. Unlike a version, this moves on only
// with the seats' own help, so an old copy of etcd cannot catch up with it by running for a while.
struct Lineage {
  // By an operator, who thereby gives up whatever other hosts may have.
  uint64_t forced_recoveries = 0;
  std::vector<HostId> first_seats;  // Empty while the guest is fresh.
  uint64_t swaps = 0;

  bool is_fresh() const { return first_seats.empty(); }
  // Whether this is `other`, or what has become of it.
  bool continues(const Lineage& other) const {
    if (forced_recoveries != other.forced_recoveries) {
      return forced_recoveries > other.forced_recoveries;
    }
    return other.is_fresh() || (first_seats == other.first_seats && swaps >= other.swaps);
  }

  bool operator==(const Lineage&) const = default;
  TERCET_FIELDS(forced_recoveries, first_seats, swaps)
};

// All that a host is told of one of its guests, whether it has a seat or not.
struct ReplicaConfig {
  static constexpr size_t kDigitsInAHalfSeal = 32;

  GuestSpec spec;
  Epoch epoch;
  uint64_t version = 0;      // The assignment's, when this was written.
  uint64_t epoch_nonce = 0;  // Drawn with the epoch, to tell it from another of the same number.
  Lineage lineage;
  std::vector<HostId> seats;  // So that the disks alone say where a guest lives.
  bool suspended = false;     // Some host has a later replica than etcd knows of: serve nothing.
  std::string seal;           // See controller/state/seal.h.
  Format format = kOldestFormat;  // The assignment's. It is neither sealed nor written to a disk.

  // Such settings would have the host delete a module that the replica runs, or that its log may
  // call for.
  bool forgets_an_upgrade_of(const ReplicaConfig& earlier) const {
    if (lineage.forced_recoveries != earlier.lineage.forced_recoveries) return false;
    return spec.revision < earlier.spec.revision || !knows_upgrades_of(spec, earlier.spec);
  }
  // Whether a replica that has served under `earlier` may serve under this.
  bool follows(const ReplicaConfig& earlier) const {
    const bool same_epoch = epoch == earlier.epoch && epoch_nonce == earlier.epoch_nonce;
    return lineage.continues(earlier.lineage) && !forgets_an_upgrade_of(earlier) &&
           (epoch > earlier.epoch || (same_epoch && version >= earlier.version));
  }

  TERCET_FIELDS(spec, epoch, version, epoch_nonce, lineage, seats, suspended, seal)
};

// The word to delete a replica. It takes the replica config's place in etcd until the host has
// acted.
struct Tombstone {
  GuestId guest;
  bool stopped = false;  // The guest is gone for good. Otherwise it goes on without this host,
  uint64_t version = 0;  // as of this version of its assignment,
  Lineage lineage;       // and this lineage.

  // Whether it speaks of the replica that has served under `config`, and not of an earlier one.
  bool ends(const ReplicaConfig& config) const {
    return stopped || (lineage.continues(config.lineage) &&
                       (lineage != config.lineage || version > config.version));
  }

  bool operator==(const Tombstone&) const = default;
  TERCET_FIELDS(guest, stopped, version, lineage)
};

// A replica that its host may neither serve nor delete, and what it last served under.
struct KeptReplica {
  GuestId guest;
  std::string name;  // Empty if the disk has lost its replica config, and so is the rest.
  Epoch epoch;
  uint64_t version = 0;
  Lineage lineage;
  std::string seal;

  static KeptReplica under(const ReplicaConfig& config) {
    return {config.spec.id, config.spec.name,
            config.epoch,   config.version,
            config.lineage, config.seal.substr(0, 2 * ReplicaConfig::kDigitsInAHalfSeal)};
  }

  bool operator==(const KeptReplica&) const = default;
  TERCET_FIELDS(guest, name, epoch, version, lineage, seal)
};

// A host's answer to what etcd has told it.
struct InventoryReport {
  std::vector<KeptReplica> kept;
  std::vector<Tombstone> settled;  // Carried out durably, or found to be out of date.

  bool operator==(const InventoryReport&) const = default;
};

}  // namespace tercet
