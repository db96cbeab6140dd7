// When the answers of archivers are those of most of their set, and what each has promised.
//
// Any two majorities share an archiver, but that helps only if it remembers. Say that a1 confirms
// entry 20, loses its disk, and starts again. It first hears a2 and a3, which have only 19. Then a2
// confirms 20. The gateway now holds two confirmations of an entry that only a2 knows of.
//
// So an archiver draws a random *start* whenever it begins to hear its peers, and a peer notes that
// start before it answers. Two answers count together only if each names the other's start. Above,
// a2 names the new start of a1, and a1's confirmation came with the old one. tests/models has the
// rules as models, with changes of a set's members.

#pragma once

#include <span>

#include "common/base/format_rules.h"
#include "common/base/ids.h"
#include "common/spec/archive_settings.h"

namespace tercet::archive {

// Gateways ask before they serve, and archivers hear their peers before they count.
constexpr format_rules::Rule goes_by_quorum{Format::kSixth};

// Guests depend on a set of this size or more. They serve on while a smaller one is down.
constexpr size_t kFullSet = 3;

struct SetView {
  struct Start {
    std::string archiver;
    uint64_t id = 0;

    bool operator==(const Start&) const = default;
    TERCET_FIELDS(archiver, id)
  };

  uint32_t size = 0;          // Of the set.
  std::vector<Start> starts;  // The archiver's own comes first. Empty while it does not count.

  bool counts() const { return !starts.empty(); }
  // Requires: other.counts().
  bool knows(const SetView& other) const;

  bool operator==(const SetView&) const = default;
  TERCET_FIELDS(size, starts)
};

// The places in `views`, each of another archiver, of as many as agree on each other's starts.
// Empty unless those are most of their set. A null view never counts.
std::vector<size_t> find_majority(std::span<const SetView* const> views);
inline bool are_most(std::span<const SetView* const> views) {
  return !find_majority(views).empty();
}

template <class Answer>
struct Witnessed {
  SetView view;
  Answer answer;
  TERCET_FIELDS(view, answer)
};

// An archiver grants each epoch to one claimant, and then refuses every earlier one.
struct Promise {
  uint64_t generation = 0;
  Epoch epoch;
  uint64_t claimant = 0;  // Drawn at random. Zero if it is not known.

  bool is_before(const Promise& other) const {
    return std::tie(generation, epoch) < std::tie(other.generation, other.epoch);
  }
  // A claimant that has lost its link asks again.
  bool may_grant(const Promise& asked) const { return is_before(asked) || *this == asked; }
  // Takes the later one. An epoch that two claimants were granted is granted to neither again.
  void merge(const Promise& other);

  bool operator==(const Promise&) const = default;
  TERCET_FIELDS(generation, epoch, claimant)
};

}  // namespace tercet::archive
