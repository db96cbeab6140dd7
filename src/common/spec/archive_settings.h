// What a guest's spec, assignment and report say about the archive. See docs/archive.md.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/fields.h"
#include "common/base/ids.h"
#include "common/base/time.h"

namespace tercet {

struct ArchiverAddress {
  std::string id;
  Address address;  // Of its link listener.

  auto operator<=>(const ArchiverAddress&) const = default;
  TERCET_FIELDS(id, address)
};

// How many archivers of a set must have an entry, or grant a seal.
constexpr size_t archive_quorum(size_t set_size) { return set_size / 2 + 1; }

struct ArchiveSettings {
  // `--archive all`: replies and 202s wait for the archive as calls do, so that a lost site loses
  // none. It is off because every reply is then a tick later, and the archivers sync on every tick.
  // Turn it on if a reply is itself the payment, as for a ledger. See journal/an-archive.md.
  bool holds_replies = false;
  Duration retention{};  // How far back `tercet restore --until` can go, at least.

  // A guest and its continuations are one *succession*, named by the id of the first. That is zero
  // here in the first guest itself. Archivers refuse every generation but the newest.
  GuestId succession;
  uint64_t generation = 0;
  std::string set;  // The archivers that hold the succession. Empty if they are chosen later.

  std::optional<ArchiverAddress> origin_source;  // Has the spec's `origin`, which is not in etcd.

  // It was restored from a file or to an earlier time, and so may lack calls that were made.
  bool is_fork = false;
  // It takes no request, and its calls wait for its tenant: see `tercet calls`.
  bool awaits_review = false;

  bool is_continuation() const { return generation > 0 && !is_fork; }

  TERCET_FIELDS(holds_replies, retention, succession, generation, set, origin_source, is_fork,
                awaits_review)
};

struct ArchiveReport {
  Duration lag{};  // The age of the oldest saved entry that a quorum of archivers cannot replay.
  std::vector<std::string> behind;  // Archivers that cannot replay what was saved seconds ago.
  bool is_fenced = false;           // The guest has a continuation.

  TERCET_FIELDS(lag, behind, is_fenced)
};

}  // namespace tercet
