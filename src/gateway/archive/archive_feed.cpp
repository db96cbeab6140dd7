#include "gateway/archive/archive_feed.h"

#include <algorithm>
#include <ranges>

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/model/archiving.h"

namespace tercet::gateway {
namespace {

constexpr size_t kEntriesPerMessageBytes = 1 << 20;
// Saved entries of this weight do not wait for the batch. A whole period of a few busy guests takes
// longer than a tick to compress. See journal/a-gateways-tail.md.
constexpr size_t kWorthPackingEarly = 32 << 10;
constexpr size_t kUnconfirmedBytes = 16 << 20;
// How much log is kept for an archiver that follows, and for one that is out of reach.
constexpr size_t kKeptForArchiver = 48 << 20;
constexpr size_t kKeptForAbsentArchiver = 4 << 20;
// A busy archiver loses its links for some seconds. It would be busier still if each of its busy
// guests then needed a snapshot. So it counts as following for this long.
constexpr Duration kLostArchiverAwaited = 15s;
constexpr Duration kFullArchiverRetry = 500ms;
constexpr Duration kSupplyPeriod = 250ms;
constexpr Duration kLongArchiveLag = 2s;
// An archiver whose disk hangs keeps its link.
constexpr Duration kLongestWaitForModule = 20s;

}  // namespace

ArchiveFeed::ArchiveFeed(const GuestSpec& spec, const Assignment& assignment, Loop& loop,
                         ArchiveLinks& links, protocol::Sequencer& sequencer, Handler handler)
    : spec_(spec),
      epoch_(assignment.epoch),
      loop_(loop),
      links_(links),
      sequencer_(sequencer),
      handler_(std::move(handler)) {
  reassign(assignment);
}

ArchiveFeed::~ArchiveFeed() {
  links_.unsubscribe(spec_.id, *this);
  close_feeds();
}

// So a guest that is stopped or replaced is restored with all that it ever saved.
void ArchiveFeed::close_feeds() {
  for (Follower& follower : followers_) {
    if (follower.state == Follower::State::kClosed) continue;
    copy_new_entries();
    send_entries(follower, Haste::kLastChance);
    links_.send(follower.archiver, spec_, epoch_, archive::CloseFeed{sequencer_.commit_index()});
    follower.state = Follower::State::kClosed;
  }
}

void ArchiveFeed::reassign(const Assignment& assignment) {
  is_listed_ |= archiving_of(spec_, assignment) != Archiving::kNone;
  if (!is_listed_) return;
  links_.subscribe(spec_.id, *this);
  seats_ = assignment.seats;
  std::erase_if(seats_, std::mem_fn(&Member::is_vacated));

  const std::vector<Follower> before = std::exchange(followers_, {});
  for (const ArchiverAddress& archiver : assignment.archivers) {
    const auto known = std::ranges::find(before, archiver, &Follower::archiver);
    followers_.push_back(known != before.end()
                             ? *known
                             : Follower{.archiver = archiver, .caught_up_at = loop_.now()});
  }

  archive::Roster roster{assignment.version};
  for (const Follower& follower : followers_) roster.ids.push_back(follower.archiver.id);
  if (archive::knows_all_messages(assignment.format) && roster.ids != roster_.ids) {
    roster_ = std::move(roster);
    send_to_all(roster_);
  }

  const uint64_t revised = checksum(encode(spec_));
  if (std::exchange(spec_checksum_, revised) == revised) return;
  revised_at_ = loop_.now();
  send_to_all(archive::ReviseSpec{spec_});
}

void ArchiveFeed::send_to_all(const archive::FromGateway& message) {
  for (const Follower& follower : followers_) {
    if (follower.state != Follower::State::kClosed)
      links_.send(follower.archiver, spec_, epoch_, message);
  }
}

bool ArchiveFeed::holds(const Output& output, const PendingRequests& pending) const {
  if (output.kind != OutputKind::kReply) return output.kind == OutputKind::kCall && is_archived();
  return holds_replies() || (pending.is_from_sibling(output.id) && is_archived());
}

void ArchiveFeed::on_voted(const Output& output, const PendingRequests& pending) {
  if (!holds(output, pending)) return;
  if (!is_listed_) links_.subscribe(spec_.id, *this);
  hurry(entry_that_makes(output.at));
  const protocol::Tracer& tracer = sequencer_.tracer();
  if (tracer.enabled()) tracer.trace(trace::HeldForArchive{protocol::describe(output)});
}

// The log.

void ArchiveFeed::copy_new_entries() {
  if (sequencer_.epoch_start() == 0) return;
  const protocol::SequencerLog& sealed = sequencer_.log();
  if (!cursor_ || sealed.first() > log_.last() + 1) {
    log_.restart_at(sealed.first());
    cursor_.emplace(sealed.first(), spec_.timing.tick);
  }
  while (log_.last() < sealed.last()) {
    const protocol::Entry& entry = sealed[log_.last() + 1];
    log_.append(entry, {.seen = loop_.now()});
    log_.note(entry.index).horizon = cursor_->read_to(entry.index, log_).horizon;
    if (!lagging_since_) lagging_since_ = loop_.now();
    // The next gateway's log may begin here, and could not fill a gap before it.
    if (entry.checkpoint && !entry.compares_only) hurry(entry.index);
  }
}

Index ArchiveFeed::entry_that_makes(VirtualTime made) {
  copy_new_entries();
  TERCET_CHECK(!log_.empty());
  // A step that begins before the last horizon may end after it.
  Index index = log_.last();
  while (index > std::max(log_.first(), replayable_) && log_.note(index - 1).horizon > made)
    --index;
  return index;
}

Index ArchiveFeed::last_entry_before(VirtualTime anchor) {
  copy_new_entries();
  Index index = log_.last();
  while (log_.contains(index) && log_[index].anchor >= anchor) --index;
  return index;
}

void ArchiveFeed::trim() {
  if (!cursor_) return;
  // The last saved entry stays, so that an archiver that starts again has something to start with.
  const Index limit = std::min(cursor_->next_to_play(), sequencer_.commit_index());
  const RealTime now = loop_.now();
  const auto is_needed = [&](const Follower& follower) {
    const bool follows =
        follower.state == Follower::State::kFollowing || now < follower.awaited_until;
    return follower.stored < log_.first() &&
           log_.weight() <= (follows ? kKeptForArchiver : kKeptForAbsentArchiver);
  };
  while (log_.first() < limit && std::ranges::none_of(followers_, is_needed))
    log_.drop_before(log_.first() + 1);
}

// Sending.

void ArchiveFeed::poll() {
  hold_back_guest();
  if (followers_.empty() || is_fenced_) return;
  copy_new_entries();
  if (spec_.archive.value.holds_replies) hurry(log_.last());
  for (Follower& follower : followers_) {
    if (follower.state == Follower::State::kClosed) open(follower);
    if (follower.sent < urgent_through_) send_entries(follower);
  }
  if (replayable_ < urgent_through_ && std::exchange(has_gathered_entries_, false))
    links_.request_flush();
}

void ArchiveFeed::on_frames_sent() {
  const Index saved = sequencer_.commit_index();
  for (Follower& follower : followers_) {
    if (follower.state != Follower::State::kFollowing || follower.sent >= saved) continue;
    copy_new_entries();
    if (log_.weight_after(follower.sent) - log_.weight_after(saved) >= kWorthPackingEarly)
      send_entries(follower, Haste::kMayGather);
  }
}

void ArchiveFeed::on_batch_due() {
  last_packed_ = {};
  trim();
  if (is_fenced_) return;
  if (is_holding_back_) handler_.request_poll();
  copy_new_entries();
  for (Follower& follower : followers_) {
    if (follower.state == Follower::State::kClosed) open(follower);
    if (follower.state == Follower::State::kFollowing && follower.replayable >= follower.sent)
      follower.caught_up_at = loop_.now();
    send_entries(follower);
    supply_snapshot(follower);
  }
}

// Until the epoch's own entry is saved, the gateway does not know how far earlier epochs had come.
void ArchiveFeed::open(Follower& follower) {
  if (!cursor_ || !sequencer_.can_seal() || sequencer_.commit_index() < sequencer_.epoch_start() ||
      loop_.now() < follower.reopen_at || follower.archiver.address.empty()) {
    return;
  }
  if (!log_.contains(sequencer_.commit_index()) || !log_[sequencer_.commit_index()].is_archived()) {
    if (!sequencer_.is_archived()) sequencer_.want_entry();
    return;
  }
  follower.state = Follower::State::kOpening;
  links_.send(follower.archiver, spec_, epoch_,
              archive::OpenFeed{spec_, sequencer_.commit_index()});
  if (!roster_.ids.empty()) links_.send(follower.archiver, spec_, epoch_, roster_);
}

void ArchiveFeed::send_entries(Follower& follower, Haste haste) {
  if (follower.state != Follower::State::kFollowing) return;
  const Index saved = sequencer_.commit_index();
  TERCET_CHECK(saved <= log_.last());
  const auto has_room = [&] {
    return !links_.is_congested(follower.archiver) &&
           log_.weight_after(follower.stored) - log_.weight_after(follower.sent) <
               kUnconfirmedBytes;
  };
  while (follower.sent < saved && (haste == Haste::kLastChance || has_room())) {
    // What it has not confirmed has been dropped here, so its disk hangs. Send it no more.
    if (follower.stored < follower.sent && follower.stored + 1 < log_.first()) return;
    if (follower.sent + 1 < log_.first()) follower.stored = follower.sent = log_.first() - 1;
    const archive::SavedEntries& batch = pack_from(follower.sent + 1);
    follower.sent = batch.last;
    if (haste == Haste::kMayGather) {
      has_gathered_entries_ = true;
      links_.gather(follower.archiver, spec_, epoch_, batch);
    } else {
      links_.send(follower.archiver, spec_, epoch_, batch);
    }
  }
}

// Archivers that keep up all need the same entries.
const archive::SavedEntries& ArchiveFeed::pack_from(Index first) {
  if (last_packed_.first == first) return last_packed_;
  std::vector<const protocol::Entry*> entries;
  for (size_t size = 0; first <= sequencer_.commit_index() && size < kEntriesPerMessageBytes;)
    size += entries.emplace_back(&log_[first++])->weight();
  const VirtualTime now = sequencer_.clock().virtual_time(loop_.now());
  return last_packed_ = archive::SavedEntries::pack(entries, calendar() - now.time_since_epoch());
}

// The vote is only good to a second, so this machine's calendar serves while it agrees with that.
WallTime ArchiveFeed::calendar() const {
  const WallTime own = loop_.wall_time();
  const WallTime voted = sequencer_.voted_calendar(loop_.now());
  return std::chrono::abs(own - voted) <= 1s ? own : voted;
}

void ArchiveFeed::supply_snapshot(Follower& follower) {
  if (follower.wants_snapshot == 0 || loop_.now() < follower.next_supply) return;
  follower.next_supply = loop_.now() + kSupplyPeriod;
  sequencer_.order_snapshot(std::min(follower.wants_snapshot, log_.last() + 1));
  for (const Member& seat : seats_) handler_.allow_supply(seat, follower.archiver.id);
  links_.send(follower.archiver, spec_, epoch_, archive::SnapshotSuppliers{seats_});
  handler_.request_poll();
}

// What the archivers answer.

void ArchiveFeed::on_message(const ArchiverAddress& from, Epoch epoch,
                             const archive::ToGateway& message) {
  const auto follower = std::ranges::find(followers_, from, &Follower::archiver);
  if (epoch != epoch_ || is_fenced_ || follower == followers_.end() ||
      follower->state == Follower::State::kClosed) {
    return;
  }
  if (const auto* stored = std::get_if<archive::StoredLog>(&message))
    return on_stored(*follower, *stored);
  if (const auto* later = std::get_if<archive::LaterEpoch>(&message)) {
    later_epoch_ = std::max(later_epoch_, later->epoch);
    return;
  }
  if (std::holds_alternative<archive::NoRoom>(message)) {
    on_link_lost(from);
    follower->reopen_at = loop_.now() + kFullArchiverRetry;
    return;
  }
  TERCET_PROBE("gateway: heard that its guest has a continuation");
  is_fenced_ = true;
  close_feeds();
  handler_.request_poll();
}

// After a forced recovery an archiver may hold entries that the guest has lost.
bool ArchiveFeed::is_prefix_of_log(const archive::StoredLog& stored) const {
  if (log_.contains(stored.last)) return log_[stored.last].mac == stored.last_mac;
  return log_.contains(stored.last + 1) && log_[stored.last + 1].previous == stored.last_mac;
}

void ArchiveFeed::on_stored(Follower& follower, const archive::StoredLog& stored) {
  copy_new_entries();
  const bool is_first = follower.state == Follower::State::kOpening;
  const bool is_prefix = is_prefix_of_log(stored);
  if (is_first) {
    if (!is_prefix) TERCET_PROBE("gateway: an archiver must start again from a snapshot");
    follower.state = Follower::State::kFollowing;
    follower.stored = follower.sent = is_prefix ? stored.last : log_.first() - 1;
  }
  if (is_prefix || stored.last < log_.first())
    follower.stored = std::clamp(stored.last, follower.stored, follower.sent);
  follower.wants_snapshot = is_prefix ? stored.wants_snapshot : 0;
  follower.prepared = stored.prepared;
  if (is_holding_back_) handler_.request_poll();
  if (is_prefix) follower.replayable = std::min(stored.replayable, stored.last);
  if (log_.contains(follower.replayable))
    follower.caught_up_at = std::max(follower.caught_up_at, log_.note(follower.replayable).seen);
  count_quorum();
  if (is_first || follower.sent < urgent_through_) send_entries(follower);
  supply_snapshot(follower);
}

void ArchiveFeed::count_quorum() {
  for (const Follower& follower : followers_) {
    const auto has_as_much = [&](const Follower& other) {
      return other.replayable >= follower.replayable;
    };
    const size_t copies = std::ranges::count_if(followers_, has_as_much);
    if (follower.replayable <= replayable_ || copies < archive_quorum(followers_.size())) continue;
    if (replayable_ < urgent_through_) handler_.request_poll();
    replayable_ = follower.replayable;
    if (replayable_ >= log_.last()) lagging_since_.reset();
    if (log_.contains(replayable_ + 1)) lagging_since_ = log_.note(replayable_ + 1).seen;
  }
}

bool ArchiveFeed::has_quorum(const std::function<bool(const Follower&)>& counts) const {
  const size_t count = std::ranges::count_if(followers_, counts);
  return count >= archive_quorum(followers_.size());
}

// While most archivers are out of reach a guest serves unarchived, and so may start or upgrade. A
// continuation may not start: the archive would take its predecessor for the last of the
// succession.
void ArchiveFeed::hold_back_guest() {
  if (!is_holding_back_ && !spec_.upgrade && !sequencer_.awaits_archive()) [[likely]]
    return;
  const RealTime now = loop_.now();
  const bool is_followed =
      has_quorum([](const Follower& each) { return each.state == Follower::State::kFollowing; });
  if (is_followed || !sequencer_.can_seal()) followed_at_ = now;
  const bool goes_without = followers_.empty() || (now - followed_at_ > kLongArchiveLag &&
                                                   !spec_.archive.value.is_continuation());
  if (replayable_ > 0 || goes_without) sequencer_.stop_awaiting_archive();

  const bool holds_upgrade =
      spec_.upgrade && is_followed && now - revised_at_ < kLongestWaitForModule &&
      !has_quorum([&](const Follower& each) { return each.prepared == spec_.upgrade->to.number; });
  sequencer_.hold_upgrade(holds_upgrade);
  const bool holds_back = holds_upgrade || sequencer_.awaits_archive();
  if (std::exchange(is_holding_back_, holds_back) != holds_back) handler_.request_poll();
}

void ArchiveFeed::on_link_lost(const ArchiverAddress& archiver) {
  const auto follower = std::ranges::find(followers_, archiver, &Follower::archiver);
  if (follower == followers_.end()) return;
  if (follower->state == Follower::State::kFollowing)
    follower->awaited_until = loop_.now() + kLostArchiverAwaited;
  // It may come back with an empty disk.
  *follower = {.archiver = archiver,
               .reopen_at = loop_.now() + ArchiveLinks::kBatchPeriod,
               .stored = follower->stored,
               .caught_up_at = follower->caught_up_at,
               .awaited_until = follower->awaited_until};
}

// What it tells the operator.

Duration ArchiveFeed::lag(RealTime now) const {
  return sequencer_.commit_index() > replayable_ ? now - lagging_since_.value_or(now) : 0ns;
}

bool ArchiveFeed::blocks_replies(RealTime now, bool to_sibling) const {
  return (to_sibling ? is_archived() : holds_replies()) && lag(now) > kLongArchiveLag;
}

ArchiveReport ArchiveFeed::report(RealTime now) const {
  ArchiveReport report{.lag = lag(now), .is_fenced = is_fenced_, .later_epoch = later_epoch_};
  for (const Follower& follower : followers_) {
    if (now - follower.caught_up_at > kLongArchiveLag || follower.replayable == 0)
      report.behind.push_back(follower.archiver.id);
  }
  if (followers_.empty() && is_archived()) report.behind.emplace_back(kMissingArchiver);
  return report;
}

}  // namespace tercet::gateway
