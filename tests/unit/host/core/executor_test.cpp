#include "host/core/executor.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/codec.h"
#include "protocol/core/limits.h"
#include "wasm_kit/text.h"

namespace tercet::host {
namespace {

// Makes every piece of work seem to take the same time.
class SteadyStopwatch final : public Stopwatch {
 public:
  explicit SteadyStopwatch(Duration per_reading) : per_reading_(per_reading) {}

  void restart() override { elapsed_ = {}; }
  Duration elapsed() override { return elapsed_ += per_reading_; }

 private:
  Duration per_reading_;
  Duration elapsed_{};
};

constexpr Duration kSlowMachine = 1ms;
constexpr Duration kInstantMachine = 0ms;

// A guest with 16 MiB of memory, which sleeps for ever after `body`.
std::unique_ptr<replica::Replica> replica_of(std::string_view body, const GuestSpec& spec = {}) {
  const Bytes module = wasm::kit::assemble(fmt::format(
      R"((import "tercet" "wait" (func $wait (param i64) (result i32)))
         (memory (export "memory") 256)
         (func (export "_start") (local i32 i32) {} (drop (call $wait (i64.const -1)))))",
      body));
  return replica::Replica::start(replica::load_program(module).value(), spec).value();
}

Executor executor_of(std::string_view body, Duration per_reading, const GuestSpec& spec = {}) {
  return {replica_of(body, spec), std::make_unique<SteadyStopwatch>(per_reading)};
}

constexpr std::string_view kFillMemory =
    "(memory.fill (i32.const 0) (i32.const 7) (i32.const 0x1000000))";

struct Played {
  int slices = 0;
  Executor::Slice last;
  std::map<PageId, Bytes> pages;  // Of all snapshots' pieces.

  void add(Executor::Slice slice) {
    ++slices;
    for (const SnapshotPieces& pieces : slice.pieces) {
      for (const Delta& delta : pieces.deltas) {
        for (size_t at = 0; at < delta.pages.size(); ++at) {
          pages[delta.pages[at]] = delta.data.substr(at * kPageSize, kPageSize);
        }
      }
    }
    last = std::move(slice);
  }
};

Played play(Executor& executor, protocol::ApplyPlan plan) {
  Played played;
  played.add(executor.run({.plan = std::move(plan)}));
  while (played.last.unfinished || played.last.checkpointing) played.add(executor.run({}));
  return played;
}

TEST(Executor, EndsASliceByTimeAndNotByInstructions) {
  Executor slow = executor_of("(loop (br 0))", kSlowMachine);
  Executor instant = executor_of("(loop (br 0))", kInstantMachine);
  EXPECT_GT(play(slow, {.horizon = VirtualTime(500us)}).slices, 1);
  EXPECT_EQ(play(instant, {.horizon = VirtualTime(20ms)}).slices, 1);
}

TEST(Executor, SaysHowFarItHasComeInTheMiddleOfAPlan) {
  Executor slow = executor_of("(loop (br 0))", kSlowMachine);
  const Executor::Slice first = slow.run({.plan = {{.horizon = VirtualTime(8ms)}}});
  EXPECT_TRUE(first.unfinished);
  EXPECT_GT(first.outcome.reached, VirtualTime{});
  EXPECT_LT(first.outcome.reached, VirtualTime(8ms));
}

TEST(Executor, SamplesTheBacklogAtTheSameTimesHoweverItsPlansAreCut) {
  const auto sample = [](Duration plan_length) {
    Executor executor = executor_of("(loop (br 0))", kInstantMachine, {.mips = 1});
    const protocol::Delivery request{
        {1}, VirtualTime(1ms), SharedBytes(encode(Input(ClientInput{})))};
    // It never takes the request.
    Played played = play(executor, {.actions = {request}, .horizon = VirtualTime(1ms)});
    for (VirtualTime end(plan_length); end <= VirtualTime(2400ms); end += plan_length) {
      played = play(executor, {.horizon = end});
    }
    return played.last.outcome.demand.backlog;
  };
  for (const Duration plan_length : {5ms, 800ms, 2400ms}) {
    const protocol::BacklogSample last = sample(plan_length);
    EXPECT_EQ(last.at, VirtualTime(2400ms));
    EXPECT_EQ(last.full, 0b1111u) << "the request was two seconds old from 2.1 s on";
    EXPECT_EQ(last.unread, 0u) << "it takes little room, so results may follow it";
  }
}

TEST(Executor, SaysThatABacklogIsUnreadOnceItTakesMuchRoom) {
  Executor executor = executor_of("(loop (br 0))", kInstantMachine, {.mips = 1});
  const SharedBytes result(encode(Input(CallResult{1, {200, "", Bytes(1'000'000, 'x')}})));
  for (Index batch = 1; batch <= 17; ++batch) {
    const VirtualTime time(batch * 100ms);
    const protocol::Delivery delivery{{batch}, time - 1ms, result};
    const Played played = play(executor, {.actions = {delivery}, .horizon = time});
    EXPECT_EQ(played.last.outcome.demand.backlog.was_unread(0), batch == 17);
  }
}

TEST(Executor, SamplesTheBacklogInSkippedTimeTooWhereNoRequestAges) {
  for (const Duration plan_length : {5ms, 800ms, 2400ms}) {
    Executor executor = executor_of("(loop (br 0))", kInstantMachine);
    const protocol::Delivery request{
        {1}, VirtualTime(1ms), SharedBytes(encode(Input(ClientInput{})))};
    Played played = play(executor, {.actions = {request}, .horizon = VirtualTime(1ms)});
    for (VirtualTime end(plan_length); end <= VirtualTime(2400ms); end += plan_length) {
      played = play(executor, {.actions = {protocol::Skip{{}, end}}, .horizon = end});
    }
    const protocol::BacklogSample last = played.last.outcome.demand.backlog;
    EXPECT_EQ(last.at, VirtualTime(2400ms));
    EXPECT_EQ(last.full, 0u);
  }
}

TEST(Executor, LeavesOutNoSampleOfTheBacklogInSkippedTime) {
  const Bytes body(protocol::kMaxUntakenBytes, 'x');
  const protocol::Delivery too_much{
      {1}, VirtualTime(2050ms), SharedBytes(encode(Input(ClientInput{.request = {.body = body}})))};
  for (const Duration plan_length : {5ms, 800ms, 2400ms}) {
    Executor executor = executor_of("(loop (br 0))", kInstantMachine);
    Played played = play(executor, {.actions = {too_much}, .horizon = VirtualTime(1ms)});
    for (VirtualTime end(plan_length); end <= VirtualTime(2400ms); end += plan_length) {
      played = play(executor, {.actions = {protocol::Skip{{}, end}}, .horizon = end});
    }
    const protocol::BacklogSample last = played.last.outcome.demand.backlog;
    EXPECT_EQ(last.at, VirtualTime(2400ms));
    EXPECT_EQ(last.full, 0b1111u) << "it was full from 2.1 s on";
  }
}

TEST(Executor, SpreadsALargeSnapshotOverSlicesWithoutChangingIt) {
  const auto snapshot = [](Duration per_reading) {
    Executor executor = executor_of(kFillMemory, per_reading);
    const VirtualTime end(1s);
    play(executor, {.horizon = end});
    return play(executor, {.actions = {protocol::Mark{.time = end}}, .horizon = end});
  };
  const Played slow = snapshot(kSlowMachine), instant = snapshot(kInstantMachine);
  EXPECT_GT(slow.slices, 10);
  EXPECT_EQ(instant.slices, 2) << "one for the plan, and one for the rest";
  EXPECT_EQ(slow.last.outcome.hashes.at(0).hash, instant.last.outcome.hashes.at(0).hash);
  EXPECT_EQ(slow.pages.size(), 4096u);
  EXPECT_TRUE(slow.pages == instant.pages);
}

TEST(Executor, RunsOnDuringALargeSnapshotWhichKeepsTheStateOfItsMark) {
  // After a second it changes every page, from the last down, by stores that span two each.
  const std::string body = fmt::format(R"((local $at i32) {}
      (drop (call $wait (i64.const 1000000000)))
      (local.set $at (i32.const 0xffeffe))
      (loop (i32.store (local.get $at) (i32.const -1))
            (br_if 0 (i32.gt_s (local.tee $at (i32.sub (local.get $at) (i32.const 8192))) (i32.const 0)))))",
                                       kFillMemory);
  const protocol::Mark mark{.time = VirtualTime(900ms)};
  Executor waiting = executor_of(body, kInstantMachine),
           running = executor_of(body, kInstantMachine);
  const Played apart = play(waiting, {.actions = {mark}, .horizon = mark.time});

  Played beside;
  beside.add(running.run({.plan = {{.actions = {mark}, .horizon = mark.time, .through = 7}}}));
  EXPECT_EQ(beside.last.outcome.executed, 7u);
  ASSERT_TRUE(beside.last.checkpointing);
  beside.add(running.run({.plan = {{.horizon = VirtualTime(2s), .through = 8}}}));
  EXPECT_EQ(beside.last.outcome.executed, 8u);
  ASSERT_TRUE(beside.last.checkpointing) << "the guest's own writes were to hash no page";
  while (beside.last.checkpointing) beside.add(running.run({}));
  EXPECT_EQ(beside.last.outcome.hashes.at(0).hash, apart.last.outcome.hashes.at(0).hash);
  EXPECT_TRUE(beside.pages == apart.pages);
}

TEST(Executor, LeavesTheChangesOfACheckpointThatOnlyComparesToTheNextSnapshot) {
  Executor executor = executor_of(kFillMemory, kInstantMachine);
  const VirtualTime end(1s);
  const Played compared =
      play(executor, {.actions = {protocol::Mark{{}, end, true}}, .horizon = end});
  EXPECT_TRUE(compared.pages.empty());
  const Played stored = play(executor, {.actions = {protocol::Mark{{}, end}}, .horizon = end});
  EXPECT_EQ(stored.pages.size(), 4096u);
  EXPECT_EQ(stored.last.outcome.hashes.at(0).hash, compared.last.outcome.hashes.at(0).hash);
}

TEST(Executor, SaysWhenAReplayWouldBeLongUntilTheNextSnapshot) {
  Executor executor = executor_of(fmt::format("(loop {} (br 0))", kFillMemory), kInstantMachine);
  const auto is_long_after = [&](Duration time, std::vector<protocol::Action> actions) {
    Executor::Slice slice = executor.run({.plan = {{std::move(actions), VirtualTime(time)}}});
    return slice.outcome.demand.replay_is_long;
  };
  EXPECT_FALSE(is_long_after(200ms, {}));
  EXPECT_TRUE(is_long_after(250ms, {protocol::Mark{{}, VirtualTime(200ms), true}}));
  EXPECT_FALSE(is_long_after(251ms, {protocol::Mark{{}, VirtualTime(250ms)}}));
}

TEST(Executor, TellsTheSizeOfItsFirstSnapshotBeforeAnyCheckpoint) {
  Executor executor = executor_of(kFillMemory, kInstantMachine);
  EXPECT_GE(play(executor, {.horizon = VirtualTime(1s)}).last.outcome.demand.snapshot_pages, 4096u);
}

TEST(Executor, CountsWhatAReplayFromGenesisWouldHash) {
  const auto is_long_after = [](int checkpoints, Executor::Start start) {
    Executor executor(replica_of(R"(
        (loop (loop (i32.store (local.get 0) (local.get 1))
                    (br_if 0 (local.tee 0 (i32.and (i32.add (local.get 0) (i32.const 4096))
                                                   (i32.const 0xffffff)))))
              (local.set 1 (i32.add (local.get 1) (i32.const 1)))
              (drop (call $wait (i64.const 1000000000)))
              (br 0)))"),
                      std::make_unique<SteadyStopwatch>(kInstantMachine), Executor::kPagesAtOnce,
                      start);
    bool is_long = false;
    for (VirtualTime time(500ms); checkpoints-- > 0; time += 1s) {
      play(executor, {.actions = {protocol::Mark{{}, time, true}}, .horizon = time});
      is_long = play(executor, {.horizon = time}).last.outcome.demand.replay_is_long;
    }
    return is_long;
  };
  EXPECT_FALSE(is_long_after(8, Executor::Start::kFromGenesis));
  EXPECT_TRUE(is_long_after(16, Executor::Start::kFromGenesis));
  EXPECT_FALSE(is_long_after(16, Executor::Start::kFromSnapshot));
}

TEST(Executor, SpreadsRereadingOverSlicesAndStillFindsAFlippedBit) {
  Executor executor = executor_of(kFillMemory, kSlowMachine);
  const VirtualTime end(1s);
  play(executor, {.actions = {protocol::Mark{.time = end}}, .horizon = end});

  constexpr uint64_t kLastBit = (uint64_t{16} << 23) - 1;
  Executor::Slice slice = executor.run({.scrub_fraction = 1, .corrupt_with = kLastBit});
  EXPECT_FALSE(slice.memory_corrupt);
  while (slice.unscrubbed > 0 && !slice.memory_corrupt) {
    slice = executor.run({.scrub_fraction = slice.unscrubbed});
  }
  EXPECT_TRUE(slice.memory_corrupt);
}

}  // namespace
}  // namespace tercet::host
