#include "guest/keys/reply_queue.h"

#include <cstring>

#include <bit>
#include "common/exchange/large_body.h"

namespace tercet::replica {

ReplyQueue::ReplyQueue(const GuestSpec& spec, memory::PagedMemory& memory, State state,
                       ReplyQueue* partner)
    : records_(memory, std::move(state.records), partner ? &partner->records_ : nullptr),
      count_(state.count),
      index_(count_) {
  std::memcpy(&index_secret_, derive_secret(spec.seed, "key index").data(), sizeof index_secret_);
  if (count_ > 0) oldest_ = record_at(records_.begin());
  index_all();
}

void ReplyQueue::index_all() {
  ordinary_keys_ = tokens_ = large_replies_ = 0;
  for_each([this](const Record& record, uint64_t position) {
    index(record.key.name, position);
    count_in(record, 1);
    return true;
  });
}

void ReplyQueue::count_in(const Record& record, int change) {
  if (is_large(record.response_size)) large_replies_ += change;
  if (record.response_size == 0) {
    tokens_ += change;
  } else if (record.key.stamp == kNoStamp) {
    ordinary_keys_ += change;
  }
}

std::optional<uint64_t> ReplyQueue::find(const Digest& name) const {
  const auto place = index_.find(scatter(name), [&](KeyIndex::Place each) {
    return record_at(position_of(each)).key.name == name;
  });
  return place ? std::optional(position_of(*place)) : std::nullopt;
}

ReplyQueue::Record ReplyQueue::record_at(uint64_t position) const {
  static_assert(std::has_unique_object_representations_v<Record>);
  Record record;
  records_.read(position, &record, sizeof record);
  return record;
}

Bytes ReplyQueue::response_at(uint64_t position) const {
  Bytes response(record_at(position).response_size, '\0');
  records_.read(position + sizeof(Record), response.data(), response.size());
  return response;
}

void ReplyQueue::for_each(const std::function<bool(const Record&, uint64_t)>& visit,
                          bool consuming) const {
  for (uint64_t position = records_.begin(); position < records_.end();) {
    const Record record = record_at(position);
    if (!visit(record, position)) return;
    if (consuming) records_.discard(position, position + record.size());
    position += record.size();
  }
}

void ReplyQueue::append(const Record& record, ByteView response) {
  index(record.key.name, records_.end());
  count_in(record, 1);
  records_.append(&record, sizeof record);
  records_.append(response.data(), response.size());
  if (count_++ == 0) oldest_ = record;
}

void ReplyQueue::drop_oldest() {
  index_.erase(scatter(oldest_.key.name), static_cast<KeyIndex::Place>(records_.begin()));
  count_in(oldest_, -1);
  records_.drop(oldest_.size());
  if (--count_ > 0) oldest_ = record_at(records_.begin());
}

void ReplyQueue::set_turns(uint64_t position, char turns) {
  static_assert(std::endian::native == std::endian::little && offsetof(Record, key) == 0);
  if (record_at(position).key.fingerprint == static_cast<uint8_t>(turns)) return;
  records_.overwrite(position + offsetof(Key, fingerprint), turns);
  oldest_ = record_at(records_.begin());
}

void ReplyQueue::shrink() {
  records_.discard_spare_blocks();
  index_ = KeyIndex(count_);
  index_all();
}

void ReplyQueue::prefetch_for_append(const Digest& name) const {
  index_.prefetch(scatter(name));
  records_.prefetch(records_.end());
}

void ReplyQueue::prefetch_for_drop() const {
  index_.prefetch(scatter(oldest_.key.name));
  records_.prefetch(records_.begin() + oldest_.size());
}

// A tenant who has a backup can choose names. It cannot choose where they fall in the index, since
// that goes by the guest's own seed, which no backup holds.
Digest ReplyQueue::scatter(const Digest& name) const {
  const uint64_t folded = scatter_name(name, index_secret_);
  return {folded, folded >> 32};
}

// A place is the low bits of a position. They are enough, since the records are under 4 GiB.
uint64_t ReplyQueue::position_of(KeyIndex::Place place) const {
  return records_.begin() + static_cast<KeyIndex::Place>(place - records_.begin());
}

void ReplyQueue::index(const Digest& name, uint64_t position) {
  // A key that has expired may be used again while its first record is still here.
  if (const auto earlier = find(name))
    index_.erase(scatter(name), static_cast<KeyIndex::Place>(*earlier));
  index_.insert(scatter(name), static_cast<KeyIndex::Place>(position));
}

}  // namespace tercet::replica
