#include "guest/keys/cold_keys.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/base/probe.h"
#include "common/spec/key_room.h"
#include "guest/files/cold_blocks.h"

namespace tercet::replica {
namespace {

// A byte for each partition says how many pages it has. The partitions follow.
constexpr uint32_t kFirstCountPage = 1 << 26;
constexpr uint32_t kFirstPartitionPage = kFirstCountPage + cold::kFanOut;
constexpr uint32_t kPagesPerPartition = 32;
static_assert(files::ColdBlocks::kEndPage <= kFirstCountPage);

// A page of the fullest table has 250 on average. 341 is over five standard deviations more, and
// the next page takes the rest.
static_assert(kMaxKeyHistory / ColdKeys::kPartitions / kPagesPerPartition < 250);

uint16_t partition_of(const ColdKeys::Fingerprint& fingerprint) {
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

}  // namespace

struct ColdKeys::Entry {
  uint64_t rest;
  uint32_t seconds;  // By the table's clock.
};

// Its keys are in order. If it is full, later ones that belong here may be on the next.
struct ColdKeys::KeyPage {
  static constexpr size_t kRoom = 341;

  size_t size() const { return std::min<size_t>(count, kRoom); }  // A backup may be forged.

  std::array<uint64_t, kRoom> rests;
  std::array<uint32_t, kRoom> seconds;
  uint32_t count;
};

ColdKeys::ColdKeys(memory::PagedMemory& memory, State state, uint32_t round)
    : memory_(&memory), state_(std::move(state)), round_(round) {
  TERCET_CHECK(std::has_single_bit(round));
  for (const Run& run : state_.runs) count_ += run.count;
}

uint32_t ColdKeys::page_count(uint32_t partition) const {
  const ByteView counts = memory_->cold().read(kFirstCountPage + partition / kPageSize);
  return std::min<uint32_t>(static_cast<uint8_t>(counts[partition % kPageSize]),
                            kPagesPerPartition);
}

std::optional<uint32_t> ColdKeys::place_for(const Fingerprint& fingerprint) const {
  const uint32_t partition = partition_of(fingerprint), pages = page_count(partition);
  if (pages == 0) return std::nullopt;
  const uint32_t place = home_among(pages, rest_of(fingerprint));
  const bool is_seen = !filters_.empty() && place < filters_[partition].size();
  if (is_seen && !filters_[partition][place].may_hold(rest_of(fingerprint))) return std::nullopt;
  return place;
}

// Past the cache, which is for the guest's files.
ColdKeys::KeyPage ColdKeys::read_page(uint32_t partition, uint32_t place) const {
  static_assert(sizeof(KeyPage) == kPageSize);
  return std::bit_cast<KeyPage>(memory_->cold().read_once(first_page_of(partition) + place));
}

void ColdKeys::note_page(uint32_t partition, uint32_t place, const KeyPage& page) const {
  filters_.resize(kPartitions);
  std::vector<PageFilter>& filters = filters_[partition];
  filters.reserve(page_count(partition));  // Doubling would waste a third.
  if (place >= filters.size()) filters.resize(place + 1);
  filters[place] = page.size() < KeyPage::kRoom
                       ? PageFilter(std::span(page.rests).first(page.size()))
                       : PageFilter();
}

void ColdKeys::prefetch(std::span<const Fingerprint> fingerprints) const {
  for (const Fingerprint& each : filters_.empty() ? fingerprints.first(0) : fingerprints) {
    const std::vector<PageFilter>& filters = filters_[partition_of(each)];
    // The right one, once all of the partition's pages have been seen.
    if (!filters.empty())
      filters[home_among(filters.size(), rest_of(each))].prefetch(rest_of(each));
  }
  for (const Fingerprint& each : fingerprints) {
    if (const auto place = place_for(each))
      memory_->cold().prefetch(first_page_of(partition_of(each)) + *place);
  }
}

std::optional<Duration> ColdKeys::find(const Fingerprint& fingerprint) const {
  const uint32_t partition = partition_of(fingerprint);
  for (uint32_t place = place_for(fingerprint).value_or(kPagesPerPartition);
       place < kPagesPerPartition; ++place) {
    const KeyPage page = read_page(partition, place);
    note_page(partition, place, page);
    const auto* const last = page.rests.begin() + page.size();
    const auto* const found = std::lower_bound(page.rests.begin(), last, rest_of(fingerprint));
    if (found != last && *found == rest_of(fingerprint))
      return time_of(page.seconds[found - page.rests.begin()]);
    if (found != last || page.size() < KeyPage::kRoom) break;
  }
  return std::nullopt;
}

// The sweep.

void ColdKeys::begin_sweep(uint64_t since, uint32_t round) {
  TERCET_CHECK(std::has_single_bit(round));
  state_.swept_since = since;
  round_ = round;
}

void ColdKeys::prepare(const Gathered& gathered, size_t most_keys) {
  lists_.forget_before(gathered.begin);
  for (; lists_.end() < gathered.end && most_keys > 0; --most_keys)
    lists_.add(partition_of(gathered.fingerprint(lists_.end())));
}

// Partition p has its turn when the count of keys is p * round / kPartitions past a whole round.
void ColdKeys::step(const Gathered& gathered, Duration expired) {
  const uint64_t end = gathered.end, since = state_.swept_since.value_or(end);
  if (end <= since) return prepare(gathered, 2 * kPreparedPerKey);
  const auto first_at = [&](uint64_t phase) { return (phase * kPartitions + round_ - 1) / round_; };
  const uint32_t first = first_at(end % round_), last = first_at(end % round_ + 1);
  if (first == last) return;
  prepare(gathered);

  const uint64_t last_turn = end > since + round_ ? end - round_ : 0;
  const uint32_t next = last % kPartitions;
  for (uint32_t place = 0; lists_.has_any(next, last_turn) && place < page_count(next); ++place)
    memory_->cold().prefetch(first_page_of(next) + place);
  for (uint32_t partition = first; partition < last; ++partition) {
    if (!lists_.has_any(partition, last_turn)) continue;
    const std::vector<uint64_t> numbers = lists_.keys_of(partition, last_turn);
    std::vector<Entry> entries(numbers.size());
    // The first loop is so short that its cache misses overlap.
    for (size_t i = 0; i < numbers.size(); ++i)
      entries[i].rest = rest_of(gathered.fingerprint(numbers[i]));
    for (size_t i = 0; i < numbers.size(); ++i)
      entries[i].seconds = seconds_of(gathered.answered(numbers[i]));
    merge(partition, std::move(entries), expired);
  }
}

void ColdKeys::merge(uint32_t partition, std::vector<Entry> entries, Duration expired) {
  TERCET_PROBE("keys: swept some to disk");
  // A key that has expired may have been used again. Its latest use comes first, and is kept.
  const auto is_before = [](const Entry& one, const Entry& other) {
    return std::pair(one.rest, other.seconds) < std::pair(other.rest, one.seconds);
  };
  std::sort(entries.begin(), entries.end(), is_before);
  std::vector<Entry> merged;
  merged.reserve(entries.size() + page_count(partition) * KeyPage::kRoom);
  const auto keep = [&](const Entry& entry) {
    if (time_of(entry.seconds) > expired && (merged.empty() || merged.back().rest < entry.rest))
      merged.push_back(entry);
  };
  auto fresh = entries.begin();
  for (uint32_t place = 0; place < page_count(partition); ++place) {
    const KeyPage page = read_page(partition, place);
    for (size_t i = 0; i < page.size(); ++i) {
      const Entry old{page.rests[i], page.seconds[i]};
      for (; fresh != entries.end() && is_before(*fresh, old); ++fresh) keep(*fresh);
      keep(old);
    }
  }
  std::for_each(fresh, entries.end(), keep);
  write_partition(partition, merged);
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
  for (uint32_t at = 0; at < count; ++at) note_page(partition, at, pages[at]);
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
