#include "archiver/core/refiller.h"

#include "common/base/probe.h"

namespace tercet::archive {
namespace {

constexpr Duration kRefillPeriod = 5s;
constexpr Duration kPeerListPatience = 3s;
// A round's work is done on the loop that confirms entries.
constexpr size_t kBundlesInARound = 2;
constexpr size_t kMostAskedAgain = 512;
constexpr Duration kBetweenPages = 20ms;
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

bool Refiller::may_get_feed(const CopyOffer& offer) const {
  const GuestId id = offer.standing.succession;
  return offer.is_fed || parts_.feeds.follows(id) || parts_.cold.is_fetching(id) ||
         parts_.site.lists(id);
}

CopyOffer Refiller::offer_of(const Succession& own, bool is_stopped) const {
  const Catalog& catalog = parts_.store.catalog();
  CopyOffer offer{catalog.standing_of(own.id)};
  for (const ReplayRange& range : sound_ranges(own.id)) offer.history.push_back(span_of(range));
  offer.is_fed = parts_.feeds.follows(own.id);
  offer.is_stopped = !offer.is_fed && is_stopped;
  offer.stopped_for = catalog.notes_of(own).stopped_for;
  offer.bytes = own.bytes();
  for (const StoredBlob& module : catalog.modules_for(own)) offer.bytes += module.size;
  offer.has_damaged_module = parts_.scrubber.has_damaged_module(own);
  return offer;
}

AskCopies::Copies Refiller::list_copies(const AskCopies& asked) const {
  const Catalog& catalog = parts_.store.catalog();
  const std::map<GuestId, bool> unlisted = catalog.unlisted_successions();
  AskCopies::Copies copies;
  for (const auto& [id, own] : catalog.successions()) {
    if (!own.runs.empty())
      copies.loose.push_back(offer_of(own, unlisted.contains(id) && unlisted.at(id)));
  }

  const uint64_t start = parts_.membership.start();
  const auto read = std::ranges::find(asked.read, start, &BundlesRead::start);
  const Bundles::Page page =
      catalog.bundles().page_after(read == asked.read.end() ? 0 : read->last, kBundlesInARound);
  copies.read = {start, page.last};
  copies.has_more = page.has_more;
  std::set<GuestId> ids(asked.again.begin(), asked.again.end());
  ids.insert(page.successions.begin(), page.successions.end());
  for (const GuestId id : ids) {
    if (const Succession* own = catalog.bundles().find(id); own && !own->runs.empty())
      copies.bundled.push_back(offer_of(*own, /*is_stopped=*/true));
  }
  return copies;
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
      stored.notes = parts_.store.catalog().notes_of(*own);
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
  waits ? parts_.store.when_closed(asked.succession, send) : send();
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
  const Duration bundled_for = parts_.store.catalog().bundles().age_of(id);
  const WallTime oldest =
      own && best ? own->oldest_moment_kept(parts_.loop.wall_time(), bundled_for) : WallTime{};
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

void Refiller::on_damaged(const std::string& file) {
  const Catalog& catalog = parts_.store.catalog();
  if (const auto use = catalog.bundles().with_file(file); use && use->succession != GuestId{})
    return ask_again(use->succession);
  for (const auto& [id, own] : catalog.successions()) {
    if (is_damaged(id)) ask_again(id);
  }
  if (const StoredBlob* module = catalog.find_blob_in(file)) {
    for (const GuestId user : catalog.bundles().some_users_of(module->hash)) ask_again(user);
  }
}

AskCopies Refiller::make_question() {
  const auto first = asked_again_.size() < kMostAskedAgain
                         ? unsettled_.begin()
                         : unsettled_.upper_bound(asked_again_.back());
  asked_again_.assign(first, std::ranges::next(first, kMostAskedAgain, unsettled_.end()));
  AskCopies question{.again = asked_again_};
  for (const auto& [peer, read] : read_) question.read.push_back(read);
  return question;
}

void Refiller::begin_round() {
  if (!parts_.site.is_registered()) return next_round_->set(parts_.loop.now() + pause_);
  awaiting_this_round_ = std::exchange(awaiting_next_round_, {});
  SetMembership& membership = parts_.membership;
  const std::vector<ArchiverAddress> peers = membership.peers();
  const AskCopies question = make_question();
  unsettled_before_ = unsettled_.size();
  is_incomplete_ = !membership.counts() || asked_again_.size() < unsettled_before_;
  has_unread_bundles_ = false;
  const auto on_answers = [this, &membership, asked = peers.size(), start = membership.start(),
                           counted = membership.counts()](const auto& answers) {
    is_incomplete_ |= answers.size() < asked;
    bool has_heard_all = counted && answers.size() == asked;
    for (const auto& [peer, answer] : answers) {
      if (counted && start == membership.start()) membership.on_view_of_peer(answer.view);
      has_heard_all &= answer.view.counts();
      read_[peer.id] = answer.answer.read;
      has_unread_bundles_ |= answer.answer.has_more;
    }
    is_incomplete_ |= has_unread_bundles_;
    for (const GuestId id : asked_again_) {
      if (has_heard_all) unsettled_.erase(id);
    }
    plan(answers);
  };
  poll_ = ArchiverPoll::ask(parts_.loop, parts_.network, peers, question, kPeerListPatience,
                            on_answers);
}

void Refiller::plan(const ArchiverPoll::Answers<AskCopies>& answers) {
  std::map<GuestId, std::vector<Standing>> vouched;
  for (const auto& [peer, copies] : answers) {
    const auto take = [&, &peer = peer, &view = copies.view](const CopyOffer& offer,
                                                             bool is_bundled) {
      // Ages grow only with each catalog. So archivers would hand a guest back and forth for ever,
      // if they fetched one that their next catalog drops.
      if (offer.is_stopped && parts_.store.expires_soon(offer.stopped_for)) return;
      const GuestId id = offer.standing.succession;
      if (view.counts()) vouched[id].push_back(offer.standing);
      jobs_[id].push_back({peer, offer, is_bundled});
    };
    for (const CopyOffer& offer : copies.answer.loose) take(offer, /*is_bundled=*/false);
    for (const CopyOffer& offer : copies.answer.bundled) take(offer, /*is_bundled=*/true);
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
      const PeerOffer& next = job[tried_++];
      if (begin_fetch(next.peer, next.offer)) return;
    }
    end_job(id, job);
  }
  end_round();
}

void Refiller::end_job(GuestId id, std::span<const PeerOffer> job) {
  for (const auto& [peer, offer, is_bundled] : job) {
    // History is copied only once the feed has brought a state.
    const bool awaits_feed = !was_refilled_ && offer.is_fed && sound_ranges(id).empty();
    const bool lacks_some = awaits_feed || wanted_from(offer) || wants_module_from(offer);
    is_incomplete_ |= lacks_some;
    if (!is_bundled) continue;
    // To vouch it needs its peers' standings in one round, and their bundles differ.
    const bool may_yet_vouch = offer.standing.vouches &&
                               !parts_.store.catalog().standing_of(id).vouches &&
                               !std::ranges::binary_search(asked_again_, id);
    // A damaged copy may be mended there without a change to its bundle.
    const bool may_be_mended = offer.history.empty() && sound_ranges(id).empty();
    if (lacks_some || may_yet_vouch || may_be_mended || is_damaged(id) || may_get_feed(offer))
      ask_again(id);
  }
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
                    own && !offer.is_stopped ? catalog.notes_of(*own) : stored.notes};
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
  const bool goes_on = has_unread_bundles_ || (unsettled_.size() < unsettled_before_ &&
                                               asked_again_.size() < unsettled_before_);
  if (!goes_on) pause_ = was_refilled_ ? kRefillPeriod : std::min(2 * pause_, kRefillPeriod);
  const Duration pause = goes_on ? kBetweenPages : pause_;
  next_round_->set(parts_.loop.now() + (awaiting_next_round_.empty() ? pause : 0s));
  for (const Task& task : std::exchange(awaiting_this_round_, {})) task();
}

}  // namespace tercet::archive
