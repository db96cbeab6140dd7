// Commits to a log, damages its files in any way, and opens it again. Whatever replays must be an
// unbroken stretch of what was committed, and must replay again.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "common/base/check.h"
#include "host/storage/write_ahead_log.h"
#include "sim/fakes/disk.h"

namespace tercet::storage {
namespace {

void damage(sim::FakeDisk& disk, FuzzedDataProvider& input) {
  sim::FakeDisk::Image image = disk.image();
  if (image.empty()) return;
  const auto any_file = [&] {
    return std::next(image.begin(), input.ConsumeIntegralInRange<size_t>(0, image.size() - 1));
  };
  const auto file = any_file();
  Bytes& content = file->second;
  const size_t at = input.ConsumeIntegralInRange<size_t>(0, content.size());
  const Bytes junk = input.ConsumeRandomLengthString(64);
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      content.replace(at, junk.size(), junk);
      break;
    case 1:
      content.resize(at);
      break;
    case 2:
      content = any_file()->second;
      break;
    default:
      image.erase(file);
  }
  disk.restore(image);
}

void fuzz(FuzzedDataProvider input) {
  sim::FakeDisk disk;
  std::unique_ptr<WriteAheadLog> log;
  const auto reopen = [&] {
    std::vector<Bytes> blocks;
    const auto keep = [&](Segment, SharedBytes block) { blocks.emplace_back(block.view()); };
    log = WriteAheadLog::open(disk, {.segment_size = 256}, keep).value();
    return blocks;
  };

  for (std::vector<Bytes> committed = reopen(); input.remaining_bytes() > 0;) {
    while (input.ConsumeBool()) {
      committed.push_back(input.ConsumeRandomLengthString(300));
      const Segment segment = log->commit(committed.back()).value();
      TERCET_CHECK(log->discard_before(input.ConsumeIntegralInRange<Segment>(0, segment)));
    }
    damage(disk, input);
    const std::vector<Bytes> replayed = reopen();
    TERCET_CHECK(replayed.empty() ||
                 std::search(committed.begin(), committed.end(), replayed.begin(),
                             replayed.end()) != committed.end());
    disk.lose_power();
    committed = reopen();
    TERCET_CHECK(committed == replayed);
  }
}

}  // namespace
}  // namespace tercet::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::storage::fuzz({data, size});
  return 0;
}
