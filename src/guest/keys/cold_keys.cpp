#include "guest/keys/cold_keys.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/spec/data_quota.h"
#include "guest/files/cold_blocks.h"

namespace tercet::replica {
namespace {

// A byte for each partition says how many pages it has. The partitions follow.
constexpr uint32_t kFirstCountPage = 1 << 26;
constexpr uint32_t kFirstPartitionPage = kFirstCountPage + cold::kFanOut;
constexpr uint32_t kPagesPerPartition = 32;
static_assert(files::ColdBlocks::kEndPage <= kFirstCountPage);

// Its keys are in order.
struct KeyPage {
  static constexpr size_t kRoom = 341;

  size_t size() const { return std::min<size_t>(count, kRoom); }  // A backup may be forged.

  std::array<uint64_t, kRoom> rests;
  std::array<uint32_t, kRoom> seconds;
  uint32_t count;
};
static_assert(sizeof(KeyPage) == kPageSize);
// A page of the fullest table has 250 on average. 341 is over five standard deviations more, and
// the next page takes the rest.
static_assert(kMaxKeyHistory / ColdKeys::kPartitions / kPagesPerPartition < 250);

uint32_t partition_of(const ColdKeys::Fingerprint& fingerprint) {
  uint16_t partition = 0;
  std::memcpy(&partition, &fingerprint[sizeof(uint64_t)], sizeof partition);
  return partition;
}

uint64_t rest_of(const ColdKeys::Fingerprint& fingerprint) {
  uint64_t rest = 0;
  std::memcpy(&rest, fingerprint.data(), sizeof rest);
  return rest;
}

uint32_t home_among(uint32_t pages, uint64_t rest) { return (rest >> 32) * pages >> 32; }

uint32_t first_page_of(uint32_t partition) {
  return kFirstPartitionPage + partition * kPagesPerPartition;
}

// Past the cache, which is for the guest's files.
KeyPage read_key_page(memory::PagedMemory& memory, uint32_t page) {
  return std::bit_cast<KeyPage>(memory.cold().read_once(page));
}

}  // namespace

struct ColdKeys::Entry {
  uint64_t rest;
  uint32_t seconds;  // By the table's clock.
};

ColdKeys::ColdKeys(memory::PagedMemory& memory, State state)
    : memory_(&memory), state_(std::move(state)) {
  for (const Run& run : state_.runs) count_ += run.count;
}

uint32_t ColdKeys::page_count(uint32_t partition) const {
  const ByteView counts = memory_->cold().read(kFirstCountPage + partition / kPageSize);
  return std::min<uint32_t>(static_cast<uint8_t>(counts[partition % kPageSize]),
                            kPagesPerPartition);
}

std::optional<uint32_t> ColdKeys::page_for(const Fingerprint& fingerprint) const {
  const uint32_t pages = page_count(partition_of(fingerprint));
  if (pages == 0) return std::nullopt;
  return first_page_of(partition_of(fingerprint)) + home_among(pages, rest_of(fingerprint));
}

void ColdKeys::prefetch(const Fingerprint& fingerprint) const {
  if (const auto page = page_for(fingerprint)) memory_->cold().prefetch(*page);
}

std::optional<Duration> ColdKeys::find(const Fingerprint& fingerprint) const {
  const uint32_t end = first_page_of(partition_of(fingerprint) + 1);
  for (uint32_t number = page_for(fingerprint).value_or(end); number < end; ++number) {
    const KeyPage page = read_key_page(*memory_, number);
    const auto* const last = page.rests.begin() + page.size();
    const auto* const found = std::lower_bound(page.rests.begin(), last, rest_of(fingerprint));
    if (found != last && *found == rest_of(fingerprint))
      return time_of(page.seconds[found - page.rests.begin()]);
    if (found != last || page.size() < KeyPage::kRoom) break;
  }
  return std::nullopt;
}

// The sweep.

void ColdKeys::note(const Fingerprint& fingerprint, uint64_t number, uint64_t end) {
  if (!state_.swept_since) state_.swept_since = end;
  const uint32_t partition = partition_of(fingerprint);
  const uint64_t since_its_step = (end + kKeysPerSweep - partition * kKeysPerStep) % kKeysPerSweep;
  if (since_its_step < end - std::max(*state_.swept_since, std::min(number, end))) return;
  gathered_.resize(kPartitions);
  gathered_[partition].push_back(static_cast<uint32_t>(number));
}

uint64_t ColdKeys::holds_before(uint64_t end) const {
  return end - state_.swept_since.value_or(end) >= kKeysPerSweep ? end - kKeysPerSweep : 0;
}

void ColdKeys::step(uint64_t end, Duration expired, const Lookup& lookup) {
  if (end % kKeysPerStep != 0 || gathered_.empty()) return;
  const uint32_t partition = end / kKeysPerStep % kPartitions, next = (partition + 1) % kPartitions;
  for (uint32_t page = 0; !gathered_[next].empty() && page < page_count(next); ++page)
    memory_->cold().prefetch(first_page_of(next) + page);

  std::vector<Entry> entries;
  for (const uint32_t low_bits : std::exchange(gathered_[partition], {})) {
    if (const auto key = lookup(end - static_cast<uint32_t>(end - low_bits)))
      entries.push_back({rest_of(key->first), seconds_of(key->second)});
  }
  if (entries.empty()) return;
  // A key that has expired may have been used again. Its latest use comes first, and is kept.
  const auto is_before = [](const Entry& one, const Entry& other) {
    return std::pair(one.rest, other.seconds) < std::pair(other.rest, one.seconds);
  };
  std::sort(entries.begin(), entries.end(), is_before);
  std::vector<Entry> merged;
  const auto keep = [&](const Entry& entry) {
    if (time_of(entry.seconds) > expired && (merged.empty() || merged.back().rest < entry.rest))
      merged.push_back(entry);
  };
  auto fresh = entries.begin();
  for (const Entry& old : read_partition(partition)) {
    for (; fresh != entries.end() && is_before(*fresh, old); ++fresh) keep(*fresh);
    keep(old);
  }
  std::for_each(fresh, entries.end(), keep);
  write_partition(partition, merged);
}

std::vector<ColdKeys::Entry> ColdKeys::read_partition(uint32_t partition) const {
  std::vector<Entry> entries;
  for (uint32_t at = 0; at < page_count(partition); ++at) {
    const KeyPage page = read_key_page(*memory_, first_page_of(partition) + at);
    for (size_t i = 0; i < page.size(); ++i) entries.push_back({page.rests[i], page.seconds[i]});
  }
  return entries;
}

// Only a tenant who has chosen its keys' fingerprints, from a backup, can overfill a partition.
// Some of those keys are then forgotten.
void ColdKeys::write_partition(uint32_t partition, const std::vector<Entry>& entries) {
  std::vector<KeyPage> pages;
  const auto fits_in = [&](uint32_t count) {
    pages.assign(count, {});
    uint32_t at = 0;
    for (const Entry& entry : entries) {
      at = std::max(at, home_among(count, entry.rest));
      if (pages[at].count == KeyPage::kRoom) ++at;
      if (at == count) return false;
      pages[at].rests[pages[at].count] = entry.rest;
      pages[at].seconds[pages[at].count++] = entry.seconds;
    }
    return true;
  };
  // So few are full that a search seldom needs a second.
  constexpr size_t kUsualPerPage = 310;
  uint32_t count = std::min<size_t>(entries.size() / kUsualPerPage + 1, kPagesPerPartition);
  while (!fits_in(count) && count < kPagesPerPartition) ++count;

  cold::ColdPages& cold = memory_->cold();
  pages.resize(std::max(count, page_count(partition)));
  for (uint32_t at = 0; at < pages.size(); ++at)
    cold.replace(first_page_of(partition) + at, std::bit_cast<cold::PageBytes>(pages[at]));
  if (count != page_count(partition))
    cold.write(kFirstCountPage + partition / kPageSize)[partition % kPageSize] =
        static_cast<char>(count);
}

// A backup's keys were answered before time zero, by ten years at most.
uint32_t ColdKeys::seconds_of(Duration time) const {
  const auto seconds =
      std::chrono::ceil<std::chrono::seconds>(time + state_.clock_lead + kEarliest);
  return std::clamp<int64_t>(seconds.count(), 0, UINT32_MAX);
}

Duration ColdKeys::time_of(uint32_t seconds) const {
  return 1s * int64_t{seconds} - kEarliest - state_.clock_lead;
}

// Counting.

void ColdKeys::add_run(const Run& run, Duration lifetime) {
  constexpr int kRunsPerLifetime = 128;
  count_ += run.count;
  std::vector<Run>& runs = state_.runs;
  if (runs.empty() || run.last_answered - runs.back().first_answered > lifetime / kRunsPerLifetime)
    return runs.push_back(run);
  runs.back().count += run.count;
  runs.back().last_answered = std::max(runs.back().last_answered, run.last_answered);
}

bool ColdKeys::expire_run(Duration expired) {
  if (state_.runs.empty() || state_.runs.front().last_answered > expired) return false;
  count_ -= state_.runs.front().count;
  state_.runs.erase(state_.runs.begin());
  return true;
}

}  // namespace tercet::replica
