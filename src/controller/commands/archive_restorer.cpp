#include "controller/commands/archive_restorer.h"

#include "cluster/records/keys.h"
#include "common/base/probe.h"
#include "common/model/doubt_of_keys.h"
#include "controller/commands/format5_set_aside.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

constexpr Duration kLostSourcePatience = 3s;
// The waits between attempts double from a second. After so many the caller is told.
constexpr unsigned kFailuresBorne = 5;
constexpr unsigned kFailuresToGoBack = 4;

ArchiveRestore order_in(const std::string& name, const cluster::RestoreRecord& record) {
  return {name,         record.succession, /*replace=*/true,   record.force,
          record.until, record.by,         record.accepts_loss};
}

Stopper::Held how_original_is_held(const cluster::RestoreRecord& record) {
  if (record.is_original_archived) return Stopper::Held::kArchived;
  return record.force ? Stopper::Held::kForced : Stopper::Held::kNoLog;
}

tl::unexpected<Refusal> was_overtaken(const std::string& name) {
  return refuse(Refusal::Kind::kUndone, "{} has been restored elsewhere meanwhile", name);
}

}  // namespace

ArchiveRestorer::ArchiveRestorer(const cluster::Context& context, const Parts& parts)
    : context_(context), parts_(parts) {
  for (const Store::Item& item : parts.mirror.under(cluster::keys::kRestores)) {
    const auto record = context.read<cluster::RestoreRecord>(item).if_sound();
    const std::string name = item.key.substr(cluster::keys::kRestores.size());
    if (!record) {
      hold_for_damaged_record(name);
      continue;
    }
    Job& job = jobs_[name];
    job.order = order_in(name, *record);
    job.record = record;
    job.is_committed = true;
    if (const Guest* successor = find_successor(job)) {
      job.record->original = successor->id();
      // No archiver has answered this leader yet.
      job.next_attempt = context.loop.now() + 2 * kLostSourcePatience;
    }
    const Guest* original = parts.state.find(record->original);
    if (original && original->assignment().epoch == record->fence)
      parts.stopper.hold_again(*original, how_original_is_held(*record));
    job.has_lapsed =
        original && !find_successor(job) && original->assignment().epoch != record->fence;
  }
}

// The original may be sealed, so it waits for another order or a stop.
void ArchiveRestorer::hold_for_damaged_record(const std::string& name) {
  const Guest* original = parts_.state.find(name);
  if (!original || original->assignment().gateway_incarnation != 0) return;
  parts_.stopper.hold_again(*original, Stopper::Held::kNoLog);
  Job& job = jobs_[name];
  job.order.name = name;
  job.record = {.original = original->id()};
  job.next_attempt = RealTime::max();
}

Outcome<> ArchiveRestorer::check(const ArchiveRestore& order) const {
  const auto is_own = [&](const Tenant& tenant) {
    return order.by.tenant.empty() || order.by.tenant == tenant;
  };
  // An order takes the place of one that only waits, and for which nobody does.
  const auto earlier = jobs_.find(order.name);
  if (earlier != jobs_.end() &&
      (earlier->second.attempt || earlier->second.done ||
       (!parts_.state.find(order.name) && !is_own(earlier->second.order.by.tenant))))
    return refuse(Refusal::Kind::kConflict, "{} is being restored already", order.name);
  if (parts_.archivers.all().empty())
    return refuse(Refusal::Kind::kInvalid, "this cluster has no archivers: see docs/backups.md");
  const auto quarantined = parts_.state.quarantined().find(order.name);
  const bool has_damaged_record = quarantined != parts_.state.quarantined().end();
  if (has_damaged_record && is_own(quarantined->second.spec.tenant))
    return is_quarantined(order.name);
  const Guest* listed = parts_.state.find(order.name);
  if (listed && is_own(listed->tenant()) && order.succession &&
      order.succession != succession_of(listed->record.spec)) {
    return refuse(Refusal::Kind::kUndone,
                  "another guest has been given the name {0} since. To bring the lost one back, "
                  "`tercet stop {0}`, with --backup to keep its state, and repeat this",
                  order.name);
  }
  if (has_damaged_record || (listed && !(order.replace && is_own(listed->tenant())))) {
    return refuse(Refusal::Kind::kConflict,
                  "a guest named {} exists: --replace puts the restored one in its place",
                  order.name);
  }
  if (listed && !order.force && listed->has_cold_pages() &&
      listed->assignment().archivers.size() == 1) {
    return refuse(Refusal::Kind::kUndone,
                  "{} is a large ledger with one archiver, which would have the only copy until "
                  "its new hosts have fetched that. Add two archivers, or have the operator give "
                  "--force",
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
  Job& job = jobs_[order.name];
  job.order = std::move(order);
  job.done = std::move(done);
  job.is_committed = job.has_lapsed = false;
  job.cannot_go_back.reset();
  begin(job);
}

// Between attempts.

const Guest* ArchiveRestorer::find_successor(const Job& job) const {
  const Guest* listed = parts_.state.find(job.order.name);
  const bool is_it = listed && job.record &&
                     succession_of(listed->record.spec) == job.record->succession &&
                     listed->record.spec.archive.value.generation == job.record->generation;
  return is_it ? listed : nullptr;
}

void ArchiveRestorer::tick() {
  format5::end_finished_restores(parts_.mirror, parts_.state, parts_.chain);
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    if (Job& job = next++->second; !job.attempt) carry_on(job);
  }
}

void ArchiveRestorer::carry_on(Job& job) {
  if (job.has_lapsed) return end(job, was_overtaken(job.order.name));
  const RealTime now = context_.loop.now();
  const Guest* listed = parts_.state.find(job.order.name);
  if (const Guest* successor = find_successor(job)) {
    if (successor->has_taken_its_origin()) {
      if (!job.done) end(job, GuestStatus{});
      return;
    }
    const auto& source = successor->record.spec.archive.value.origin_source;
    // With no report, nobody can tell whether it still needs that.
    const bool may_get_it = source && parts_.archivers.has_run_since(*source, job.record->begun_at);
    if (!successor->report || !source || may_get_it) job.next_attempt = now + kLostSourcePatience;
    if (may_get_it && parts_.courier.is_starved(*successor)) {
      const size_t sources = successor->assignment().archivers.size();
      const bool was_the_last =
          !job.failed_sources.insert(source->id).second || job.failed_sources.size() >= sources;
      if (was_the_last) job.failed_sources.clear();
      if (sources > 1) job.next_attempt = now;
    }
  } else if ((listed ? listed->id() : GuestId{}) != job.record->original) {
    return end(job, was_stopped_meanwhile(job.order.name));
  } else if (const auto record = parts_.successions.find(job.record->succession);
             record && record->generation >= job.record->generation) {
    return end(job, was_overtaken(job.order.name));  // Its record is from an old copy of etcd.
  }
  if (now < job.next_attempt) return;
  TERCET_PROBE("controller: took a recorded restore up again");
  context_.log(fmt::format("{}: its restore is taken up again", job.order.name));
  begin(job);
}

// An attempt.

Done<> ArchiveRestorer::then(Job& job, Step step) {
  return job.lifetime.guard([this, &job, step](const Outcome<>& outcome) {
    outcome ? (this->*step)(job) : fail(job, outcome.error());
  });
}

Done<> ArchiveRestorer::when_delivered(Job& job, Step step, Step again) {
  job.is_undelivered = false;
  return job.lifetime.guard([this, &job, step, again](const Outcome<>& outcome) {
    if (!job.is_undelivered) return then(job, step)(outcome);
    context_.log(fmt::format("{}: {}", job.order.name, outcome.error().message));
    if (!job.attempt->can_replay_elsewhere()) {
      return fail(
          job, refuse(Refusal::Kind::kUndone,
                      "the new hosts of {} did not get its state from any archiver: the operator "
                      "should check that they reach those, and have room. Then try again",
                      job.order.name)
                   .value());
    }
    job.attempt->replay_elsewhere(then(job, again));
  });
}

void ArchiveRestorer::begin(Job& job) {
  job.lot = checksum(context_.loop.random_bytes(8));
  job.lifetime.renew();
  job.begun_at = parts_.mirror.revision();
  job.original.reset();
  if (const Guest* listed = parts_.state.find(job.order.name)) {
    job.original = listed->id();
    job.order.succession = succession_of(listed->record.spec);
    const auto& source = listed->record.spec.archive.value.origin_source;
    if (source && !listed->has_taken_its_origin()) job.failed_sources.insert(source->id);
  }
  if (!job.order.succession) job.order.succession = parts_.successions.find_missing(job.order.name);
  job.attempt = std::make_unique<SuccessionReplay>(context_, parts_.archivers, parts_.successions,
                                                   job.order, job.failed_sources);
  job.attempt->choose(then(job, &ArchiveRestorer::hold_original));
}

void ArchiveRestorer::hold_original(Job& job) {
  if (is_overtaken(job)) return end(job, was_overtaken(job.order.name));
  if (job.original) return hold(job, /*is_forced=*/false);
  const ArchiveRestore& order = job.order;
  if (order.force || job.is_committed ||
      !parts_.kept.has_live_guest_of(job.attempt->succession(), parts_.successions))
    return replay(job);
  fail(job, refuse(Refusal::Kind::kUndone,
                   "hosts still keep {}, with inputs that the archive may lack: the operator's "
                   "`tercet rebuild` brings it back. With --force the archive's takes its place",
                   order.name)
                .value());
}

// --force only overrides a refusal, so the archive gets all that it can.
void ArchiveRestorer::hold(Job& job, bool is_forced) {
  const Guest* original = parts_.state.find(*job.original);
  if (!original) return end(job, was_stopped_meanwhile(job.order.name));
  const auto on_held = [this, &job, is_forced](const Outcome<>& held) {
    if (held) return replay(job);
    job.order.force && !is_forced ? hold(job, /*is_forced=*/true) : fail(job, held.error());
  };
  parts_.stopper.hold(*original, job.lifetime.guard(on_held), is_forced);
}

void ArchiveRestorer::replay(Job& job) {
  job.attempt->replay(then(job, &ArchiveRestorer::rehearse));
}

RestoreVerdict ArchiveRestorer::judge(const Job& job) const {
  const SuccessionReplay& attempt = *job.attempt;
  const ArchiveRestore& order = job.order;
  const GuestSpec& last = attempt.replayed();
  // A guest that has moved on from a file has left this succession's head behind.
  const bool may_have_moved =
      parts_.successions.may_have_moved(attempt.succession(), attempt.last_started());
  // In format 5 a short restore leaves its guest under kStopping: see below.
  const bool awaits_consent = last.archive.value.hold == Hold::kStopping &&
                              last.archive.value.is_continuation() &&
                              !format_rules::knows_all_holds(last.format);
  RestoreVerdict verdict =
      judge_restore({.reaches_head = attempt.has_quorum() && !order.until && !may_have_moved,
                     .has_every_reply = last.archive.value.holds_replies ||
                                        parts_.stopper.is_archived(attempt.succession(), last.id),
                     .is_chosen_moment = order.until && attempt.has_quorum(),
                     .may_call = !last.allowed_calls.empty(),
                     .is_loss_accepted = order.accepts_loss || order.force,
                     .hold = awaits_consent ? Hold::kPossibleLoss : last.archive.value.hold});
  // The nearest that a gateway of format 5 knows. The same command releases it.
  if (verdict.hold == Hold::kPossibleLoss && !format_rules::knows_all_holds(parts_.state.format()))
    verdict.hold = Hold::kStopping;
  return verdict;
}

Deployment ArchiveRestorer::deployment_of(Job& job) const {
  Deployment deployment{
      .spec = job.attempt->successor(judge(job)), .by = job.order.by, .replaces = job.original};
  deployment.as_of = job.attempt->restored_from().as_of;
  deployment.doubt_left = doubt_left(deployment.spec, 0ns);
  deployment.lot = job.lot;
  deployment.on_undelivered = job.lifetime.guard([&job] { job.is_undelivered = true; });
  return deployment;
}

void ArchiveRestorer::rehearse(Job& job) {
  if (is_overtaken(job)) return end(job, was_overtaken(job.order.name));
  parts_.deployer.rehearse(deployment_of(job), when_delivered(job, &ArchiveRestorer::commit,
                                                              &ArchiveRestorer::rehearse));
}

void ArchiveRestorer::commit(Job& job) {
  const ArchiveRestore& order = job.order;
  const Guest* original = job.original ? parts_.state.find(*job.original) : nullptr;
  if (job.original && !original) return end(job, was_stopped_meanwhile(order.name));
  // The guest that an earlier attempt listed has never served, so its record knows what did.
  const bool keeps_its_time =
      original && job.record && job.record->original == original->id()
          ? job.record->keeps_its_time
          : !original || !parts_.stopper.is_archived(job.attempt->succession(), original->id());
  job.record = {job.attempt->succession(), job.attempt->generation(), order.until, order.force,
                order.by};
  job.record->begun_at = job.begun_at;
  job.record->accepts_loss = order.accepts_loss;
  job.record->keeps_its_time = keeps_its_time;
  if (original) {
    job.record->is_original_archived =
        parts_.stopper.is_archived(job.attempt->succession(), original->id());
    job.record->original = original->id();
    job.record->fence = original->assignment().epoch;
  }
  if (!std::exchange(job.is_committed, true)) job.failures = 0;
  parts_.chain.append({{cluster::keys::kRestores + order.name, print_record(*job.record)}});
  parts_.chain.when_committed(then(job, &ArchiveRestorer::seal));
}

void ArchiveRestorer::seal(Job& job) { job.attempt->seal(then(job, &ArchiveRestorer::deploy)); }

void ArchiveRestorer::deploy(Job& job) {
  parts_.deployer.start(
      deployment_of(job),
      [go_on = when_delivered(job, &ArchiveRestorer::await_successor, &ArchiveRestorer::deploy)](
          const Outcome<GuestId>& listed) { go_on(listed.map([](GuestId) {})); });
}

void ArchiveRestorer::await_successor(Job& job) {
  const Guest* listed = find_successor(job);
  TERCET_CHECK(listed);  // The Deployer answers in the very call that lists it.
  const GuestId successor = listed->id();
  job.restored_from = job.attempt->restored_from();
  job.restored_from->may_lack_replies = judge(job).kind == RestoreVerdict::Kind::kShort;
  job.attempt.reset();
  job.original.reset();
  job.next_attempt = context_.loop.now() + kLostSourcePatience;
  // So a stop of the successor ends the restore, even if it replaced no guest.
  job.record->original = successor;
  job.record->fence = {};
  parts_.chain.append({{cluster::keys::kRestores + job.order.name, print_record(*job.record)}});
  if (!job.done) return;
  if (!job.cannot_go_back) return answer_when_serving(job, successor);
  // Until the seal of this continuation, an earlier successor could still have started.
  std::exchange(job.done, nullptr)(
      refuse(Refusal::Kind::kUndone,
             "{}. So {} was not taken back: it goes on where it was, with all that it had",
             job.cannot_go_back->message, job.order.name));
}

void ArchiveRestorer::answer_when_serving(Job& job, GuestId successor) {
  const auto answer = [this, &job](Outcome<GuestStatus> status) {
    if (status) status->restored_from = job.restored_from;
    status ? end(job, status) : std::exchange(job.done, nullptr)(status);
  };
  parts_.waiters.add(successor, {}, job.lifetime.guard(answer), timings::kStartUpPatience);
}

// Its ends.

// The successor has started after all, or the record is from an old copy of etcd. To go on would
// fence a guest that serves, and with --until take back what it has done.
bool ArchiveRestorer::is_overtaken(const Job& job) {
  return job.is_committed && job.attempt->last_started() >= job.record->generation;
}

void ArchiveRestorer::fail(Job& job, const Refusal& why) {
  if (!job.record) return end(job, tl::unexpected(why));
  const std::string name = job.order.name;
  context_.log(fmt::format("{}: its restore has failed for now: {}", name, why.message));
  const Guest* original = job.original ? parts_.state.find(*job.original) : nullptr;
  if (original && original != find_successor(job) &&
      job.attempt->is_lost_by(original->assignment().archivers)) {
    return end(job,
               refuse(Refusal::Kind::kUndone,
                      "most archivers have lost {} meanwhile, so the original serves on", name));
  }
  const bool was_committed = std::exchange(job.is_committed, true);
  // A single archiver may have had that time, while most have the end.
  const bool gives_up_its_time = was_committed && job.original && job.record->until &&
                                 !job.record->keeps_its_time && job.failures >= kFailuresToGoBack;
  const bool is_caller_told =
      !was_committed || (!gives_up_its_time && job.failures == kFailuresBorne);
  // With no guest listed there is none to stop, so nothing else would end it.
  if (was_committed && is_caller_told && !job.original) return end(job, tl::unexpected(why));

  job.lifetime.renew();
  job.attempt.reset();
  if (gives_up_its_time) {
    TERCET_PROBE("controller: gave up going back in time");
    context_.log(
        fmt::format("{}: it cannot go back in time, so it is to go on where it was", name));
    job.cannot_go_back = why;
    job.record->until.reset();
    job.failures = 0;
    parts_.chain.append({{cluster::keys::kRestores + name, print_record(*job.record)}});
  }
  job.order = order_in(name, *job.record);
  job.next_attempt = context_.loop.now() + 1s * (1 << job.failures);
  job.failures = std::min(job.failures + 1, kFailuresBorne);
  const Guest* successor = find_successor(job);
  if (successor) parts_.stopper.release(successor->id());  // No seal has fenced that one.
  if (!job.done) return;
  if (!is_caller_told) {
    if (successor) answer_when_serving(job, successor->id());
    return;
  }
  std::exchange(job.done, nullptr)(
      was_committed
          ? refuse(Refusal::Kind::kUnavailable,
                   "{}. The restore has begun, so {} does not serve meanwhile. It is "
                   "tried again until it succeeds, the guest is stopped, or a restore "
                   "with --replace takes its place{}",
                   why.message, name,
                   // Until the continuation's seal, the fork that is listed can still start.
                   job.cannot_go_back ? ". It may then serve either at that time or where it "
                                        "was: see `tercet history`"
                                      : "")
          : tl::unexpected(why));
}

void ArchiveRestorer::end(Job& job, const Outcome<GuestStatus>& outcome) {
  const Guest* successor = find_successor(job);
  const auto ended = jobs_.extract(job.order.name);
  job.lifetime.renew();
  if (job.record) parts_.chain.append({{cluster::keys::kRestores + ended.key(), std::nullopt}});
  parts_.stopper.release(job.original.value_or(job.record ? job.record->original : GuestId{}));
  if (!job.done) return;
  if (outcome || !successor) return job.done(outcome);
  parts_.waiters.add(successor->id(), {}, std::move(job.done), timings::kStartUpPatience);
}

// The next leader gives a held original its gateway back, unless it finds the record.
void ArchiveRestorer::fail_all(const Refusal& why) {
  for (const auto& [name, job] : std::exchange(jobs_, {})) {
    if (job.done) job.done(tl::unexpected(why));
  }
}

}  // namespace tercet::controller
