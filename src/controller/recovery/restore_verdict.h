// What a guest must wait for before it serves from a state that is not its own running log.
//
// Every restore and every forced recovery is judged here, by what is known of its source. The
// *head* is the furthest entry that most of the guest's archivers have. No call leaves before they
// have the entry that made it, so a source that reaches the head knows every call.
#pragma once

#include <string_view>

#include "common/spec/archive_settings.h"

namespace tercet::controller {

struct RestoreSource {
  bool reaches_head = false;
  bool has_every_reply = false;   // The guest ended at the head, or has `--archive all`.
  bool is_chosen_moment = false;  // The user picked it, by a file or by `--until`.
  bool may_call = false;          // The guest has origins.
  bool is_loss_accepted = false;  // By `--accept-loss` or `--force`.
  Hold hold = Hold::kNone;        // That the source itself was under.
};

struct RestoreVerdict {
  enum class Kind {
    kExact,
    kShort,  // Replies within the archive's lag may be missing.
    kFork,   // Calls may be missing too, so the guest needs a new seed.
  };

  Kind kind = Kind::kFork;
  Hold hold = Hold::kReview;

  bool operator==(const RestoreVerdict&) const = default;
};

// A restore's refusal has these words only if every archiver with the guest's log has tried it. A
// forced recovery then gives the archive up.
constexpr std::string_view kUnreplayable = "cannot be replayed";

RestoreVerdict judge_restore(const RestoreSource& source);

}  // namespace tercet::controller
