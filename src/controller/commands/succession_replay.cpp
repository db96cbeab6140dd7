#include "controller/commands/succession_replay.h"

#include "common/base/check.h"

namespace tercet::controller {
namespace {

using archive::ArchiverPoll;

constexpr Duration kArchiverAnswerPatience = 3s;
constexpr Duration kReplayPatience = 10s;  // Between two signs of life.

}  // namespace

void SuccessionReplay::choose(Done<> done) {
  poll_ =
      ArchiverPoll::ask(context_.loop, context_.network, archivers_.all(),
                        archive::AskSuccessions{order_.name, order_.until}, kArchiverAnswerPatience,
                        [this, done = std::move(done)](const Listings& all) {
                          if (const Outcome<> known = check_knows_every_namesake(all); !known)
                            return done(known);
                          const Outcome<> chosen = choose_succession(all);
                          if (!chosen) return done(chosen);
                          if (!archivers_.go_by_quorum()) return go_by_roster(done);
                          ask_for_heads({}, [done](const Outcome<Witnesses>& copies) {
                            done(copies.map([](const Witnesses&) {}));
                          });
                        });
}

void SuccessionReplay::ask_for_heads(std::optional<uint64_t> seal, Done<Witnesses> done) {
  const auto on_answers = [this, seal, done = std::move(done)](const auto& answers) {
    Witnesses copies;
    size_t vouching = 0;
    archive::ReplayPoint longest;
    if (!seal) members_.clear();
    for (const auto& [archiver, each] : answers) {
      if (!seal) members_.push_back(archiver);
      if (!each) continue;
      const auto& [standing, replayable] = each->answer;
      if (!seal) generation_ = std::max(generation_, standing.generation + 1);
      vouching += each->view.counts() && standing.vouches;
      last_started_ = std::max(last_started_, standing.head.generation);
      if (replayable)
        longest = std::max(longest, copies.emplace_back(archiver, *replayable).second);
    }
    const std::optional<archive::ReplayPoint> head = find_head(answers);
    has_quorum_ = head && !copies.empty() && longest >= *head;
    question_.at_least = has_quorum_ ? *head : longest;
    if (order_.force && set_size_ >= archive::kFullSet && !do_most_count(answers)) {
      return done(refuse(Refusal::Kind::kUndone,
                         "{} could not start, since most of its archivers do not count: start "
                         "them, on empty folders if theirs are lost, and see `tercet status`",
                         order_.name));
    }
    if (has_quorum_ || (order_.force && !copies.empty())) return done(std::move(copies));
    done(refuse(
        Refusal::Kind::kUndone,
        "{}: start the others and try again, or see `tercet status`. With --force the operator "
        "goes on from one, as a fork that may lack calls",
        head ? fmt::format("no archiver that answered has all of the log of {}", order_.name)
             : fmt::format("{} of the {} archivers of {} can vouch for its last calls, and {} must",
                           vouching, set_size_, order_.name, archive_quorum(set_size_))));
  };
  poll_ = ArchiverPoll::ask(context_.loop, context_.network, members_,
                            archive::AskStanding{succession(), seal}, kArchiverAnswerPatience,
                            on_answers);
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
Outcome<> SuccessionReplay::check_knows_every_namesake(const Listings& answers) const {
  if (order_.succession) return {};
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
                                    const ArchiverAddress& holder, const Listings& answers) const {
  const auto record = successions_.find(summary.succession);
  if (!record || record->generation > 0 || !record->was_starting) return false;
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

// Of several guests that have had the name, it is the one that had it last. The shard of a
// deployment that failed has answered nobody, and so comes after all others.
Outcome<> SuccessionReplay::choose_succession(const Listings& answers) {
  const archive::SuccessionSummary* newest = nullptr;
  ArchiverAddress holder;
  // The register has the order of those that are recent, and needs no calendar for it. But it has
  // no number for one that a leader of format 5 started, however recently. And it forgets each
  // tenant's stops apart, so a forgotten one is sure to be the earlier only within a tenant.
  const auto rank = [&](const archive::SuccessionSummary& own,
                        const archive::SuccessionSummary& rival) {
    const auto record = successions_.find(own.succession);
    const auto rivals = successions_.find(rival.succession);
    const auto is_recent = [](const auto& found) { return found && !found->name.empty(); };
    const bool is_in_order = is_recent(record) && (!rivals || rivals->number > 0) &&
                             (is_recent(rivals) || own.tenant == rival.tenant);
    const bool was_open = !record || !record->was_unopened;
    return std::tuple(was_open, is_in_order ? record->number : 0, own.born, own.replayable);
  };
  for (const auto& [archiver, summaries] : answers) {
    if (order_.succession && std::ranges::count(summaries, *order_.succession,
                                                &archive::SuccessionSummary::succession) == 0)
      empty_handed_.insert(archiver.id);
    for (const archive::SuccessionSummary& each : summaries) {
      if ((!order_.by.tenant.empty() && each.tenant != order_.by.tenant) ||
          each.succession != order_.succession.value_or(each.succession) ||
          (newest && rank(each, *newest) <= rank(*newest, each))) {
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

  if (!order_.succession && !order_.until && successions_.has_later_service(newest->succession)) {
    return refuse(Refusal::Kind::kInvalid,
                  "{} was last the name of a service: give its number of --shards, or --until for "
                  "the guest that had the name before",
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
  if (!archivers_.go_by_quorum()) TERCET_TRY(check_witnesses(witnesses));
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
  if (archivers_.go_by_quorum())
    return ask_for_heads({},
                         [this, done](auto copies) { rank_replayers(std::move(copies), done); });
  const auto on_answers = [this, done = std::move(done)](const Listings& answers) {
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
  if (archivers_.go_by_quorum()) {
    return ask_for_heads(generation_,
                         [this, done](auto copies) { rank_replayers(std::move(copies), done); });
  }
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
  std::ranges::sort(witnesses, std::greater(), &Witnesses::value_type::second);
  question_.at_least = witnesses.at(sure_copies_among(witnesses.size(), set_size_) - 1).second;
  rank_replayers(std::move(witnesses), done);
}

void SuccessionReplay::rank_replayers(Outcome<Witnesses> copies, const Done<>& done) {
  if (!copies) return done(tl::unexpected(copies.error()));
  Witnesses& witnesses = *copies;
  // Among equals, each guest prefers another, so that a whole site's replays are spread.
  std::ranges::sort(witnesses, std::greater(), [&](const auto& witness) {
    return std::tuple(witness.second, !shunned_.contains(witness.first.id),
                      checksum(encode(witness.first.id, succession())));
  });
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
  const auto on_answers = [this, done](const Listings& answers) {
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
  if (replayers_.empty()) {
    return done(refuse(Refusal::Kind::kUndone, "{} {}{}", order_.name,
                       was_one_silent_ ? "has not been replayed" : kUnreplayable, failures_));
  }
  const ArchiverAddress archiver = replayers_.back();
  replayers_.pop_back();
  poll_ = ArchiverPoll::ask(
      context_.loop, context_.network, {archiver}, question_, kReplayPatience,
      [this, done, archiver](const auto& answers) {
        const std::string failure = answers.empty() ? "no answer" : answers[0].second.failure;
        was_one_silent_ |= answers.empty();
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
  if (order_.until) return {last_born_, order_.until};
  return {last_born_, replayed_->spec.born};
}

GuestSpec SuccessionReplay::successor(const RestoreVerdict& verdict) const {
  GuestSpec spec = replayed();
  ArchiveSettings& settings = spec.archive.value;
  settings.succession = succession();
  settings.generation = generation_;
  settings.set = set_;
  settings.origin_source = replayed_->source;
  const bool is_fork = verdict.kind == RestoreVerdict::Kind::kFork;
  settings.restored_as = is_fork ? RestoredAs::kFork : RestoredAs::kContinuation;
  settings.hold = verdict.hold;
  if (is_fork) settings.sent_in_review.clear();
  return spec;
}

}  // namespace tercet::controller
