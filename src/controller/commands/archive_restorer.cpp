#include "controller/commands/archive_restorer.h"

#include "common/base/check.h"
#include "common/base/format_rules.h"

namespace tercet::controller {
namespace {

using archive::ArchiverPoll;

constexpr Duration kArchiverAnswerPatience = 3s;
constexpr Duration kReplayPatience = 10s;  // Between two signs of life.

}  // namespace

Outcome<> ArchiveRestorer::check(const ArchiveRestore& order) const {
  if (jobs_.contains(order.name))
    return refuse(Refusal::Kind::kConflict, "{} is being restored already", order.name);
  if (archivers_.all().empty())
    return refuse(Refusal::Kind::kInvalid, "this cluster has no archivers: see docs/archive.md");
  if (!format_rules::has_archive(state_.format()))
    return refuse(Refusal::Kind::kNotYet, "not every node has joined with this release: try again");
  const Guest* listed = state_.find(order.name);
  const bool may_replace =
      listed && order.replace && (order.by.tenant.empty() || order.by.tenant == listed->tenant());
  if (listed && !may_replace) {
    return refuse(Refusal::Kind::kConflict,
                  "a guest named {} exists: --replace puts the restored one in its place",
                  order.name);
  }
  if (listed && order.until && listed->record.spec.protect) {
    return refuse(Refusal::Kind::kForbidden,
                  "{0} was deployed with --protect: to give up its later state, `tercet stop {0} "
                  "--unprotect` first",
                  order.name);
  }
  return {};
}

void ArchiveRestorer::start(ArchiveRestore order, Done<GuestStatus> done) {
  if (const Outcome<> checked = check(order); !checked)
    return done(tl::unexpected(checked.error()));
  if (const Guest* listed = state_.find(order.name))
    order.succession = succession_of(listed->record.spec);
  Job& job = jobs_[order.name];
  job.order = std::move(order);
  job.done = std::move(done);
  job.poll = ArchiverPoll::ask(context_.loop, context_.network, archivers_.all(),
                               archive::AskSuccessions{job.order.name, job.order.until},
                               kArchiverAnswerPatience,
                               [this, &job](const auto& all) { choose_succession(job, all); });
}

// Of several guests that have had the name, it is the one that had it last.
void ArchiveRestorer::choose_succession(
    Job& job, const ArchiverPoll::Answers<archive::AskSuccessions>& answers) {
  const ArchiveRestore& order = job.order;
  const archive::SuccessionSummary* newest = nullptr;
  ArchiverAddress holder;
  for (const auto& [archiver, summaries] : answers) {
    for (const archive::SuccessionSummary& each : summaries) {
      if ((!order.by.tenant.empty() && each.tenant != order.by.tenant) ||
          each.succession != order.succession.value_or(each.succession) ||
          (newest &&
           std::tie(each.born, each.replayable) <= std::tie(newest->born, newest->replayable))) {
        continue;
      }
      newest = &each;
      holder = archiver;
    }
  }
  if (!newest) {
    return finish(job, refuse(Refusal::Kind::kNotFound,
                              "no archiver that answered has a guest named {}", order.name));
  }

  std::vector<ArchiverAddress> answered;
  size_t witnesses = 0;
  job.replay.succession = newest->succession;
  job.replay.until = order.until;
  bool has_the_time = !order.until;
  for (const auto& [name, set] : archivers_.sets()) {
    if (std::ranges::count(set.members, holder) == 0) continue;
    job.set = name;
    job.members = set.members;
    job.set_size = std::max(set.size, set.members.size());
    for (const auto& [archiver, summaries] : answers) {
      if (std::ranges::count(set.members, archiver) == 0) continue;
      answered.push_back(archiver);
      const auto own =
          std::ranges::find(summaries, newest->succession, &archive::SuccessionSummary::succession);
      if (own == summaries.end()) continue;
      job.generation = std::max(job.generation, own->generation + 1);
      witnesses += own->replayable && (!own->is_copy || order.force);
      has_the_time |= own->has_the_time;
    }
  }
  // Before any seal, so that a restore that cannot succeed stops no original.
  if (const Outcome<> enough = check_witnesses(job, witnesses); !enough)
    return finish(job, tl::unexpected(enough.error()));
  if (!has_the_time) {
    return finish(job, refuse(Refusal::Kind::kInvalid,
                              "the archive does not have {} as of that time: see --retention-hours",
                              order.name));
  }
  const Guest* listed = state_.find(order.name);
  if (listed && succession_of(listed->record.spec) == job.replay.succession)
    return stop_original(job);
  job.members = answered;
  seal(job);
}

Outcome<> ArchiveRestorer::check_witnesses(const Job& job, size_t count) const {
  if (count >= (job.order.force ? 1 : archive_quorum(job.set_size))) return {};
  return refuse(Refusal::Kind::kUndone,
                "{} of the {} archivers of {} can vouch for its last calls, and {} must: start the "
                "others and try again. With --force the operator goes on from one, as a fork that "
                "may lack calls",
                count, job.set_size, job.order.name, archive_quorum(job.set_size));
}

void ArchiveRestorer::stop_original(Job& job) {
  const auto on_stopped = [this, &job](const Outcome<>& stopped) {
    job.decide_removal = nullptr;
    stopped ? seal(job) : finish(job, tl::unexpected(stopped.error()));
  };
  const auto on_fenced = [this, &job](Done<> decide) {
    job.decide_removal = std::move(decide);
    replay_original(job);
  };
  const ArchiveRestore order = job.order;  // The job may end in the call.
  commands_.stop(order.name, std::nullopt, job.lifetime.guard(on_stopped), order.by, order.force,
                 job.lifetime.guard(on_fenced));
}

void ArchiveRestorer::replay_original(Job& job) {
  job.poll = ArchiverPoll::ask(context_.loop, context_.network, job.members,
                               archive::AskSuccessions{job.order.name}, kArchiverAnswerPatience,
                               [this, &job](const auto& answers) {
                                 Summaries summaries;
                                 job.members.clear();
                                 for (const auto& [archiver, all] : answers) {
                                   job.members.push_back(archiver);
                                   for (const archive::SuccessionSummary& each : all) {
                                     if (each.succession != job.replay.succession) continue;
                                     job.generation = std::max(job.generation, each.generation + 1);
                                     summaries.emplace_back(archiver, each);
                                   }
                                 }
                                 choose_replayers(job, summaries);
                               });
}

void ArchiveRestorer::seal(Job& job) {
  job.poll = ArchiverPoll::ask(
      context_.loop, context_.network, job.members,
      archive::AskSeal{job.replay.succession, job.generation}, kArchiverAnswerPatience,
      [this, &job](const Summaries& granted) { choose_replayers(job, granted); });
}

void ArchiveRestorer::choose_replayers(Job& job, const Summaries& summaries) {
  Witnesses witnesses, from_s3;
  for (const auto& [archiver, summary] : summaries) {
    if (!summary || !summary->replayable) continue;
    (summary->is_copy ? from_s3 : witnesses).emplace_back(archiver, *summary->replayable);
  }
  job.has_quorum = witnesses.size() >= archive_quorum(job.set_size);
  if (!job.has_quorum && job.order.force)
    witnesses.insert(witnesses.end(), from_s3.begin(), from_s3.end());
  if (const Outcome<> enough = check_witnesses(job, witnesses.size()); !enough)
    return finish(job, tl::unexpected(enough.error()));
  // Among equals, each guest prefers another, so that a whole site's replays are spread.
  std::ranges::sort(witnesses, std::greater(), [&](const auto& witness) {
    return std::pair(witness.second, checksum(encode(witness.first.id, job.replay.succession)));
  });
  // What a quorum has confirmed is on at least so many of the witnesses.
  const size_t absent = job.set_size - witnesses.size();
  const size_t quorum = archive_quorum(job.set_size);
  const size_t copies = quorum > absent ? quorum - absent : 1;
  job.replay.at_least = witnesses.at(copies - 1).second;
  if (job.replayed && job.replayed->at_least >= job.replay.at_least) return deploy(job);
  job.replayers.clear();
  for (const auto& [archiver, point] : witnesses) {
    if (job.order.until || point >= job.replay.at_least)
      job.replayers.insert(job.replayers.begin(), archiver);
  }
  replay(job);
}

void ArchiveRestorer::replay(Job& job) {
  if (job.replayers.empty()) {
    return finish(job, refuse(Refusal::Kind::kUndone, "{} cannot be replayed{}", job.order.name,
                              job.failures));
  }
  const ArchiverAddress archiver = job.replayers.back();
  job.replayers.pop_back();
  job.poll = ArchiverPoll::ask(
      context_.loop, context_.network, {archiver}, job.replay, kReplayPatience,
      [this, &job, archiver](const auto& answers) {
        const std::string failure = answers.empty() ? "no answer" : answers[0].second.failure;
        if (failure.empty()) {
          job.replayed = {archiver, answers[0].second.spec, job.replay.at_least};
          return job.decide_removal ? std::exchange(job.decide_removal, nullptr)({}) : deploy(job);
        }
        context_.log(fmt::format("{} cannot replay {}: {}", archiver.id, job.order.name, failure));
        job.failures += fmt::format(". {}: {}", archiver.id, failure);
        replay(job);
      });
}

void ArchiveRestorer::deploy(Job& job) {
  TERCET_CHECK(job.replayed && !job.decide_removal);
  const GuestSpec& spec = job.replayed->spec;
  Deployment deployment{.spec = spec, .by = job.order.by};
  ArchiveSettings& settings = deployment.spec.archive.value;
  settings.succession = job.replay.succession;
  settings.generation = job.generation;
  settings.set = job.set;
  settings.origin_source = job.replayed->source;
  settings.restored_as =
      job.order.until || !job.has_quorum ? RestoredAs::kFork : RestoredAs::kContinuation;
  if (settings.restored_as == RestoredAs::kFork && !spec.allowed_calls.empty()) {
    settings.hold = Hold::kReview;
    settings.sent_in_review.clear();
  }

  const auto done =
      job.lifetime.guard(std::bind_front(&ArchiveRestorer::finish, this, std::ref(job)));
  commands_.deploy(std::move(deployment), done);
}

void ArchiveRestorer::finish(Job& job, Outcome<GuestStatus> outcome) {
  const Done<GuestStatus> done = std::move(job.done);
  const Done<> decide_removal = std::move(job.decide_removal);
  jobs_.erase(std::string(job.order.name));
  if (decide_removal) decide_removal(tl::unexpected(outcome.error()));
  done(std::move(outcome));
}

void ArchiveRestorer::cancel_all(const Refusal& why) {
  // The next leader gives a fenced original its gateway back.
  for (auto& [name, job] : jobs_) job.decide_removal = nullptr;
  while (!jobs_.empty()) finish(jobs_.begin()->second, tl::unexpected(why));
}

}  // namespace tercet::controller
