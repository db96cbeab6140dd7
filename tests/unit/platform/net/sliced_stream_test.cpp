#include "platform/streams/sliced_stream.h"

#include "support/loop_test.h"

namespace tercet::net {
namespace {

// Takes whatever is written, at once.
struct Sink final : Stream {
  void start(Reader&) override {}
  void write(ByteView head, ByteView body) override { written.append(head).append(body); }
  size_t backlog() const override { return 0; }
  void set_reading(bool) override {}
  void finish() override { finished_at = written.size(); }

  Bytes written;
  std::optional<size_t> finished_at;
};

using SlicedStreamTest = test::LoopTest;

TEST_F(SlicedStreamTest, ALargeMessageLeavesInOrderWithATurnOfTheLoopAfterEachSlice) {
  auto below = std::make_unique<Sink>();
  const Sink& sink = *below;
  const test::RawPeer peer(std::make_unique<SlicedStream>(loop, std::move(below)));
  const Bytes large(1 << 20, 'x');
  peer.stream->write("small");
  peer.stream->write("head", large);
  peer.stream->write("tail");
  peer.stream->finish();
  EXPECT_EQ(sink.written, "small");
  EXPECT_EQ(peer.stream->backlog(), large.size() + 8);

  size_t by_last_turn = sink.written.size();
  ASSERT_TRUE(eventually([&] {
    const size_t written = sink.written.size();
    EXPECT_LE(written - std::exchange(by_last_turn, written), SlicedStream::kSlice);
    return sink.finished_at.has_value();
  }));
  EXPECT_TRUE(sink.written == "smallhead" + large + "tail");
  EXPECT_EQ(sink.finished_at, sink.written.size());
}

}  // namespace
}  // namespace tercet::net
