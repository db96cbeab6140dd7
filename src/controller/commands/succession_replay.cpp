#include "controller/commands/succession_replay.h"

#include "common/base/check.h"

namespace tercet::controller {
namespace {

using archive::ArchiverPoll;

constexpr Duration kArchiverAnswerPatience = 3s;
constexpr Duration kReplayPatience = 10s;  // Between two signs of life.

// What a quorum has confirmed is on at least so many of the witnesses.
size_t sure_copies_among(size_t witnesses, size_t set_size) {
  const size_t absent = set_size - std::min(set_size, witnesses);
  const size_t quorum = archive_quorum(set_size);
  return quorum > absent ? quorum - absent : 1;
}

}  // namespace

void SuccessionReplay::choose(std::optional<GuestId> lost, Done<> done) {
  poll_ =
      ArchiverPoll::ask(context_.loop, context_.network, archivers_.all(),
                        archive::AskSuccessions{order_.name, order_.until}, kArchiverAnswerPatience,
                        [this, lost, done = std::move(done)](const Successions& all) {
                          if (const Outcome<> known = check_knows_every_namesake(all, lost); !known)
                            return done(known);
                          const Outcome<> chosen = choose_succession(all);
                          chosen&& archivers_.keep_rosters() ? go_by_roster(done) : done(chosen);
                        });
}

// The set that etcd lists now need not be the one that confirmed the guest's calls: a member may
// have been replaced, or it may have had more. Only quorums of the same members are sure to meet.
void SuccessionReplay::go_by_roster(Done<> done) {
  const auto on_answers = [this, done = std::move(done)](const auto& answers) {
    archive::AskRoster::Answer newest;
    for (const auto& [archiver, each] : answers) {
      if (std::tie(each.replayable, each.roster.version) >
          std::tie(newest.replayable, newest.roster.version))
        newest = each;
    }
    const std::vector<std::string>& ids = newest.roster.ids;
    if (!ids.empty()) set_size_ = ids.size();
    strangers_ = members_;
    for (const auto& [archiver, each] : answers) {
      if (ids.empty() || std::ranges::count(ids, archiver.id) > 0) std::erase(strangers_, archiver);
    }
    done(check_witnesses(members_.size() - (order_.force ? 0 : strangers_.size())));
  };
  poll_ = ArchiverPoll::ask(context_.loop, context_.network, members_,
                            archive::AskRoster{succession()}, kArchiverAnswerPatience, on_answers);
}

// A set that is silent may have a later guest of that name.
Outcome<> SuccessionReplay::check_knows_every_namesake(const Successions& answers,
                                                       std::optional<GuestId> lost) const {
  if (order_.succession) return {};
  const auto has_the_lost = [&](const auto& answer) {
    return std::ranges::count(answer.second, *lost, &archive::SuccessionSummary::succession) > 0;
  };
  if (lost && !order_.force && std::ranges::none_of(answers, has_the_lost)) {
    return refuse(Refusal::Kind::kUndone,
                  "no archiver that answered has the {} of the lost cluster: start the others",
                  order_.name);
  }
  for (const auto& [name, set] : archivers_.sets()) {
    const size_t heard =
        std::ranges::count_if(answers, [&members = set.members](const auto& answer) {
          return std::ranges::count(members, answer.first) > 0;
        });
    const bool is_anothers =
        !set.tenant.empty() && !order_.by.tenant.empty() && set.tenant != order_.by.tenant;
    if (is_anothers || heard >= (order_.force ? 1 : archive_quorum(set.members.size()))) continue;
    return refuse(
        Refusal::Kind::kUndone,
        "{} of the {} archivers of a set answer, too few to vouch for the last guest named {}: "
        "start the others and try again. The operator can `tercet forget` those that are lost, "
        "and with --force goes on from one, as a fork that may lack calls",
        heard, set.members.size(), order_.name);
  }
  return {};
}

// Its gateway may have begun to serve just before the stop, but then most of its set would have it.
bool SuccessionReplay::never_served(const archive::SuccessionSummary& summary,
                                    const ArchiverAddress& holder,
                                    const Successions& answers) const {
  if (summary.generation > 0 || !stops_.was_starting(summary.tenant, summary.succession))
    return false;
  const auto is_replayable = [&](const archive::SuccessionSummary& each) {
    return each.succession == summary.succession && each.replayable && !each.is_copy;
  };
  return std::ranges::any_of(archivers_.sets(), [&](const auto& set) {
    const std::vector<ArchiverAddress>& members = set.second.members;
    const size_t lacking = std::ranges::count_if(answers, [&](const auto& answer) {
      return std::ranges::count(members, answer.first) > 0 &&
             std::ranges::none_of(answer.second, is_replayable);
    });
    return std::ranges::count(members, holder) > 0 && lacking >= archive_quorum(set.second.size);
  });
}

// Of several guests that have had the name, it is the one that had it last.
Outcome<> SuccessionReplay::choose_succession(const Successions& answers) {
  const archive::SuccessionSummary* newest = nullptr;
  ArchiverAddress holder;
  for (const auto& [archiver, summaries] : answers) {
    if (order_.succession && std::ranges::count(summaries, *order_.succession,
                                                &archive::SuccessionSummary::succession) == 0)
      empty_handed_.insert(archiver.id);
    for (const archive::SuccessionSummary& each : summaries) {
      if ((!order_.by.tenant.empty() && each.tenant != order_.by.tenant) ||
          each.succession != order_.succession.value_or(each.succession) ||
          (newest &&
           std::tie(each.born, each.replayable) <= std::tie(newest->born, newest->replayable))) {
        continue;
      }
      if (!order_.succession && never_served(each, archiver, answers)) continue;
      newest = &each;
      holder = archiver;
    }
  }
  if (!newest) {
    return refuse(Refusal::Kind::kNotFound, "no archiver that answered has a guest named {}",
                  order_.name);
  }

  size_t witnesses = 0;
  question_.succession = newest->succession;
  question_.until = order_.until;
  last_born_ = newest->born;
  bool has_the_time = !order_.until;
  for (const auto& [name, set] : archivers_.sets()) {
    if (std::ranges::count(set.members, holder) == 0) continue;
    set_ = name;
    set_size_ = std::max(set.size, set.members.size());
    for (const auto& [archiver, summaries] : answers) {
      if (std::ranges::count(set.members, archiver) == 0) continue;
      members_.push_back(archiver);
      const auto own =
          std::ranges::find(summaries, newest->succession, &archive::SuccessionSummary::succession);
      if (own == summaries.end()) continue;
      note_generations(*own);
      witnesses += own->replayable && (!own->is_copy || order_.force);
      has_the_time |= own->has_the_time;
    }
  }
  TERCET_TRY(check_witnesses(witnesses));
  if (has_the_time) return {};
  return refuse(Refusal::Kind::kInvalid,
                "the archive does not have {} as of that time: see --retention-hours", order_.name);
}

bool SuccessionReplay::is_lost_by(const std::vector<ArchiverAddress>& set) const {
  const size_t lost =
      std::ranges::count_if(set, [&](const auto& each) { return empty_handed_.contains(each.id); });
  return lost >= archive_quorum(set.size());
}

void SuccessionReplay::note_generations(const archive::SuccessionSummary& summary) {
  generation_ = std::max(generation_, summary.generation + 1);
  if (summary.replayable) last_started_ = std::max(last_started_, summary.replayable->generation);
}

Outcome<> SuccessionReplay::check_witnesses(size_t count) const {
  if (count >= (order_.force ? 1 : archive_quorum(set_size_))) return {};
  return refuse(Refusal::Kind::kUndone,
                "{} of the {} archivers of {} can vouch for its last calls, and {} must: start the "
                "others and try again. With --force the operator goes on from one, as a fork that "
                "may lack calls",
                count, set_size_, order_.name, archive_quorum(set_size_));
}

void SuccessionReplay::replay(Done<> done) {
  const auto on_answers = [this, done = std::move(done)](const Successions& answers) {
    Summaries summaries;
    members_.clear();
    for (const auto& [archiver, all] : answers) {
      members_.push_back(archiver);
      for (const archive::SuccessionSummary& each : all) {
        if (each.succession != succession()) continue;
        note_generations(each);
        summaries.emplace_back(archiver, each);
      }
    }
    choose_replayers(summaries, done);
  };
  poll_ =
      ArchiverPoll::ask(context_.loop, context_.network, members_,
                        archive::AskSuccessions{order_.name}, kArchiverAnswerPatience, on_answers);
}

void SuccessionReplay::seal(Done<> done) {
  poll_ = ArchiverPoll::ask(context_.loop, context_.network, members_,
                            archive::AskSeal{succession(), generation_}, kArchiverAnswerPatience,
                            [this, done = std::move(done)](const Summaries& granted) {
                              choose_replayers(granted, done);
                            });
}

void SuccessionReplay::choose_replayers(const Summaries& summaries, const Done<>& done) {
  Witnesses witnesses, mere_copies;
  for (const auto& [archiver, summary] : summaries) {
    if (!summary || !summary->replayable) continue;
    last_started_ = std::max(last_started_, summary->replayable->generation);
    const bool vouches = !summary->is_copy && std::ranges::count(strangers_, archiver) == 0;
    (vouches ? witnesses : mere_copies).emplace_back(archiver, *summary->replayable);
  }
  has_quorum_ = witnesses.size() >= archive_quorum(set_size_);
  if (!has_quorum_ && order_.force)
    witnesses.insert(witnesses.end(), mere_copies.begin(), mere_copies.end());
  if (const Outcome<> enough = check_witnesses(witnesses.size()); !enough) return done(enough);
  // Among equals, each guest prefers another, so that a whole site's replays are spread.
  std::ranges::sort(witnesses, std::greater(), [&](const auto& witness) {
    return std::tuple(witness.second, !shunned_.contains(witness.first.id),
                      checksum(encode(witness.first.id, succession())));
  });
  question_.at_least = witnesses.at(sure_copies_among(witnesses.size(), set_size_) - 1).second;
  if (replayed_ && longest_ >= witnesses.front().second &&
      std::ranges::count(witnesses, replayed_->source, &Witnesses::value_type::first) > 0) {
    return done({});
  }
  replayers_.clear();
  for (const auto& [archiver, point] : witnesses) {
    if (order_.until || point >= question_.at_least)
      replayers_.insert(replayers_.begin(), archiver);
  }
  longest_ = witnesses.front().second;
  order_.until ? find_end_of_that_time(done) : ask_next_replayer(done);
}

// A log that ends before the wanted time may be of an idle guest, or of an archiver that was down.
// So it must be the longest of a quorum that has that time, or else reach the succession's end.
void SuccessionReplay::find_end_of_that_time(const Done<>& done) {
  const auto on_answers = [this, done](const Successions& answers) {
    std::vector<archive::ReplayPoint> ends;
    for (const auto& [archiver, all] : answers) {
      const auto own =
          std::ranges::find(all, succession(), &archive::SuccessionSummary::succession);
      if (own != all.end() && own->has_the_time && own->replayable &&
          (!own->is_copy || order_.force))
        ends.push_back(*own->replayable);
    }
    if (ends.size() >= (has_quorum_ ? archive_quorum(set_size_) : 1)) {
      std::ranges::sort(ends, std::greater());
      question_.at_least = ends.at(sure_copies_among(ends.size(), set_size_) - 1);
    }
    ask_next_replayer(done);
  };
  poll_ = ArchiverPoll::ask(context_.loop, context_.network, replayers_,
                            archive::AskSuccessions{order_.name, order_.until},
                            kArchiverAnswerPatience, on_answers);
}

void SuccessionReplay::ask_next_replayer(const Done<>& done) {
  if (replayers_.empty())
    return done(refuse(Refusal::Kind::kUndone, "{} cannot be replayed{}", order_.name, failures_));
  const ArchiverAddress archiver = replayers_.back();
  replayers_.pop_back();
  poll_ = ArchiverPoll::ask(
      context_.loop, context_.network, {archiver}, question_, kReplayPatience,
      [this, done, archiver](const auto& answers) {
        const std::string failure = answers.empty() ? "no answer" : answers[0].second.failure;
        if (failure.empty()) {
          replayed_ = {archiver, answers[0].second.spec};
          return done({});
        }
        context_.log(fmt::format("{} cannot replay {}: {}", archiver.id, order_.name, failure));
        failures_ += fmt::format(". {}: {}", archiver.id, failure);
        ask_next_replayer(done);
      });
}

RestoredFrom SuccessionReplay::restored_from() const {
  TERCET_CHECK(replayed_);
  if (order_.until || !archivers_.keep_rosters()) return {last_born_, order_.until};
  return {last_born_, replayed_->spec.born};
}

GuestSpec SuccessionReplay::successor(bool has_moved) const {
  TERCET_CHECK(replayed_);
  GuestSpec spec = replayed_->spec;
  ArchiveSettings& settings = spec.archive.value;
  settings.succession = succession();
  settings.generation = generation_;
  settings.set = set_;
  settings.origin_source = replayed_->source;
  settings.restored_as =
      order_.until || has_moved || !has_quorum_ ? RestoredAs::kFork : RestoredAs::kContinuation;
  // The hold of a `tercet stop --backup` ends with its guest.
  if (settings.hold != Hold::kReview) settings.hold = Hold::kNone;
  if (settings.restored_as == RestoredAs::kFork && !spec.allowed_calls.empty()) {
    settings.hold = Hold::kReview;
    settings.sent_in_review.clear();
  }
  return spec;
}

}  // namespace tercet::controller
