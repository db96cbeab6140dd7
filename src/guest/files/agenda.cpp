#include "guest/files/agenda.h"

#include <endian.h>

#include "common/base/codec.h"
#include "common/base/time.h"
#include "guest/files/timer_order.h"

namespace tercet::files {
namespace {

constexpr size_t kIndexPrefixSize = 1 + sizeof(uint64_t);
constexpr size_t kPagesForAMove = 8;

Bytes record_key(AgendaQueue queue, ByteView name) {
  return "?togc"[static_cast<size_t>(queue)] + Bytes(name);
}

Bytes index_key(AgendaQueue queue, uint64_t due, ByteView name) {
  return "?TOGC"[static_cast<size_t>(queue)] + Bytes(bytes_of(htobe64(due))) + Bytes(name);
}

uint64_t due_in(ByteView key) { return be64toh(load_at<uint64_t>(key, 1)); }

}  // namespace

uint64_t AgendaEntry::retry_delay() const {
  const uint32_t doublings = std::clamp<uint32_t>(progress.attempts, 1, 13) - 1;
  return std::min<Duration>(1s * (1 << doublings), 1h).count();
}

void Agenda::set(ByteView key, std::optional<ByteView> value) {
  if (edit_) encode_to(edit_->writes, key, value);
  if (pages_.check()) tree_.set(key, value);
}

void Agenda::repeat(ByteView writes) {
  for (Decoder decoder(writes); decoder.ok() && !decoder.at_end();) {
    const auto key = decoder.take<ByteView>();
    const auto value = decoder.take<std::optional<ByteView>>();
    if (key.size() > StoreTree::kMaxKey || value.value_or("").size() > StoreTree::kMaxValue)
      return pages_.set_error(kTooBig);  // The journal may have come with a backup.
    set(key, value);
  }
}

Agenda::Mark Agenda::mark_of(AgendaQueue queue) const {
  if (!has_marks_ || queue == AgendaQueue::kCalls) return {};
  return load_at<Marks>(pages_.agenda_notes(), 0).at(static_cast<size_t>(queue) - 1);
}

void Agenda::set_mark(AgendaQueue queue, const Mark& mark) {
  TERCET_CHECK(has_marks_);
  if (edit_) edit_->can_be_repeated = false;
  auto marks = load_at<Marks>(pages_.agenda_notes(), 0);
  marks.at(static_cast<size_t>(queue) - 1) = mark;
  pages_.set_agenda_notes(bytes_of(marks));
}

std::optional<ByteView> Agenda::index_key_from(AgendaQueue queue, ByteView from) {
  const Bytes start = index_key(queue, 0, "");
  const std::optional<ByteView> key = tree_.seek(std::max<ByteView>(start, from));
  const bool is_found =
      key && pages_.check() && key->size() >= kIndexPrefixSize && key->front() == start.front();
  return is_found ? key : std::nullopt;
}

std::optional<Agenda::Turn> Agenda::next_turn(AgendaQueue queue) {
  const std::optional<ByteView> first = index_key_from(queue, "");
  if (!first) return std::nullopt;
  const Mark mark = mark_of(queue);
  if (*first > mark.key()) return Turn{*first, due_in(*first)};

  // A pause as long as the first has been stuck is twice as long each time.
  const uint64_t stuck_for = mark.since - std::min(mark.since, due_in(*first));
  const uint64_t again_at =
      mark.since + std::clamp<uint64_t>(pages_.room() < kPagesForAMove ? stuck_for : 0,
                                        Duration(1s).count(), Duration(1h).count());
  const std::optional<ByteView> next = index_key_from(queue, Bytes(mark.key()) + '\0');
  return next && due_in(*next) <= again_at ? Turn{*next, due_in(*next)} : Turn{*first, again_at};
}

uint64_t Agenda::first_due_time(AgendaQueue queue) {
  const std::optional<Turn> turn = next_turn(queue);
  return turn ? turn->time : kNothingDue;
}

std::optional<AgendaEntry> Agenda::first_due_by(AgendaQueue queue, uint64_t time) {
  const std::optional<Turn> turn = next_turn(queue);
  if (!turn || turn->time > time) return std::nullopt;
  const ByteView key = turn->index_key;
  if (key <= mark_of(queue).key()) set_mark(queue, {});
  std::optional<AgendaEntry> entry = find(queue, key.substr(kIndexPrefixSize));
  if (entry && entry->progress.due == due_in(key)) return entry;
  pages_.set_error(kDamaged);
  return std::nullopt;
}

std::optional<AgendaEntry> Agenda::find(AgendaQueue queue, ByteView name) {
  using Progress = AgendaEntry::Progress;
  if (name.size() > kMaxName) return std::nullopt;
  const std::optional<Bytes> record = tree_.get(record_key(queue, name));
  if (!record || record->size() < sizeof(Progress) || !pages_.check()) return std::nullopt;
  return AgendaEntry{queue, Bytes(name), load_at<Progress>(*record, 0),
                     record->substr(sizeof(Progress))};
}

std::optional<AgendaEntry> Agenda::first_named_after(AgendaQueue queue, ByteView name) {
  const std::optional<ByteView> key =
      tree_.seek(record_key(queue, name.substr(0, kMaxName)) + '\0');
  if (!key || !key->starts_with(record_key(queue, ""))) return std::nullopt;
  return find(queue, key->substr(1));
}

void Agenda::insert(const AgendaEntry& entry) {
  const Bytes record = Bytes(bytes_of(entry.progress)) + entry.payload;
  if (entry.name.size() > kMaxName || record.size() > StoreTree::kMaxValue)
    pages_.set_error(kTooBig);
  set(record_key(entry.queue, entry.name), record);
  set(index_key(entry.queue, entry.progress.due, entry.name), "");
}

void Agenda::erase(const AgendaEntry& entry) {
  set(record_key(entry.queue, entry.name), std::nullopt);
  set(index_key(entry.queue, entry.progress.due, entry.name), std::nullopt);
}

void Agenda::rewrite_record(const AgendaEntry& entry) {
  set(record_key(entry.queue, entry.name), Bytes(bytes_of(entry.progress)) + entry.payload);
}

void Agenda::pass_over_first(AgendaQueue queue, uint64_t now, bool was_attempted) {
  std::optional<AgendaEntry> entry = first_due_by(queue, now);
  if (!entry) return;
  if (was_attempted) ++entry->progress.attempts;
  rewrite_record(*entry);
  Mark mark = mark_of(queue);
  if (index_key_from(queue, "") > mark.key()) mark.since = now;
  mark.key_size = index_key(queue, entry->progress.due, entry->name)
                      .copy(mark.key_bytes.data(), mark.key_bytes.size());
  set_mark(queue, mark);
}

void Agenda::note_failure(const AgendaEntry& webhook) {
  std::optional<AgendaEntry> entry = find(AgendaQueue::kOutbox, webhook.name);
  if (!entry) return;
  entry->progress.last_status = webhook.progress.last_status;
  entry->progress.renewed_keys = webhook.progress.renewed_keys;
  entry->progress.is_in_doubt = webhook.progress.is_in_doubt;
  rewrite_record(*entry);
}

// A new entry must not wait with those that have had their turn.
void Agenda::insert_after_mark(AgendaEntry entry) {
  const Mark mark = mark_of(entry.queue);
  if (mark.key_size > 0 && entry.progress.due <= due_in(mark.key())) {
    if (const auto first = index_key_from(entry.queue, ""); !first || *first > mark.key()) {
      set_mark(entry.queue, {});
    } else {
      entry.progress.due = due_in(mark.key()) + 1;
    }
  }
  insert(entry);
}

void Agenda::end_call(const AgendaEntry& call, Bytes result, uint64_t now) {
  erase(call);
  insert_after_mark({AgendaQueue::kTimers,
                     call.name,
                     {.due = now, .created = now, .last_status = AgendaEntry::kHasResult},
                     std::move(result)});
}

void Agenda::apply(const AgendaWrite& write, uint64_t now, TimerOrder& order) {
  std::optional<AgendaEntry> former = find(write.queue, write.name);
  if (!former && write.queue == AgendaQueue::kGivenUp && withdraws_webhooks_)
    former = find(AgendaQueue::kOutbox, write.name);
  if (former) erase(*former);
  if (former && write.queue == AgendaQueue::kTimers) order.on_removed(former->progress);
  if (!write.value) return;
  const ByteView value = *write.value;
  switch (write.queue) {
    case AgendaQueue::kTimers: {
      if (value.size() < sizeof(int64_t)) return pages_.set_error(kInvalid);
      const auto time = load_at<int64_t>(value, 0);
      return insert_after_mark(
          {write.queue, write.name, order.progress_of(time), Bytes(value.substr(sizeof time))});
    }
    case AgendaQueue::kOutbox:
    case AgendaQueue::kCalls:
      return insert_after_mark({write.queue, write.name, {now, now}, Bytes(value)});
    case AgendaQueue::kGivenUp:
      if (former)
        insert_after_mark({AgendaQueue::kOutbox, write.name, {now, now}, former->payload});
  }
}

}  // namespace tercet::files
