// Opens, reads and advances a snapshot file of any content. The fuzzer cannot guess checksums, so
// its bytes are framed as valid blocks wherever it asks for that.
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"
#include "host/storage/snapshot_layout.h"
#include "sim/fakes/disk.h"

namespace tercet::storage {
namespace {

constexpr GuestId kGuest{1};

// Entries of an index, with their slots' right checksums. They come in runs, or an input would
// hardly ever have the 129 in order that call for a second level. A run shares one slot, which no
// sound file does, or has slots of its own among the zeros at the file's end.
StoredPages make_entries(FuzzedDataProvider& input, const std::vector<Bytes>& slots, size_t most) {
  constexpr size_t kFirstOfZeros = 6;
  const uint64_t of_zeros = checksum(Bytes(kPageSize, '\0'));
  StoredPages entries;
  while (entries.size() < most && input.ConsumeBool()) {
    const auto slot = input.ConsumeIntegralInRange<uint32_t>(0, slots.size());
    const uint64_t sum = checksum(slots[slot % slots.size()]);
    const bool shares = input.ConsumeBool();
    PageId id = input.ConsumeIntegral<uint8_t>();
    for (size_t run = input.ConsumeIntegralInRange<size_t>(1, most - entries.size()); run > 0;
         --run) {
      const auto own = static_cast<uint32_t>(kFirstOfZeros + entries.size());
      entries.push_back({id++, shares ? slot : own, shares ? sum : of_zeros});
    }
  }
  return entries;
}

// Two roots, and then slots that hold anything, or entries.
Bytes make_file(FuzzedDataProvider& input) {
  std::vector<Bytes> slots(2);
  for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count) {
    const StoredPages entries = make_entries(input, slots, kPageSize / sizeof(StoredPage));
    slots.emplace_back(reinterpret_cast<const char*>(entries.data()),
                       std::span(entries).size_bytes());
    slots.back() += input.ConsumeRandomLengthString(64);
    slots.back().resize(kPageSize);
  }
  for (size_t at = 0; at < 2; ++at) {
    SnapshotRoot root{.number = input.ConsumeIntegral<uint8_t>(),
                      .core_size = input.ConsumeIntegral<uint16_t>(),
                      .pages = input.ConsumeIntegral<uint8_t>(),
                      .top = make_entries(input, slots, 130)};
    // Counts that agree with the index are too rare to leave to chance.
    if (input.ConsumeBool()) {
      root.core_size %= kPageSize + 1;
      const bool has_two_levels = root.top.size() == 1 && input.ConsumeBool();
      root.pages = (has_two_levels ? 130 : root.top.size()) - (root.core_size > 0);
    }
    const Chain chain = append_preamble(slots[at], kSnapshotFormat, kGuest.value, 0);
    append_block(slots[at], chain,
                 input.ConsumeBool() ? encode(root) : input.ConsumeRandomLengthString(256));
    slots[at].resize(kPageSize);
  }
  Bytes file;
  for (const Bytes& slot : slots) file += slot;
  // A file must have a slot for each of its entries.
  if (input.ConsumeBool()) file.resize(140 * kPageSize);
  return file.substr(0, input.ConsumeBool() ? input.ConsumeIntegral<uint16_t>() : file.size());
}

// Empty if the file proves to be damaged.
std::optional<std::set<PageId>> read_pages(const SnapshotFile& file) {
  std::set<PageId> pages;
  for (const auto reader = file.read(); const auto piece = reader->next();) {
    if (!*piece) return pages;
    TERCET_CHECK((*piece)->data.size() == (*piece)->pages.size() * kPageSize);
    for (const PageId page : (*piece)->pages) TERCET_CHECK(pages.insert(page).second);
  }
  return std::nullopt;
}

void fuzz(FuzzedDataProvider input) {
  sim::FakeDisk disk;
  disk.restore({{file_name("snapshot", kGuest.value), make_file(input)}});
  auto file = SnapshotFile::open(disk, kGuest).value();
  auto pages = read_pages(*file);

  const Delta delta{"core", {0}, Bytes(kPageSize, 'x')};
  TERCET_CHECK(file->advance({7}, {&delta, 1}));
  disk.lose_power();
  file = SnapshotFile::open(disk, kGuest).value();
  TERCET_CHECK(file->checkpoint().index == 7);
  if (!pages) return;
  pages->insert(0);
  TERCET_CHECK(read_pages(*file) == pages);
}

}  // namespace
}  // namespace tercet::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::storage::fuzz({data, size});
  return 0;
}
