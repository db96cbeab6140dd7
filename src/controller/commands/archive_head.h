// How far a succession's confirmed log goes, by what its archivers say.
#pragma once

#include "cluster/archive/archiver_poll.h"

namespace tercet::controller {

// What a quorum has confirmed is on at least so many of the witnesses.
inline size_t sure_copies_among(size_t witnesses, size_t set_size) {
  const size_t absent = set_size - std::min(set_size, witnesses);
  const size_t quorum = archive_quorum(set_size);
  return quorum > absent ? quorum - absent : 1;
}

inline bool do_most_count(const archive::ArchiverPoll::Answers<archive::AskStanding>& answers) {
  std::vector<const archive::SetView*> views;
  for (const auto& [archiver, each] : answers) views.push_back(each ? &each->view : nullptr);
  return archive::are_most(views);
}

// No call has left from beyond it. Empty unless most of the set count together, and vouch.
inline std::optional<archive::ReplayPoint> find_head(
    const archive::ArchiverPoll::Answers<archive::AskStanding>& answers) {
  std::vector<const archive::SetView*> views;
  for (const auto& [archiver, each] : answers)
    views.push_back(each && each->answer.standing.vouches ? &each->view : nullptr);
  const std::vector<size_t> most = archive::find_majority(views);
  if (most.empty()) return std::nullopt;
  std::vector<archive::ReplayPoint> heads;
  for (const size_t place : most) heads.push_back(answers[place].second->answer.standing.head);
  std::ranges::sort(heads, std::greater());
  return heads.at(sure_copies_among(heads.size(), views[most.front()]->size) - 1);
}

}  // namespace tercet::controller
