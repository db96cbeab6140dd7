#include "protocol/follower/durable_log.h"

#include <algorithm>
#include <utility>

#include "protocol/core/authenticator.h"

namespace tercet::protocol {
namespace {

constexpr size_t kMaxFetchedWeight = 4 << 20;
// The guest runs meanwhile, and its outputs would wait behind more.
constexpr size_t kMaxEarlierWeight = 256 << 10;

}  // namespace

DurableLog::DurableLog(FollowerLog found, LogWriter& writer)
    : writer_(writer), entries_(std::move(found)), synced_(entries_.last()) {}

LogStatus DurableLog::status() const {
  LogStatus status{
      .stored = snapshot_, .last = entries_.last(), .intact = intact_, .whole = entries_.whole};
  for (Index index = entries_.first(); index <= entries_.last(); ++index) {
    if (status.blank() || status.runs.back().epoch != entries_[index].epoch) {
      status.runs.push_back(entries_[index].id());
    }
  }
  return status;
}

Fetched DurableLog::read_from(Index first) const {
  Fetched fetched;
  size_t weight = 0;
  for (Index index = std::max(first, entries_.first());
       index <= entries_.last() && weight < kMaxFetchedWeight; ++index) {
    weight += entries_[index].weight();
    fetched.entries.push_back(entries_[index]);
  }
  return fetched;
}

Fetched DurableLog::read_before(Index before) const {
  Fetched fetched;
  size_t weight = 0;
  for (Index index = before - 1; weight < kMaxEarlierWeight; --index) {
    const EntryLog<FollowerNote>& holder = entries_.contains(index) ? entries_ : spare_.entries();
    if (!holder.contains(index)) break;
    weight += fetched.entries.emplace_back(holder[index]).weight();
  }
  std::reverse(fetched.entries.begin(), fetched.entries.end());
  return fetched;
}

// The disk is left as it is until the next append. Its copy may well be sound, and if no other seat
// has these entries any more, a restart brings them back.
void DurableLog::lose_entries_from(Index damaged) {
  entries_.drop_after(damaged - 1);
  synced_ = std::min(synced_, damaged - 1);
  entries_.whole = intact_ = false;
}

bool DurableLog::check_numbering() {
  const Index first = entries_.first();
  const Index repeated = !entries_.empty() ? entries_[first].index
                         : snapshot_       ? snapshot_->index
                                           : first;
  if (repeated == first || (!entries_.empty() && is_damaged(entries_[first]))) return true;
  entries_.renumber_from(repeated);
  intact_ = false;
  return false;
}

bool DurableLog::can_follow(Index keep) const {
  return snapshot_ && keep + 1 >= entries_.first() && keep <= entries_.last();
}

void DurableLog::follow(Index keep, Index end) {
  entries_.drop_after(keep);
  synced_ = std::min(synced_, keep);
  whole_at_ = end;
  if (keep == end && !std::exchange(entries_.whole, true)) writer_.write(Wholeness{true});
}

void DurableLog::append(Entry entry, RealTime arrived) {
  FollowerNote note{.arrived = arrived, .epoch = entry.epoch};
  LogRecord record(std::move(entry));
  note.ticket = writer_.write(record);
  entries_.append(std::get<Entry>(std::move(record)), note);
  entries_.whole = entries_.whole || entries_.last() >= whole_at_;
  if (!entries_.whole) writer_.write(Wholeness{false});
}

Ticket DurableLog::write_proposal(const Proposal& proposal) {
  entries_.note(proposal.batch).proposal = proposal.time;
  return writer_.write(proposal);
}

void DurableLog::on_synced(Ticket ticket) {
  synced_ticket_ = ticket;
  while (synced_ < entries_.last() && is_synced(entries_.note(synced_ + 1).ticket)) ++synced_;
}

void DurableLog::drop_spare_before(Index index) {
  first_lacked_ = index;
  index >= entries_.first() ? spare_.forget() : spare_.drop_before(index);
}

void DurableLog::start_from(const Checkpoint& snapshot) {
  snapshot_ = snapshot;
  if (snapshot.is_genesis() ? entries_.first() == 1 : entries_.contains(snapshot)) {
    spare_.cut(entries_, snapshot.index, first_lacked_ < snapshot.index);
    synced_ = std::max(synced_, snapshot.index - 1);
    return;
  }
  // A later snapshot stands for the entries that it replaces. An earlier one does not.
  entries_.whole = entries_.whole && snapshot.index >= entries_.first();
  entries_.restart_at(snapshot.index);
  spare_.forget();
  synced_ = entries_.last();
  intact_ = false;
  rewrite();
}

void DurableLog::give_up() {
  intact_ = false;
  snapshot_.reset();
}

std::optional<Ticket> DurableLog::oldest_ticket() const {
  if (const EntryLog<FollowerNote>& spare = spare_.entries(); !spare.empty()) {
    return std::max(rewritten_, spare.note(spare.first()).ticket);
  }
  if (entries_.empty()) return entries_.whole ? std::optional(rewritten_) : std::nullopt;
  return std::max(rewritten_, entries_.note(entries_.first()).ticket);
}

void DurableLog::rewrite() {
  const auto write = [&](const LogRecord& record) { return writer_.write(record); };
  if (spare_.empty() || spare_.entries().last() + 1 != entries_.first()) {
    rewritten_ = write_whole(entries_, write);
    return;
  }
  FollowerLog all = entries_;
  SpareLog<FollowerNote> spare = spare_;
  spare.put_back(all);
  rewritten_ = write_whole(all, write);
}

}  // namespace tercet::protocol
