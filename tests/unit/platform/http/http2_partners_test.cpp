// What a Client does for servers of HTTP/2 that are not ours.
#include <deque>
#include <map>

#include "common/exchange/cut_response.h"
#include "common/exchange/unsent_call.h"
#include "platform/http/http2_pool.h"
#include "platform/http/http2_session.h"
#include "platform/net/acceptor.h"
#include "support/http2_frames.h"
#include "support/loop_test.h"

namespace tercet::http {
namespace {

// The server's end of one connection. It answers only when it is told to.
class ScriptedPartner final : private net::Stream::Reader, private Http2Session::Events {
 public:
  ScriptedPartner(std::unique_ptr<net::Stream> stream, size_t most_streams)
      : stream_(std::move(stream)),
        session_(Http2Session::Side::kServer, *this, most_streams, 64 << 10) {
    stream_->start(*this);
  }

  void answer(StreamId stream, ByteView body) {
    unsent_[stream] = bodies_[stream] = body;
    session_.send_response(stream, {{":status", "200"}}, "", /*has_body=*/true);
    flush();
  }
  void reset(StreamId stream, Http2Error error) {
    session_.reset(stream, error);
    flush();
  }
  // It says that it has served the streams up to `last`, and will serve no other.
  void go_away(uint8_t last) {
    stream_->write(from_hex(fmt::format("000008070000000000000000{:02x}00000000", last)));
  }
  void set_reading(bool reading) { stream_->set_reading(reading); }
  void close() { stream_.reset(); }
  size_t unsent(StreamId stream) const { return unsent_.at(stream).size(); }

  std::map<StreamId, Bytes> heard;  // Each request's fields and body.
  size_t whole_requests = 0;
  size_t closed_streams = 0;

 private:
  void flush() {
    Bytes out;
    session_.take_output(out, SIZE_MAX);
    if (!out.empty()) stream_->write(out);
  }
  void on_bytes(ByteView bytes) override {
    session_.receive(bytes);
    flush();
  }
  void on_error(ByteView) override {}
  bool on_field(StreamId stream, const Header& field) override {
    append_header(heard[stream], field.name, field.value);
    return true;
  }
  void on_data(StreamId stream, ByteView bytes) override { heard[stream] += bytes; }
  void on_message_ended(StreamId) override { ++whole_requests; }
  void on_stream_closed(StreamId, Http2Error) override { ++closed_streams; }
  ByteView* unsent_body(StreamId stream) override { return &unsent_.at(stream); }

  std::unique_ptr<net::Stream> stream_;
  Http2Session session_;
  std::map<StreamId, Bytes> bodies_;
  std::map<StreamId, ByteView> unsent_;
};

class Http2Partners : public test::LoopTest {
 protected:
  // The outcome is the response's body, or what is known of a failure.
  const std::optional<Bytes>& post(Duration timeout = 30s, Client::OnLarge on_large = {}) {
    std::optional<Bytes>& outcome = outcomes.emplace_back();
    const auto done = [&outcome](const Result<Response>& result) {
      outcome = !result                   ? "unknown: " + result.error().message
                : was_not_sent(*result)   ? "not sent: " + Bytes(result->body)
                : is_cut_success(*result) ? "cut: " + Bytes(result->body)
                                          : Bytes(result->body);
    };
    client.send(
        {"POST", "http://" + acceptor->address() + "/pay", "Host: Bank\r\nCard: 1\r\n", "{}"},
        timeout, done, std::move(on_large));
    return outcome;
  }
  bool has_heard(size_t partner, size_t requests) {
    return eventually(
        [&] { return partners.size() > partner && partners[partner].whole_requests == requests; });
  }
  Bytes awaited(const std::optional<Bytes>& outcome) {
    return eventually([&] { return outcome.has_value(); }) ? *outcome : "nothing";
  }

  size_t most_streams = 1000;
  std::deque<ScriptedPartner> partners;
  std::function<void(std::unique_ptr<net::Stream>)> accept = [this](auto stream) {
    partners.emplace_back(std::move(stream), most_streams);
  };
  std::unique_ptr<net::Acceptor> acceptor = *net::Acceptor::open(
      loop, test::kAnyPort, {}, [this](auto stream) { accept(std::move(stream)); });
  std::deque<std::optional<Bytes>> outcomes;
  size_t connections = 0;
  Client client{loop, {.is_lenient = true, .protocol = &kHttp2, .connection_count = &connections}};
};

TEST_F(Http2Partners, CallsShareAConnectionAndEndInAnyOrder) {
  const auto &first = post(), &second = post();
  ASSERT_TRUE(has_heard(0, 2));
  EXPECT_EQ(partners[0].heard[1],
            ":method: POST\r\n:scheme: http\r\n:authority: Bank\r\n:path: /pay\r\ncard: "
            "1\r\ncontent-length: 2\r\n{}");
  partners[0].answer(3, "second");
  EXPECT_EQ(awaited(second), "second");
  EXPECT_FALSE(first);
  partners[0].answer(1, "first");
  EXPECT_EQ(awaited(first), "first");
  EXPECT_EQ(connections, 1);
}

TEST_F(Http2Partners, AServerOfHttp1HearsNothingOfTheCall) {
  std::optional<test::RawPeer> peer;
  accept = [&](auto stream) { peer.emplace(std::move(stream)); };
  const auto& outcome = post();
  ASSERT_TRUE(eventually([&] { return peer && peer->has_heard(kHttp2Preface); }));
  peer->stream->write("HTTP/1.1 505 HTTP Version Not Supported\r\nContent-Length: 0\r\n\r\n");
  EXPECT_EQ(awaited(outcome), "not sent: the server does not speak HTTP/2");
  ASSERT_TRUE(eventually([&] { return peer->closed; }));
  EXPECT_FALSE(peer->has_heard("{}"));
  EXPECT_EQ(connections, 0);
}

TEST_F(Http2Partners, OnlyACallBeyondTheLastOfARetiredConnectionIsSentAgain) {
  const auto &served = post(), &unread = post();
  ASSERT_TRUE(has_heard(0, 2));
  partners[0].go_away(1);
  ASSERT_TRUE(has_heard(1, 1));
  partners[0].answer(1, "old");
  partners[1].answer(1, "new");
  EXPECT_EQ(awaited(served), "old");
  EXPECT_EQ(awaited(unread), "new");
}

TEST_F(Http2Partners, ACallThatIsAlwaysBeyondTheLastIsNotSent) {
  const auto& refused = post();
  for (int sending = 0; sending < 4; ++sending) {
    ASSERT_TRUE(has_heard(sending, 1));
    partners[sending].go_away(0);
  }
  EXPECT_EQ(awaited(refused), "not sent: the stream was reset, with error 7");
}

TEST_F(Http2Partners, AResetLeavesACallUnknownEvenIfItSaysThatItWasRefused) {
  const auto& refused = post();
  ASSERT_TRUE(has_heard(0, 1));
  partners[0].reset(1, Http2Error::kRefusedStream);
  EXPECT_EQ(awaited(refused), "unknown: " + Bytes(Client::kClosedOnReuse));
  const auto& reset = post();
  ASSERT_TRUE(has_heard(0, 2));
  partners[0].reset(3, Http2Error::kInternal);
  EXPECT_EQ(awaited(reset), "unknown: the stream was reset, with error 2");
}

TEST_F(Http2Partners, ABrokenConnectionLeavesUnknownOnlyWhatHadLeft) {
  most_streams = 1;
  const auto &left = post(), &waiting = post();
  ASSERT_TRUE(has_heard(0, 1));
  partners[0].close();
  EXPECT_TRUE(awaited(left).starts_with("unknown: ")) << *left;
  EXPECT_TRUE(awaited(waiting).starts_with("not sent: ")) << *waiting;
  EXPECT_EQ(partners.size(), 1);
}

TEST_F(Http2Partners, ACallThatTimesOutAsItWaitsForAStreamIsNeverSent) {
  most_streams = 1;
  const auto &first = post(), &waiting = post(50ms);
  ASSERT_TRUE(has_heard(0, 1));
  EXPECT_EQ(awaited(waiting), "not sent: no response in time");
  partners[0].answer(1, "first");
  EXPECT_EQ(awaited(first), "first");
  run_for(50ms);
  EXPECT_EQ(partners[0].heard.size(), 1);
}

TEST_F(Http2Partners, ALargeResponseWaitsForRoomAndHoldsUpNoOther) {
  std::vector<size_t> asked;
  Task read_on;
  const auto& large = post(30s, [&](size_t bytes, Task task) {
    asked.push_back(bytes);
    read_on = std::move(task);
  });
  const auto& small = post();
  ASSERT_TRUE(has_heard(0, 2));
  const Bytes body(kMaxBody, 'x');
  partners[0].answer(1, body);
  partners[0].answer(3, "small");
  EXPECT_EQ(awaited(small), "small");
  ASSERT_TRUE(eventually([&] { return asked.size() == 1; }));
  run_for(20ms);
  EXPECT_EQ(partners[0].unsent(1), body.size() - Http2Session::kWaryWindow);
  std::exchange(read_on, nullptr)();
  ASSERT_TRUE(eventually([&] { return asked.size() == 2; }));
  std::exchange(read_on, nullptr)();
  EXPECT_EQ(awaited(large).size(), body.size());
  EXPECT_EQ(asked, (std::vector<size_t>{128 << 10, kMaxBody}));
}

TEST_F(Http2Partners, ASuccessWhoseBodyBreaksOffIsToldApart) {
  bool has_begun = false;
  const auto& outcome = post(30s, [&](size_t, const Task&) { has_begun = true; });
  ASSERT_TRUE(has_heard(0, 1));
  partners[0].answer(1, Bytes(kMaxBody, 'x'));
  ASSERT_TRUE(eventually([&] { return has_begun; }));
  partners[0].close();
  EXPECT_TRUE(awaited(outcome).starts_with("cut: ")) << *outcome;
}

// Padding counts against the stream's window, though it is no part of the body.
TEST_F(Http2Partners, AResponseThatIsPaddedArrivesWhole) {
  using test::Frame;
  constexpr size_t kPiece = 100, kPieces = 400, kPadding = 8;
  std::optional<test::RawPeer> peer;
  accept = [&](auto stream) {
    peer.emplace(std::move(stream)).stream->write(Frame{Frame::kSettings}.print());
  };
  const auto& outcome = post();
  ASSERT_TRUE(eventually([&] { return peer && peer->has_heard("{}"); }));
  const auto window = [&] {
    size_t granted = Http2Session::kWaryWindow;
    ByteView frames = ByteView(peer->heard).substr(kHttp2Preface.size());
    for (const Frame& frame : test::take_frames(frames)) {
      if (frame.type == Frame::kWindowUpdate && frame.stream == 1)
        granted += Frame::number_in(frame.payload);
    }
    return granted;
  };

  peer->stream->write(
      Frame{Frame::kHeaders, Frame::kEndHeaders, 1, test::pack(":status", "200")}.print());
  const Bytes padded = Bytes(1, kPadding - 1) + Bytes(kPiece, 'x') + Bytes(kPadding - 1, '\0');
  for (size_t piece = 1; piece <= kPieces; ++piece) {
    ASSERT_TRUE(eventually([&] { return window() >= piece * padded.size(); })) << piece;
    peer->stream->write(Frame{Frame::kData, Frame::kPadded, 1, padded}.print());
  }
  peer->stream->write(Frame{Frame::kData, Frame::kEndStream, 1}.print());
  EXPECT_EQ(awaited(outcome), Bytes(kPiece * kPieces, 'x'));
}

// A head of over 16 KiB takes two frames, and the connection can jam between them.
TEST_F(Http2Partners, ACallWhoseHeadHasBegunToLeaveDoesNotEndAsNotSent) {
  const auto& first = post();
  ASSERT_TRUE(has_heard(0, 1));
  partners[0].set_reading(false);
  const Bytes headers = "Token: " + Bytes(kMaxHeaders - 20, '#') + "\r\n";
  const Bytes url = "http://" + acceptor->address() + "/" + Bytes(500, 'x');
  constexpr size_t kCalls = 900;
  size_t ended = 0, may_have_left = 0;
  for (size_t call = 0; call < kCalls; ++call) {
    client.send({"POST", url, headers}, 200ms, [&](const Result<Response>& result) {
      ++ended;
      may_have_left += !result || !was_not_sent(*result);
    });
  }
  ASSERT_TRUE(eventually([&] { return ended == kCalls; }));
  partners[0].set_reading(true);
  ASSERT_TRUE(eventually([&] { return partners[0].closed_streams >= may_have_left; }));
  partners[0].answer(1, "first");
  EXPECT_EQ(awaited(first), "first");
  EXPECT_EQ(partners[0].whole_requests, 1 + may_have_left);
}

}  // namespace
}  // namespace tercet::http
