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

Bytes make_file(FuzzedDataProvider& input) {
  Bytes file;
  Chain chain = append_preamble(file, kSnapshotFormat, kGuest.value, 0);
  while (input.remaining_bytes() > 0 && file.size() < (512 << 10)) {
    const Bytes bytes = input.ConsumeRandomLengthString(256);
    switch (input.ConsumeIntegralInRange(0, 2)) {
      case 0:
        file += bytes;
        break;
      case 1:
        chain = append_block(file, chain, bytes);
        break;
      default:
        const Bytes page(kPageSize, input.ConsumeIntegral<char>());
        const auto id = input.ConsumeIntegral<uint8_t>();
        chain = append_block(file, chain, encode(0u, 0u, 0u, 1u, id, checksum(page)));
        file += page;
    }
  }
  return file;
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
