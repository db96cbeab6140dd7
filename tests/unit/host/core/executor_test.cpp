#include "host/core/executor.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"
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
Executor executor_of(std::string_view body, Duration per_reading) {
  const Bytes module = wasm::kit::assemble(fmt::format(
      R"((import "tercet" "wait" (func $wait (param i64) (result i32)))
         (memory (export "memory") 256)
         (func (export "_start") {} (drop (call $wait (i64.const -1)))))",
      body));
  return {replica::Replica::start(replica::load_program(module).value(), {}).value(),
          std::make_unique<SteadyStopwatch>(per_reading)};
}

constexpr std::string_view kFillMemory =
    "(memory.fill (i32.const 0) (i32.const 7) (i32.const 0x1000000))";

struct Played {
  int slices = 0;
  Executor::Slice last;
};

Played play(Executor& executor, protocol::ApplyPlan plan) {
  Played played{1, executor.run({.plan = std::move(plan)})};
  for (; played.last.unfinished; ++played.slices) played.last = executor.run({});
  return played;
}

TEST(Executor, EndsASliceByTimeAndNotByInstructions) {
  Executor slow = executor_of("(loop (br 0))", kSlowMachine);
  Executor instant = executor_of("(loop (br 0))", kInstantMachine);
  EXPECT_GT(play(slow, {.horizon = VirtualTime(500us)}).slices, 1);
  EXPECT_EQ(play(instant, {.horizon = VirtualTime(20ms)}).slices, 1);
}

TEST(Executor, SaysHowFarTheGuestsOwnCodePutsItBehindUntilItHasCaughtUp) {
  const std::string_view count_down = R"((local $left i32) (local.set $left (i32.const 1000000))
      (loop (br_if 0 (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))";
  Executor fast = executor_of(count_down, 10us), slow = executor_of(count_down, 100us);
  EXPECT_EQ(play(fast, {.horizon = VirtualTime(4ms)}).last.outcome.overrun, 0ns);
  EXPECT_GT(play(slow, {.horizon = VirtualTime(4ms)}).last.outcome.overrun, 8ms);
  EXPECT_EQ(play(slow, {.horizon = VirtualTime(1s)}).last.outcome.overrun, 0ns);
}

TEST(OverrunMeter, DoesNotBlameTheGuestForASliceThatItsMachineHeldUp) {
  OverrunMeter meter(Executor::kSlice);
  EXPECT_EQ(meter.note(2s, VirtualTime(1ms)), 0ns);
}

TEST(Executor, SamplesTheBacklogAtTheSameTimesHoweverItsPlansAreCut) {
  const auto sample = [](Duration plan_length) {
    Executor executor = executor_of("(loop (br 0))", kInstantMachine);
    const protocol::Delivery request{
        {1}, VirtualTime(1ms), SharedBytes(encode(Input(ClientInput{})))};
    // It never takes the request. Skipping spares the test seconds of spinning.
    Played played = play(executor, {.actions = {request}, .horizon = VirtualTime(1ms)});
    for (VirtualTime end(plan_length); end <= VirtualTime(2400ms); end += plan_length) {
      played = play(executor, {.actions = {protocol::Skip{{}, end}}, .horizon = end});
    }
    return played.last.outcome.demand.backlog;
  };
  for (const Duration plan_length : {5ms, 800ms, 2400ms}) {
    const protocol::BacklogSample last = sample(plan_length);
    EXPECT_EQ(last.at, VirtualTime(2400ms));
    EXPECT_TRUE(last.is_full);
    EXPECT_EQ(last.earlier, 0b111u) << "the request was two seconds old from 2.1 s on";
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
  EXPECT_EQ(instant.slices, 1);
  EXPECT_EQ(slow.last.outcome.hashes.at(0).hash, instant.last.outcome.hashes.at(0).hash);
  EXPECT_EQ(slow.last.deltas.at(0).pages, instant.last.deltas.at(0).pages);
  EXPECT_TRUE(slow.last.deltas.at(0).data == instant.last.deltas.at(0).data);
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
