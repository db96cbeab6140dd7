#include "platform/trace/file_sink.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <sstream>

#include "platform/trace/format.h"

namespace tercet::trace {
namespace {

constexpr GuestId kGuest{7};

class TraceFile : public testing::Test {
 protected:
  ~TraceFile() override { std::filesystem::remove(path_); }

  void write(Index count, FileSink::Limits limits = {}) {
    const auto sink = FileSink::open(path_, "h1", limits).value();
    for (Index index = 0; index < count; ++index) sink->record(kGuest, Truncated{index});
  }

  TraceFileContents read() const {
    std::stringstream contents;
    contents << std::ifstream(path_).rdbuf();
    TraceFileContents reading;
    read_blocks(contents.str(), reading);
    return reading;
  }

  const std::filesystem::path path_ = testing::TempDir() + "record-" + std::to_string(getpid());
};

TEST_F(TraceFile, GivesBackEveryEventInOrder) {
  write(1000);
  const TraceFileContents reading = read();
  ASSERT_EQ(reading.traces.size(), 1);
  EXPECT_EQ(reading.traces[0].source().node, "h1");
  const auto events = reading.traces[0].events_of(kGuest);
  ASSERT_EQ(events.size(), 1000);
  for (Index index = 0; index < 1000; ++index) {
    EXPECT_EQ(std::get<Truncated>(events[index].event).last, index);
  }
}

TEST_F(TraceFile, ATornTailDoesNotHideWhatARestartedNodeAppends) {
  write(10);
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 5);
  write(3);
  const TraceFileContents reading = read();
  EXPECT_GT(reading.damaged_bytes, 0);
  ASSERT_FALSE(reading.traces.empty());
  EXPECT_EQ(reading.traces.back().events_of(kGuest).size(), 3);
}

// Its Sealed and Decided had other fields.
TEST_F(TraceFile, OfTheFirstVersionIsSkippedAndNotMisread) {
  Bytes block = frame(TraceBlock{.source = {.node = "h1"}});
  block.replace(0, block.find('\n'), "tercet record 1");
  std::ofstream(path_) << block;
  EXPECT_EQ(read().damaged_bytes, block.size());
  EXPECT_TRUE(read().traces.empty());
}

TEST_F(TraceFile, NoTraceSpansDroppedEvents) {
  write(1'000'000, {.buffer = 100});
  size_t kept = 0;
  for (const Trace& trace : read().traces) {
    const auto events = trace.events_of(kGuest);
    kept += events.size();
    for (size_t at = 1; at < events.size(); ++at) {
      EXPECT_EQ(std::get<Truncated>(events[at].event).last,
                std::get<Truncated>(events[at - 1].event).last + 1);
    }
  }
  EXPECT_GT(kept, 0);
  EXPECT_LT(kept, 1'000'000);
}

}  // namespace
}  // namespace tercet::trace
