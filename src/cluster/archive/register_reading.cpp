#include "cluster/archive/register_reading.h"

namespace tercet::archive {
namespace {

constexpr Duration kPatchPatience = 3s;

}  // namespace

RegisterReading::RegisterReading(Loop& loop, Network& network, ArchiverAddress archiver,
                                 uint64_t start, RegisterEntries known, OnRead done)
    : loop_(loop),
      network_(network),
      archiver_(std::move(archiver)),
      start_(start),
      entries_(std::move(known)),
      done_(std::move(done)) {
  ask();
}

void RegisterReading::ask() {
  poll_ =
      ArchiverPoll::ask(loop_, network_, {archiver_}, ReadRegister{digests_of(entries_, start_)},
                        kPatchPatience, std::bind_front(&RegisterReading::take, this));
}

void RegisterReading::take(ArchiverPoll::Answers<ReadRegister> answers) {
  if (answers.empty() || answers.front().second.start != start_)
    return std::exchange(done_, {})(std::nullopt);
  auto& [start, kept, patch] = answers.front().second;
  const bool is_last = patch.is_last;
  apply_patch(std::move(patch), entries_);
  if (!is_last) return ask();
  kept.copy.entries = std::move(entries_);
  std::exchange(done_, {})(std::move(kept));
}

}  // namespace tercet::archive
