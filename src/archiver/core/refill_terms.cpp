#include "archiver/core/refill_terms.h"

#include <algorithm>

namespace tercet::archive {

std::optional<RefillTerms> terms_of_refill(const OwnSet& set, const std::optional<CopySummary>& own,
                                           const CopySummary& offered,
                                           const std::vector<PeerCopy>& all) {
  if (offered.has_damaged_runs || (own && offered.replayable < own->replayable))
    return std::nullopt;

  RefillTerms terms;
  const CopySummary* newest = own ? &*own : &offered;
  for (const auto& [peer, copy] : all) {
    terms.generation = std::max(terms.generation, copy.generation);
    if (std::tie(copy.replayable, copy.roster.version) >
        std::tie(newest->replayable, newest->roster.version))
      newest = &copy;
  }
  terms.roster = newest->roster;

  std::vector<std::string> members{set.self};
  for (const ArchiverAddress& peer : set.peers) members.push_back(peer.id);
  const bool has_roster = !terms.roster.ids.empty();
  const std::vector<std::string>& voters = has_roster ? newest->roster.ids : members;
  const size_t size = has_roster ? voters.size() : std::max(set.size, members.size());

  size_t covered = 0;  // Witnesses that have no more than is offered.
  bool has_stopped = false;
  for (const auto& [peer, copy] : all) {
    covered += !copy.is_copy && copy.replayable <= offered.replayable &&
               std::ranges::count(voters, peer.id) > 0;
    has_stopped |= copy.is_stopped && copy.replayable.generation == newest->replayable.generation;
  }
  const bool is_whole = covered + archive_quorum(size) > size;
  terms.vouches = is_whole || (own && !own->is_copy);

  // No gateway will name the successor of a replaced archiver. A quorum of the new roster is one of
  // the old, or has a member whose copy is whole.
  const bool joins = is_whole && has_stopped && std::ranges::count(voters, set.self) == 0 &&
                     members.size() == set.size && set.size >= size;
  if (joins) terms.roster = {terms.roster.version + 1, members};

  const bool gains = !own || own->replayable < offered.replayable || own->has_damaged_runs ||
                     (own->is_copy && is_whole) ||
                     (joins && std::ranges::count(own->roster.ids, set.self) == 0);
  return gains ? std::optional(terms) : std::nullopt;
}

}  // namespace tercet::archive
