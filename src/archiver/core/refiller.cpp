#include "archiver/core/refiller.h"

#include "common/base/probe.h"

namespace tercet::archive {
namespace {

constexpr Duration kRefillPeriod = 5s;
constexpr Duration kPeerListPatience = 3s;
constexpr HistoryPoint kEndOfHistory{UINT64_MAX};

HistorySpan span_of(const ReplayRange& range) {
  const uint64_t generation = range.end.generation;
  return {{generation, range.run->bases.front().checkpoint.index}, {generation, range.end.index}};
}

bool is_covered_by(const LogRun& run, const LogRun& other) {
  return other.spec.id == run.spec.id && other.end() >= run.end() &&
         other.bases.front().checkpoint.index <= run.bases.front().checkpoint.index;
}

}  // namespace

Refiller::Refiller(Dependencies parts)
    : parts_(std::move(parts)), next_round_(parts_.loop.make_timer([this] { begin_round(); })) {
  next_round_->set(parts_.loop.now());
}

// What this archiver has.

bool Refiller::is_sound(const LogRun& run) const {
  return !run.bases.empty() && run.bases.back().why_pages_are_lost.empty() &&
         !parts_.scrubber.is_damaged(run) && !parts_.cold.lacks_pages_of(run);
}

std::vector<ReplayRange> Refiller::sound_ranges(GuestId id) const {
  std::vector<ReplayRange> ranges;
  const Succession* own = parts_.store.catalog().find(id);
  for (const LogRun& run : own ? std::span(own->runs) : std::span<const LogRun>()) {
    const std::optional<ReplayRange> range = parts_.store.catalog().best_range(run);
    if (range && is_sound(run)) ranges.push_back(*range);
  }
  return ranges;
}

bool Refiller::is_damaged(GuestId succession) const {
  const Succession* own = parts_.store.catalog().find(succession);
  const auto is_unsound = [this](const LogRun& run) {
    return !run.bases.empty() && !is_sound(run);
  };
  return own &&
         (std::ranges::any_of(own->runs, is_unsound) || parts_.scrubber.has_damaged_module(*own));
}

// It searches all of etcd's guests, so ask it last.
bool Refiller::may_get_feed(const CopyOffer& offer) const {
  const GuestId id = offer.standing.succession;
  return offer.is_fed || parts_.feeds.follows(id) || parts_.cold.is_fetching(id) ||
         parts_.site.lists(id);
}

std::vector<CopyOffer> Refiller::list_copies() const {
  const Catalog& catalog = parts_.store.catalog();
  const std::map<GuestId, bool> unlisted = catalog.unlisted_successions();
  std::vector<CopyOffer> offers;
  for (const auto& [id, own] : catalog.successions()) {
    if (own.runs.empty()) continue;
    CopyOffer& offer = offers.emplace_back(CopyOffer{catalog.standing_of(id)});
    for (const ReplayRange& range : sound_ranges(id)) offer.history.push_back(span_of(range));
    offer.is_fed = parts_.feeds.follows(id);
    offer.is_stopped = !offer.is_fed && unlisted.contains(id) && unlisted.at(id);
    offer.stopped_for = own.notes.stopped_for;
    offer.bytes = own.bytes();
    for (const StoredBlob& module : catalog.modules_for(own)) offer.bytes += module.size;
    offer.has_damaged_module = parts_.scrubber.has_damaged_module(own);
  }
  return offers;
}

void Refiller::read_runs(const ReadRuns& asked, std::function<void(StoredRuns)> done) {
  const Task send = lifetime_.guard([this, asked, done = std::move(done)] {
    StoredRuns stored;
    for (const ReplayRange& range : sound_ranges(asked.succession)) {
      const HistorySpan span = span_of(range);
      if (span.to <= asked.wanted.from || span.from >= asked.wanted.to) continue;
      LogRun run = range.run->closed_part();
      if (span.from.generation == asked.wanted.from.generation)
        run.drop_before(asked.wanted.from.index);
      if (!run.bases.empty()) stored.runs.push_back(std::move(run));
    }
    if (const Succession* own = parts_.store.catalog().find(asked.succession)) {
      stored.notes = own->notes;
      stored.modules = parts_.store.catalog().modules_for(*own);
    }
    done(std::move(stored));
  });
  const auto has_wanted_entries_open = [&](const ReplayRange& range) {
    return range.run->has_open_entries() &&
           HistoryPoint{range.end.generation, range.run->open.first} <= asked.wanted.to;
  };
  const bool waits = parts_.store.is_closing() ||
                     std::ranges::any_of(sound_ranges(asked.succession), has_wanted_entries_open);
  waits ? parts_.store.when_closed(send) : send();
}

// What it lacks.

// The end of a log is left to the feed, unless the guest has stopped. To copy that would make the
// run one that no feed continues.
std::optional<HistorySpan> Refiller::wanted_from(const CopyOffer& offer) const {
  const GuestId id = offer.standing.succession;
  const Succession* own = parts_.store.catalog().find(id);
  const std::vector<ReplayRange> ranges = sound_ranges(id);
  const bool is_last_sound = !ranges.empty() && ranges.back().run == &own->runs.back();
  const auto best = own ? parts_.store.catalog().best_range(*own) : std::nullopt;
  if (offer.history.empty() ||
      (!is_last_sound &&
       (may_get_feed(offer) || (best && offer.history.back().to < span_of(*best).to)))) {
    return std::nullopt;
  }

  std::optional<HistorySpan> wanted;
  const auto want = [&](const HistorySpan& gap) {
    const auto fills = [&](const HistorySpan& each) {
      return each.from < gap.to && each.to > gap.from;
    };
    if (gap.from < gap.to && std::ranges::any_of(offer.history, fills))
      wanted = {wanted.value_or(gap).from, gap.to};
  };
  // A later run may begin before an earlier one does.
  std::vector<ReplayRange> in_order = ranges;
  std::ranges::sort(in_order, {}, [](const ReplayRange& range) { return span_of(range).from; });
  const WallTime oldest =
      own && best ? own->oldest_moment_kept(parts_.loop.wall_time()) : WallTime{};
  HistoryPoint reached;
  for (const ReplayRange& range : in_order) {
    if (range.run->bases.front().taken > oldest) want({reached, span_of(range).from});
    reached = std::max(reached, span_of(range).to);
  }
  if (offer.history.back().to > reached && (offer.is_stopped || !is_last_sound) &&
      !may_get_feed(offer)) {
    want({reached, kEndOfHistory});
  }
  return wanted;
}

bool Refiller::wants_module_from(const CopyOffer& offer) const {
  const Succession* own = parts_.store.catalog().find(offer.standing.succession);
  return own && parts_.scrubber.has_damaged_module(*own) && !offer.has_damaged_module &&
         !may_get_feed(offer);
}

// A round.

void Refiller::after_next_round(Task task) {
  awaiting_next_round_.push_back(std::move(task));
  if (!poll_) next_round_->set(parts_.loop.now());
}

void Refiller::on_stopped(GuestId succession) {
  if (sound_ranges(succession).empty()) is_refilling_ = is_incomplete_ = true;
}

void Refiller::begin_round() {
  if (!parts_.site.is_registered()) return next_round_->set(parts_.loop.now() + pause_);
  awaiting_this_round_ = std::exchange(awaiting_next_round_, {});
  SetMembership& membership = parts_.membership;
  const std::vector<ArchiverAddress> peers = membership.peers();
  is_incomplete_ = !membership.counts();
  const auto on_answers = [this, &membership, asked = peers.size(), start = membership.start(),
                           counted = membership.counts()](const auto& answers) {
    is_incomplete_ |= answers.size() < asked;
    for (const auto& [peer, answer] : answers) {
      if (counted && start == membership.start()) membership.on_view_of_peer(answer.view);
    }
    plan(answers);
  };
  poll_ = ArchiverPoll::ask(parts_.loop, parts_.network, peers, AskCopies{}, kPeerListPatience,
                            on_answers);
}

void Refiller::plan(const ArchiverPoll::Answers<AskCopies>& answers) {
  std::map<GuestId, std::vector<Standing>> vouched;
  for (const auto& [peer, copies] : answers) {
    for (const CopyOffer& offer : copies.answer) {
      // Ages grow only with each catalog. So archivers would hand a guest back and forth for ever,
      // if they fetched one that their next catalog drops.
      if (offer.is_stopped && parts_.store.expires_soon(offer.stopped_for)) continue;
      const GuestId id = offer.standing.succession;
      if (copies.view.counts()) vouched[id].push_back(offer.standing);
      jobs_[id].push_back({peer, offer});
    }
  }
  for (auto& [id, job] : jobs_) {
    std::ranges::stable_sort(job, std::greater(), [](const PeerOffer& each) {
      return each.offer.history.empty() ? HistoryPoint{} : each.offer.history.back().to;
    });
  }
  // It may have been cut off for all of a guest's life.
  for (const auto& [id, standings] : vouched) {
    if (parts_.membership.counts() && !parts_.store.catalog().standing_of(id).vouches) {
      parts_.store.take_standings(standings);
    }
  }
  work();
}

void Refiller::work() {
  for (; !jobs_.empty(); jobs_.erase(jobs_.begin()), tried_ = 0) {
    const auto& [id, job] = *jobs_.begin();
    while (tried_ < job.size()) {
      const auto& [peer, offer] = job[tried_++];
      if (begin_fetch(peer, offer)) return;
    }
    for (const auto& [peer, offer] : job) {
      // History is copied only once the feed has brought a state.
      const bool awaits_feed = !was_refilled_ && offer.is_fed && sound_ranges(id).empty();
      is_incomplete_ |= awaits_feed || wanted_from(offer) || wants_module_from(offer);
    }
  }
  end_round();
}

bool Refiller::begin_fetch(const ArchiverAddress& peer, const CopyOffer& offer) {
  const GuestId id = offer.standing.succession;
  const std::optional<HistorySpan> wanted = wanted_from(offer);
  if (!wanted && !wants_module_from(offer)) return false;
  const auto complain = [this, id, &peer](const std::string& why) {
    parts_.log(fmt::format("cannot fetch the guest {} from {}: {}", id, peer.id, why));
  };
  if (offer.bytes > parts_.spare_bytes()) {
    complain("this disk has no room for it");
    return false;
  }
  is_refilling_ = true;
  fetch_ = std::make_unique<SuccessionFetch>(
      parts_, peer, ReadRuns{id, wanted.value_or(HistorySpan{})},
      [this, &peer, &offer, wanted, complain](Result<StoredRuns> fetched) {
        // The guest may have been restored meanwhile.
        const Result<> taken = std::move(fetched).and_then([&](StoredRuns stored) {
          const bool adopts = !stored.runs.empty() && wanted_from(offer) == wanted;
          return adopts ? adopt(peer, offer, std::move(stored)) : Result<>();
        });
        if (!taken) complain(taken.error().message);
        fetch_.reset();
        parts_.store.when_durable(lifetime_.guard([this] { work(); }));
      });
  return true;
}

Result<> Refiller::adopt(const ArchiverAddress& peer, const CopyOffer& offer, StoredRuns stored) {
  const GuestId id = offer.standing.succession;
  const Catalog& catalog = parts_.store.catalog();
  for (const StoredBlob& module : stored.modules) {
    if (!catalog.find_blob(module.hash)) return fail("its module has just expired here");
  }
  const Succession* own = catalog.find(id);
  const bool is_in_use = may_get_feed(offer);
  const ReplayPoint end = stored.runs.back().end();
  // The run that is fed must stay the last. The next round finds it further on.
  if (is_in_use && own->runs.back().end() < end) return {};

  AdoptRuns adopted{id, offer.standing.generation,
                    own && !offer.is_stopped ? own->notes : stored.notes};
  // It expires with the peer's, or it would be fetched again and again.
  adopted.unlisted_since = parts_.loop.wall_time() - adopted.notes.stopped_for;
  for (const LogRun& run : own ? std::span(own->runs) : std::span<const LogRun>()) {
    if (run.bases.empty()) continue;
    const bool is_last = &run == &own->runs.back() && run.end() == end;
    const bool is_covered =
        std::ranges::any_of(stored.runs, std::bind_front(is_covered_by, std::cref(run)));
    if (run.end() > end || (is_sound(run) && (is_last || !is_covered)))
      adopted.kept.push_back(run.number);
  }
  TERCET_PROBE("archiver: copied history from a peer");
  parts_.log(fmt::format("fetched {} guest {} from {}",
                         offer.is_stopped ? "the stopped" : "history of the",
                         stored.runs.back().spec.name, peer.id));
  adopted.runs = std::move(stored.runs);
  for (LogRun& run : adopted.runs) run.is_copy = true;
  // What it vouches for by a run of its own must outlast that run.
  parts_.store.record(catalog.standing_of(id));
  parts_.store.record(std::move(adopted));
  if (!is_in_use) parts_.cold.on_adopted(id);
  return {};
}

void Refiller::end_round() {
  poll_.reset();
  is_refilling_ = is_incomplete_;
  was_refilled_ |= !is_refilling_;
  pause_ = was_refilled_ ? kRefillPeriod : std::min(2 * pause_, kRefillPeriod);
  next_round_->set(parts_.loop.now() + (awaiting_next_round_.empty() ? pause_ : 0s));
  for (const Task& task : std::exchange(awaiting_this_round_, {})) task();
}

}  // namespace tercet::archive
