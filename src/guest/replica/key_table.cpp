#include "guest/replica/key_table.h"

#include <algorithm>

#include "common/model/replica_memory.h"

namespace tercet::replica {

size_t KeyTable::memory_for(const GuestSpec& spec) {
  return ByteQueue::memory_for(ReplicaMemory(spec).key_records);
}

KeyTable::KeyTable(const GuestSpec& spec, memory::PagedMemory& memory, State state)
    : clocks_(state.clocks.value_or(ClockSetting{spec.born})),
      lifetime_(spec.key_lifetime),
      count_limit_(spec.key_limit),
      byte_limit_(ReplicaMemory(spec).key_records),
      records_(memory, std::move(state.records)),
      count_(state.count),
      forgotten_(state.forgotten) {
  // Abseil adds a byte to each slot, and doubles a table only when over 25/32 of it is in use.
  static_assert((sizeof(Index::value_type) + 1) * 2 * 32 / 25 <= ReplicaMemory::kIndexBytesPerKey);
  for (Index& part : index_) part.reserve(count_ / kIndexParts);
  for (uint64_t position = records_.begin(); position < records_.end();) {
    const Record record = record_at(position);
    index_[part_of(record.key)][record.key.name] = position;
    position += sizeof record + record.response_size;
  }
}

KeyTable::Finding KeyTable::find(const Key& key, VirtualTime now, Bytes& response) const {
  const Index& part = index_[part_of(key)];
  if (const auto found = part.find(key.name); found != part.end()) {
    const Record record = record_at(found->second);
    if (has_expired(record, now)) return key.stamp == kNoStamp ? Finding::kNew : Finding::kTooOld;
    if (const Finding finding = compare(record.key, key); finding != Finding::kRepeat)
      return finding;
    response.resize(record.response_size);
    records_.read(found->second + sizeof record, response.data(), response.size());
    return Finding::kRepeat;
  }
  if (key.stamp == kNoStamp) return Finding::kNew;
  if (forgotten_.contains(key, stamp_at(now)) || key.stamp < stamp_at(now - lifetime_))
    return Finding::kTooOld;
  return key.stamp > stamp_at(now + kMaxClockLead) ? Finding::kTooNew : Finding::kNew;
}

void KeyTable::remember(const Key& key, VirtualTime now, ByteView response) {
  const Record record{key, clocks_.measured(now), response.size()};
  while (count_ >= count_limit_ ||
         records_.size() + sizeof record + response.size() > byte_limit_) {
    forget_oldest(now);
  }
  // Two for one clears expired keys away in time, without a stall after a long idle spell.
  for (int i = 0; i < 2 && count_ > 0 && has_expired(record_at(records_.begin()), now); ++i) {
    forget_oldest(now);
  }
  index_[part_of(key)][key.name] = records_.end();
  records_.append(&record, sizeof record);
  records_.append(response.data(), response.size());
  ++count_;
}

KeyTable::Record KeyTable::record_at(uint64_t position) const {
  static_assert(std::has_unique_object_representations_v<Record>);
  Record record;
  records_.read(position, &record, sizeof record);
  return record;
}

Duration KeyTable::age_of(const Record& record, VirtualTime now) const {
  return clocks_.measured(now) - record.answered;
}

bool KeyTable::has_expired(const Record& record, VirtualTime now) const {
  return age_of(record, now) >= lifetime_;
}

Stamp KeyTable::stamp_at(VirtualTime time) const {
  return clocks_.calendar(time).time_since_epoch() / 1ms;
}

void KeyTable::forget_oldest(VirtualTime now) {
  const Record record = record_at(records_.begin());
  Index& part = index_[part_of(record.key)];
  // A key that had expired may have been used again since.
  const auto found = part.find(record.key.name);
  if (found != part.end() && found->second == records_.begin()) part.erase(found);
  if (record.key.stamp != kNoStamp) {
    forgotten_.add(record.key, stamp_at(now - age_of(record, now) / 2));
  }
  records_.drop(sizeof record + record.response_size);
  --count_;
}

}  // namespace tercet::replica
