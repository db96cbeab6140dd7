#include "cluster/records/past_page.h"

#include <bit>
#include <cstring>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::cluster {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kPageHead = 2 * sizeof(uint32_t);

template <class Number>
void append_fixed(Bytes& out, Number number) {
  const auto raw = std::bit_cast<std::array<char, sizeof(Number)>>(number);
  out.append(raw.data(), raw.size());
}

// Zero beyond the end.
template <class Number>
Number read_fixed(ByteView bytes, size_t offset) {
  Number number = 0;
  if (offset + sizeof(Number) <= bytes.size())
    std::memcpy(&number, bytes.data() + offset, sizeof(Number));
  return number;
}

// Zero if they cannot all be there.
size_t count_keys(ByteView page) {
  const size_t count = read_fixed<uint32_t>(page, sizeof(uint32_t));
  return kPageHead + count * sizeof(uint64_t) <= page.size() ? count : 0;
}

uint64_t key_at(ByteView page, size_t place) {
  return read_fixed<uint64_t>(page, kPageHead + place * sizeof(uint64_t));
}

struct PackedSuccession {
  bool is_state_raw = false;
  SuccessionRecord record;
  TERCET_FIELDS(is_state_raw, record)
};

// Both are usually the succession's own id, and then take a byte each. It is its own inverse.
void flip_ids(uint64_t id, SuccessionRecord& record) {
  record.guest.value ^= id;
  record.last_whole.value ^= id;
}

}  // namespace

uint64_t past_key_of(ByteView text) { return read_fixed<uint64_t>(sha256(text), 0); }

Bytes print_page(const std::vector<PastEntry>& entries) {
  Bytes keys, values;
  for (const auto& [key, value, alias] : entries) {
    append_fixed(keys, key);
    if (alias) append_fixed(keys, *alias);
    encode_to(values, 2 * value.size() + (alias ? 1 : 0));
    values += value;
  }
  Bytes page;
  append_fixed(page, static_cast<uint32_t>(entries.size()));
  append_fixed(page, static_cast<uint32_t>(keys.size() / sizeof(uint64_t)));
  return page + keys + values;
}

std::optional<std::vector<PastEntry>> parse_page(ByteView page) {
  const size_t keys = count_keys(page);
  if (keys == 0) return std::nullopt;
  ByteView rest = page.substr(kPageHead + keys * sizeof(uint64_t));
  std::vector<PastEntry> entries;
  size_t place = 0;
  while (place < keys) {
    Decoder decoder(rest);
    const auto head = decoder.take<size_t>();
    rest = decoder.rest();
    if (!decoder.ok() || head / 2 > rest.size()) return std::nullopt;
    entries.push_back({key_at(page, place++), Bytes(take_prefix(rest, head / 2))});
    if (head % 2 == 1) entries.back().alias = key_at(page, place++);
  }
  if (place != keys || !rest.empty() || entries.size() != count_entries(page)) return std::nullopt;
  return entries;
}

size_t count_entries(ByteView page) {
  return std::min<size_t>(read_fixed<uint32_t>(page, 0), count_keys(page));
}

std::vector<uint64_t> keys_in_page(ByteView page) {
  std::vector<uint64_t> keys(count_keys(page));
  for (size_t place = 0; place < keys.size(); ++place) keys[place] = key_at(page, place);
  return keys;
}

bool page_has_key(ByteView page, uint64_t key) {
  for (size_t place = count_keys(page); place > 0; --place) {
    if (key_at(page, place - 1) == key) return true;
  }
  return false;
}

PastEntry pack_succession(GuestId id, SuccessionRecord record) {
  PastEntry entry{id.value};
  PackedSuccession packed{.record = std::move(record)};
  packed.record.tenant.clear();
  flip_ids(id.value, packed.record);
  if (auto& file = packed.record.final_backup; file && !file->state.empty()) {
    entry.alias = past_key_of(file->state);
    packed.is_state_raw = to_hex(from_hex(file->state)) == file->state;
    if (packed.is_state_raw) file->state = from_hex(file->state);
  }
  entry.value = encode(packed);
  return entry;
}

std::optional<SuccessionRecord> unpack_succession(const PastEntry& entry) {
  auto packed = decode<PackedSuccession>(ByteView(entry.value));
  if (!packed) return std::nullopt;
  flip_ids(entry.key, packed->record);
  if (auto& file = packed->record.final_backup; file && packed->is_state_raw)
    file->state = to_hex(file->state);
  return std::move(packed->record);
}

}  // namespace tercet::cluster
