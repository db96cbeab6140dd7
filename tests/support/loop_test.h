// For tests on a real loop and real sockets.
#pragma once

#include <gmock/gmock.h>

#include "platform/loop/event_loop.h"
#include "platform/streams/tcp_stream.h"

namespace tercet::test {

constexpr char kAnyPort[] = "127.0.0.1:0";
// A port that a test has just given up will not do: another test may have it by then.
constexpr char kClosedPort[] = "127.0.0.1:1";

class LoopTest : public testing::Test {
 protected:
  // The limit is only there to end a failing test.
  [[nodiscard]] bool eventually(const std::function<bool()>& condition) {
    return loop.run_until(condition, 30s);
  }
  // To show that something does not happen.
  void run_for(Duration duration) {
    loop.run_until([] { return false; }, duration);
  }

  net::EventLoop loop;
};

// One end of a connection, which says exactly what it is told to.
struct RawPeer final : net::Stream::Reader {
  explicit RawPeer(std::unique_ptr<net::Stream> connection) : stream(std::move(connection)) {
    stream->start(*this);
  }
  RawPeer(net::EventLoop& loop, const Address& address, ByteView first_words = {})
      : RawPeer(net::dial(loop, *net::parse_address(address))) {
    stream->write(first_words);
  }

  bool has_heard(ByteView text) const { return heard.find(text) != Bytes::npos; }
  void on_bytes(ByteView bytes) override { heard.append(bytes); }
  void on_error(ByteView) override { closed = true; }

  std::unique_ptr<net::Stream> stream;
  Bytes heard;
  bool closed = false;
};

}  // namespace tercet::test
