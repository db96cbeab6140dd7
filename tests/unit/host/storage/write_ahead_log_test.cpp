#include "host/storage/write_ahead_log.h"

#include <gmock/gmock.h>

#include "sim/fakes/disk.h"

namespace tercet::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr WriteAheadLog::Options kSmall{.segment_size = 4096};

class WriteAheadLogTest : public testing::Test {
 protected:
  std::vector<Bytes> reopen(WriteAheadLog::Options options = kSmall) {
    std::vector<Bytes> blocks;
    log = WriteAheadLog::open(disk, options, [&](Segment, SharedBytes block) {
            blocks.emplace_back(block.view());
          }).value();
    return blocks;
  }

  void damage(ByteView text) {
    sim::FakeDisk::Image image = disk.image();
    for (auto& [name, content] : image) {
      if (const size_t at = content.find(text); at != Bytes::npos) content[at] ^= 1;
    }
    disk.restore(image);
  }

  sim::FakeDisk disk;
  std::unique_ptr<WriteAheadLog> log;
};

TEST_F(WriteAheadLogTest, ReplaysBlocksOfAnySizeAfterAPowerLoss) {
  reopen();
  const Bytes large(20'000, 'x');
  for (const Bytes& block : {Bytes("one"), Bytes(), large, Bytes("two")})
    log->commit(block).value();
  disk.lose_power();
  EXPECT_THAT(reopen(), ElementsAre("one", "", large, "two"));
}

TEST_F(WriteAheadLogTest, ScrubbingFindsDamageToAnyByteThatAReplayReads) {
  reopen({});
  for (const Bytes& block : {Bytes("one"), Bytes(600'000, 'x'), Bytes("two")}) {
    log->commit(block).value();
  }
  const auto is_damaged = [&] {
    const auto scrub = log->scrub(1);
    while (!scrub->is_finished()) scrub->step();
    return scrub->is_damaged();
  };
  const auto [name, content] = *disk.image().begin();
  const size_t end = content.find("two") + 3;
  for (const size_t first : {size_t{0}, end / 2, end - 50}) {
    for (size_t at = first; at < first + 100; ++at) {
      disk.rot(name, at);
      EXPECT_EQ(is_damaged(), at < end) << at;
      disk.rot(name, at);
    }
  }
}

TEST_F(WriteAheadLogTest, AnIdleHostClaimsLittle) {
  reopen({});
  EXPECT_EQ(disk.bytes_used(), 0);
  log->commit("one").value();
  EXPECT_LE(disk.bytes_used(), 64 << 10);
}

TEST_F(WriteAheadLogTest, DiscardingBoundsTheDiskAndReusedFilesReplayNothingOld) {
  reopen();
  Segment last = 0;
  for (int count = 0; count < 300; ++count) {
    last = log->commit(Bytes(500, 'a')).value();
    ASSERT_TRUE(log->discard_before(last));
  }
  EXPECT_LE(disk.bytes_used(), 3 * kSmall.segment_size);
  while (log->commit(Bytes(500, 'a')).value() == last) continue;
  ASSERT_TRUE(log->discard_before(last + 1));
  EXPECT_THAT(reopen(), ElementsAre(Bytes(500, 'a')));
}

TEST_F(WriteAheadLogTest, SegmentsEndedEarlyReplayInOrderAndKeepAQuietLogSmall) {
  reopen({});
  for (int count = 0; count < 100; ++count) {
    log->end_segment();
    ASSERT_TRUE(log->discard_before(log->commit(Bytes(10'000, 'a' + count % 2)).value() - 1));
  }
  EXPECT_LE(disk.bytes_used(), 100'000);
  disk.lose_power();
  EXPECT_THAT(reopen({}), ElementsAre(Bytes(10'000, 'a'), Bytes(10'000, 'b')));
}

TEST_F(WriteAheadLogTest, WhatFollowsDamageStaysGoneEvenIfTheDamagedBlockIsWrittenAgain) {
  reopen();
  for (const Bytes& block : {Bytes("one"), Bytes("two"), Bytes("three"), Bytes(5000, 'x')}) {
    log->commit(block).value();
  }
  damage("two");
  EXPECT_THAT(reopen(), ElementsAre("one"));
  log->commit("two").value();
  disk.lose_power();
  EXPECT_THAT(reopen(), ElementsAre("one", "two"));
}

TEST_F(WriteAheadLogTest, DamageToASegmentsLastBlockEndsTheReplay) {
  reopen();
  for (const Bytes& block : {Bytes("one"), Bytes("two"), Bytes(5000, 'x')}) {
    log->commit(block).value();
  }
  damage("two");
  EXPECT_THAT(reopen(), ElementsAre("one"));
}

TEST_F(WriteAheadLogTest, AfterOneFailureEveryCommitFails) {
  reopen();
  log->commit("one").value();
  disk.fail_after(1);
  EXPECT_FALSE(log->commit("two"));
  disk.repair();
  EXPECT_FALSE(log->commit("three"));
}

TEST_F(WriteAheadLogTest, AnotherFormatVersionIsAClearErrorAndDeletesNothing) {
  Bytes future;
  append_preamble(future, {"TercetLg", 99}, 1, 0);
  disk.restore({{"log-0000000000000001", future}});
  const auto opened = WriteAheadLog::open(disk, kSmall, [](Segment, SharedBytes) {});
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, HasSubstr("format version 99"));
  EXPECT_EQ(disk.bytes_used(), future.size());
}

// Each life ends at a random step of a commit, a discard or the opening itself.
TEST(WriteAheadLogCrashTest, WhatWasCommittedOrOnceReplayedAlwaysReplays) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    sim::Random random(seed);
    sim::FakeDisk disk(random.fork());
    std::vector<std::pair<Segment, Bytes>> kept;
    Segment first_needed = 0;
    Bytes unsure;

    for (int life = 0; life < 10; ++life) {
      disk.fail_after(random.below(40));
      std::vector<std::pair<Segment, Bytes>> replayed;
      const auto log = WriteAheadLog::open(disk, kSmall, [&](Segment segment, SharedBytes block) {
        if (segment >= first_needed) replayed.emplace_back(segment, block.view());
      });
      if (log) {
        std::erase_if(kept, [&](const auto& block) { return block.first < first_needed; });
        if (replayed.size() > kept.size()) kept.emplace_back(replayed.back().first, unsure);
        ASSERT_TRUE(replayed == kept) << "seed " << seed;
      }
      while (log) {
        unsure = random.bytes(random.below(random.percent(90) ? 1500 : 6000));
        const Result<Segment> segment = (*log)->commit(unsure);
        if (!segment) break;
        kept.emplace_back(*segment, unsure);
        if (random.percent(80)) continue;
        first_needed = random.between(first_needed, *segment);
        if (!(*log)->discard_before(first_needed)) break;
      }
      if (random.percent(50)) disk.lose_power();
    }
  }
}

}  // namespace
}  // namespace tercet::storage
