// What a guest's spec, assignment and report say about the archive. See docs/backups.md.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/format.h"
#include "common/base/format_rules.h"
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

// Partners remember a key for a day as a rule, and some for much less. So a continuation sends an
// open call again only within an hour. That is shared between the call's age at the replay, the
// rest of the restore, and the wait for a gateway and hosts once the guest is listed.
constexpr Duration kOldestReplayedCall = 45min;
constexpr Duration kLatestResending = 10min;

enum class RestoredAs : uint8_t {
  kNothing,
  kFork,          // From a file or to an earlier time, so it may lack calls that were made.
  kContinuation,  // From the archive. The calls that it starts with may have been sent.
  kMove,          // From the file of `tercet stop --backup`. None of those calls has been sent.
};

// Under any of these a guest takes no request.
enum class Hold : uint8_t {
  kNone,
  kDraining,  // `tercet stop --backup` lets its open work end,
  kStopping,  // and then holds its calls too, while the backup is made.
  kReview,    // A fork's calls have waited for its tenant ever since it began: see `tercet calls`.
  kPossibleLoss,  // A continuation knows every call, but may lack its predecessor's last replies.
  kSalvage,  // Its seats may be behind calls that were made, so it runs only to give a fork its
             // state.
};

namespace format_rules {
// Gateways know those after Hold::kReview.
constexpr Rule knows_all_holds{Format::kSixth};
}  // namespace format_rules

// Such a hold waits for a user's word, and no command but that one ends or replaces it.
constexpr bool awaits_user(Hold hold) { return hold >= Hold::kReview; }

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

  std::optional<ArchiverAddress> origin_source;  // Has the spec's `origin` and its module.

  RestoredAs restored_as = RestoredAs::kNothing;
  Hold hold = Hold::kNone;
  // The last calls that the tenant has let go in the review. Each is listed before a gateway hears
  // of it, so no gateway has sent any other.
  std::vector<uint64_t> sent_in_review;
  // Less the spec's `born`, how long it doubts keys: see common/model/doubt_of_keys.h.
  WallTime doubts_keys_until;

  bool is_continuation() const { return restored_as == RestoredAs::kContinuation; }
  // It was restored with every call that its predecessor made.
  bool knows_its_past() const { return is_continuation() || restored_as == RestoredAs::kMove; }
  bool holds_calls() const { return hold == Hold::kStopping || awaits_user(hold); }

  TERCET_FIELDS(holds_replies, retention, succession, generation, set, origin_source, restored_as,
                hold, sent_in_review, doubts_keys_until)
};

// Why a guest takes no request, if its archive is the cause.
enum class ArchiveWaitCause : uint8_t {
  kNone,
  kNoQuorum,      // Most of its archivers have yet to grant the epoch.
  kSeatsBehind,   // The seats that have answered end before the archive does.
  kUnknownGuest,  // Its log says that most archivers had it, and they do not.
  kLag,           // The archive is too far behind.
};

struct ArchiveReport {
  Duration lag{};  // The age of the oldest saved entry that a quorum of archivers cannot replay.
  std::vector<std::string> behind;  // Archivers that cannot replay what was saved seconds ago.
  bool is_fenced = false;           // The guest has a continuation.
  Epoch later_epoch;  // Unless zero, an archiver refuses this epoch, as it knows that one.
  Since<Format::kSixth, ArchiveWaitCause> wait;

  TERCET_FIELDS(lag, behind, is_fenced, later_epoch, wait)
};

}  // namespace tercet
