#include "guest/files/agenda.h"

#include <endian.h>

#include "common/base/time.h"

namespace tercet::files {
namespace {

constexpr size_t kIndexPrefixSize = 1 + sizeof(uint64_t);

Bytes record_key(AgendaQueue queue, ByteView name) {
  return "?tog"[static_cast<size_t>(queue)] + Bytes(name);
}

Bytes index_key(AgendaQueue queue, uint64_t due, ByteView name) {
  return "?TOG"[static_cast<size_t>(queue)] + Bytes(bytes_of(htobe64(due))) + Bytes(name);
}

uint64_t due_in(ByteView key) { return be64toh(load_at<uint64_t>(key, 1)); }

}  // namespace

uint64_t AgendaEntry::retry_delay() const {
  const uint32_t doublings = std::clamp<uint32_t>(progress.attempts, 1, 13) - 1;
  return std::min<Duration>(1s * (1 << doublings), 1h).count();
}

std::optional<ByteView> Agenda::first_index_key(AgendaQueue queue) {
  const Bytes from = index_key(queue, 0, "");
  const std::optional<ByteView> key = tree_.seek(from);
  const bool is_found =
      key && pages_.check() && key->size() >= kIndexPrefixSize && key->front() == from.front();
  return is_found ? key : std::nullopt;
}

uint64_t Agenda::first_due_time(AgendaQueue queue) {
  const std::optional<ByteView> key = first_index_key(queue);
  return key ? due_in(*key) : kNothingDue;
}

std::optional<AgendaEntry> Agenda::first_due_by(AgendaQueue queue, uint64_t time) {
  const std::optional<ByteView> key = first_index_key(queue);
  if (!key || due_in(*key) > time) return std::nullopt;
  std::optional<AgendaEntry> entry = find(queue, key->substr(kIndexPrefixSize));
  if (entry && entry->progress.due == due_in(*key)) return entry;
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
  if (pages_.check()) tree_.set(record_key(entry.queue, entry.name), record);
  if (pages_.check()) tree_.set(index_key(entry.queue, entry.progress.due, entry.name), "");
}

void Agenda::erase(const AgendaEntry& entry) {
  if (pages_.check()) tree_.set(record_key(entry.queue, entry.name), std::nullopt);
  if (pages_.check())
    tree_.set(index_key(entry.queue, entry.progress.due, entry.name), std::nullopt);
}

void Agenda::apply(const AgendaWrite& write, uint64_t now) {
  const std::optional<AgendaEntry> former = find(write.queue, write.name);
  if (former) erase(*former);
  if (!write.value) return;
  const ByteView value = *write.value;
  switch (write.queue) {
    case AgendaQueue::kTimers: {
      if (value.size() < sizeof(int64_t)) return pages_.set_error(kInvalid);
      // One that keeps setting itself in the past must not keep the others waiting.
      const uint64_t due = std::max<int64_t>(load_at<int64_t>(value, 0), now);
      return insert({write.queue, write.name, {due, now}, Bytes(value.substr(sizeof due))});
    }
    case AgendaQueue::kOutbox:
      return insert({write.queue, write.name, {now, now}, Bytes(value)});
    case AgendaQueue::kGivenUp:
      if (former) insert({AgendaQueue::kOutbox, write.name, {now, now}, former->payload});
  }
}

}  // namespace tercet::files
