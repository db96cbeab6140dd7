#include "archiver/core/refiller.h"

namespace tercet::archive {
namespace {

constexpr Duration kRefillPeriod = 5s;
constexpr Duration kRegistrationLookPeriod = 100ms;
constexpr Duration kPeerListPatience = 3s;

WallTime oldest_base_of(std::span<const LogRun> runs) {
  WallTime oldest = WallTime::max();
  for (const LogRun& run : runs) {
    if (!run.bases.empty()) oldest = std::min(oldest, run.bases.front().taken);
  }
  return oldest;
}

bool is_covered_by(const LogRun& run, const LogRun& other) {
  return other.spec.id == run.spec.id && other.end() >= run.end() && !other.bases.empty() &&
         other.bases.front().checkpoint.index <= run.bases.front().checkpoint.index &&
         (run.is_copy || !other.is_copy);
}

}  // namespace

Refiller::Refiller(Dependencies parts)
    : parts_(std::move(parts)), next_round_(parts_.loop.make_timer([this] { begin_round(); })) {
  next_round_->set(parts_.loop.now());
}

// What this archiver has.

std::optional<CopySummary> Refiller::summarize(GuestId id) const {
  const Catalog& catalog = parts_.store.catalog();
  const Succession* own = catalog.find(id);
  const std::optional<ReplayRange> range = own ? catalog.best_range(*own) : std::nullopt;
  if (!range) return std::nullopt;
  const auto is_damaged = [this](const LogRun& run) { return parts_.scrubber.is_damaged(run); };
  CopySummary summary{.succession = id,
                      .generation = own->generation,
                      .replayable = range->end,
                      .is_copy = range->run->is_copy,
                      .roster = own->notes.roster,
                      .stopped_for = own->notes.stopped_for,
                      .oldest = oldest_base_of(own->runs),
                      .bytes = own->bytes(),
                      .has_damaged_runs = std::ranges::any_of(own->runs, is_damaged) ||
                                          parts_.cold.lacks_pages_of(*range->run) ||
                                          !range->base->why_pages_are_lost.empty(),
                      .has_damaged_module = parts_.scrubber.has_damaged_module(*own)};
  for (const StoredBlob& module : catalog.modules_for(*own)) summary.bytes += module.size;
  return summary;
}

bool Refiller::is_damaged(GuestId succession) const {
  const std::optional<CopySummary> own = summarize(succession);
  return own && own->is_damaged();
}

bool Refiller::is_in_use(GuestId succession) const {
  return parts_.feeds.follows(succession) || parts_.cold.is_fetching(succession) ||
         parts_.site.lists(succession);
}

AskUnlisted::Answer Refiller::list_copies() const {
  AskUnlisted::Answer copies;
  for (const auto& [id, is_stopped] : parts_.store.catalog().unlisted_successions()) {
    std::optional<CopySummary> own = summarize(id);
    if (own && !parts_.feeds.follows(id))
      copies.emplace_back(std::move(*own)).is_stopped = is_stopped;
  }
  return copies;
}

StoredRuns Refiller::read_runs(GuestId id) const {
  const std::optional<CopySummary> summary = summarize(id);
  if (!summary) return {};
  const Succession& own = *parts_.store.catalog().find(id);
  if (own.has_open_entries()) return {};
  return {summary->replayable, own.runs, own.notes, parts_.store.catalog().modules_for(own)};
}

// A round.

void Refiller::after_next_round(Task task) {
  awaiting_next_round_.push_back(std::move(task));
  if (!poll_) next_round_->set(parts_.loop.now());
}

void Refiller::on_stopped(GuestId succession) {
  const std::optional<CopySummary> own = summarize(succession);
  if (!own || own->is_copy) is_refilling_ = has_missed_a_guest_ = true;
}

void Refiller::begin_round() {
  if (!parts_.site.is_registered())
    return next_round_->set(parts_.loop.now() + kRegistrationLookPeriod);
  awaiting_this_round_ = std::exchange(awaiting_next_round_, {});
  has_missed_a_guest_ = false;
  set_ = parts_.site.own_set();
  poll_ = ArchiverPoll::ask(parts_.loop, parts_.network, set_.peers, AskUnlisted{},
                            kPeerListPatience, std::bind_front(&Refiller::plan, this));
}

void Refiller::plan(const ArchiverPoll::Answers<AskUnlisted>& answers) {
  is_incomplete_ = set_.peers.empty() || answers.size() < set_.peers.size();
  for (const auto& [peer, copies] : answers) {
    for (const CopySummary& copy : copies) jobs_[copy.succession].copies.push_back({peer, copy});
  }
  learn_of_missed_stops();
  // Ages grow only with each catalog. So archivers would hand a guest back and forth for ever, if
  // they fetched one that their next catalog drops.
  std::erase_if(jobs_, [this](const auto& job) {
    return std::ranges::none_of(job.second.copies, [this](const PeerCopy& each) {
      return each.copy.is_stopped && !parts_.store.expires_soon(each.copy.stopped_for);
    });
  });
  for (auto& [id, job] : jobs_) {
    std::ranges::stable_sort(job.copies, [](const PeerCopy& one, const PeerCopy& other) {
      return std::tie(other.copy.replayable, one.copy.oldest) <
             std::tie(one.copy.replayable, other.copy.oldest);
    });
  }
  work();
}

// A lost site's etcd will never tell of them. A continuation that it listed has left its seal here.
void Refiller::learn_of_missed_stops() {
  for (SiteRecords& former : parts_.site.former_sites()) {
    const auto was_stopped = [this](const SiteRecords::Guest& guest) {
      if (!jobs_.contains(guest.succession) || is_in_use(guest.succession)) return false;
      const Succession* own = parts_.store.catalog().find(guest.succession);
      const LogRun* last = own && !own->runs.empty() ? &own->runs.back() : nullptr;
      const ReplayPoint known =
          std::max(last ? last->end() : ReplayPoint{}, ReplayPoint{own ? own->generation : 0});
      if (std::ranges::none_of(jobs_.at(guest.succession).copies, [&](const PeerCopy& each) {
            return each.copy.is_stopped && !each.copy.roster.ids.empty() &&
                   each.copy.replayable >= known;
          }))
        return false;
      if (last) parts_.store.record(StopNotice{guest.succession, last->spec.id});
      return true;
    };
    if (std::erase_if(former.guests, was_stopped) > 0) parts_.store.record(std::move(former));
  }
}

void Refiller::work() {
  for (; !jobs_.empty(); jobs_.erase(jobs_.begin())) {
    const GuestId id = jobs_.begin()->first;
    Job& job = jobs_.begin()->second;
    while (job.tried < job.copies.size()) {
      if (begin_fetch(job, job.copies[job.tried++])) return;
    }
    const std::optional<CopySummary> own = summarize(id);
    const auto is_better = [&](const PeerCopy& each) {
      return !each.copy.is_damaged() && ((own && own->has_damaged_module) ||
                                         terms_of_refill(set_, own, each.copy, job.copies));
    };
    // One that has not offered the guest may only be late to hear of its stop.
    const bool awaits_witness = own && own->is_copy && job.copies.size() < set_.peers.size();
    is_incomplete_ |=
        (awaits_witness || std::ranges::any_of(job.copies, is_better)) && !is_in_use(id);
  }
  end_round();
}

bool Refiller::begin_fetch(const Job& job, const PeerCopy& source) {
  const GuestId id = source.copy.succession;
  const std::optional<CopySummary> own = summarize(id);
  const bool wants_runs = terms_of_refill(set_, own, source.copy, job.copies).has_value();
  if ((!wants_runs && own && !own->has_damaged_module) || is_in_use(id)) return false;
  const auto complain = [this, id, &source](const std::string& why) {
    parts_.log(
        fmt::format("cannot fetch the stopped guest {} from {}: {}", id, source.peer.id, why));
  };
  if (source.copy.bytes > parts_.spare_bytes()) {
    complain("this disk has no room for it");
    return false;
  }
  is_refilling_ |= !source.copy.is_damaged();
  fetch_ = std::make_unique<SuccessionFetch>(
      parts_, source, wants_runs,
      [this, &job, &source, wants_runs, complain](Result<StoredRuns> fetched) {
        const Result<> taken = std::move(fetched).and_then([&](StoredRuns stored) {
          return wants_runs ? adopt(job, source, std::move(stored)) : Result<>();
        });
        if (!taken) complain(taken.error().message);
        fetch_.reset();
        parts_.store.when_durable(lifetime_.guard([this] { work(); }));
      });
  return true;
}

// The terms are judged again, since the guest may have been restored meanwhile.
Result<> Refiller::adopt(const Job& job, const PeerCopy& source, StoredRuns stored) {
  const GuestId id = source.copy.succession;
  const Catalog& catalog = parts_.store.catalog();
  const auto terms = terms_of_refill(set_, summarize(id), source.copy, job.copies);
  if (!terms || is_in_use(id)) return {};
  for (const StoredBlob& module : stored.modules) {
    if (!catalog.find_blob(module.hash)) return fail("its module has just expired here");
  }

  AdoptRuns adopted{.succession = id, .generation = terms->generation, .notes = stored.notes};
  adopted.notes.roster = terms->roster;
  // It expires with the last of the others, or it would be fetched again and again.
  for (const auto& [peer, copy] : job.copies) {
    if (copy.is_stopped)
      adopted.notes.stopped_for = std::min(adopted.notes.stopped_for, copy.stopped_for);
  }
  adopted.unlisted_since = parts_.loop.wall_time() - adopted.notes.stopped_for;
  // The witnesses have been asked only where the succession ends, and not where earlier runs do.
  for (LogRun& run : stored.runs) run.is_copy = !terms->vouches || run.end() < stored.replayable;
  // The other archiver may have been down for a part of the history.
  if (const Succession* own = catalog.find(id)) {
    for (const LogRun& run : own->runs) {
      if (!run.bases.empty() && run.end() <= stored.replayable &&
          !parts_.scrubber.is_damaged(run) && !parts_.cold.lacks_pages_of(run) &&
          std::ranges::none_of(stored.runs, std::bind_front(is_covered_by, std::cref(run))))
        adopted.kept.push_back(run.number);
    }
  }
  parts_.log(fmt::format("fetched the stopped guest {} from {}{}", stored.runs.back().spec.name,
                         source.peer.id,
                         terms->vouches ? "" : ", and vouches for it only once the others answer"));
  adopted.runs = std::move(stored.runs);
  parts_.store.record(std::move(adopted));
  parts_.cold.on_adopted(id);
  return {};
}

void Refiller::end_round() {
  poll_.reset();
  is_refilling_ = is_incomplete_ || has_missed_a_guest_;
  was_refilled_ |= !is_refilling_;
  next_round_->set(parts_.loop.now() + (awaiting_next_round_.empty() ? kRefillPeriod : 0s));
  for (const Task& task : std::exchange(awaiting_this_round_, {})) task();
}

}  // namespace tercet::archive
