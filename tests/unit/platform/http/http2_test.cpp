#include <deque>

#include "platform/http/client.h"
#include "platform/http/connection.h"
#include "platform/http/frame_allowance.h"
#include "platform/http/http2_pool.h"
#include "platform/http/server.h"
#include "support/http2_frames.h"
#include "support/loop_test.h"

namespace tercet::http {
namespace {

using test::Frame;
using test::pack;
using test::pack_request;
using test::RawPeer;
using testing::HasSubstr;

Bytes get(uint32_t stream, ByteView path, const Bytes& more = {}) {
  return Frame{Frame::kHeaders, Frame::kWhole, stream, pack_request("GET", path) + more}.print();
}

Bytes begin_post(uint32_t stream) {
  return Frame{Frame::kHeaders, Frame::kEndHeaders, stream, pack_request("POST", "/now")}.print();
}

Bytes cancel(uint32_t stream) { return Frame{Frame::kReset, 0, stream, Frame::number(8)}.print(); }

Bytes no_window() { return Frame::number(4, 2) + Frame::number(0); }

class Http2Test : public test::LoopTest {
 protected:
  void serve(Limits limits = {}) {
    server = *Server::listen(
        loop, test::kAnyPort, {.limits = limits, .pace = pace},
        [this](const Request& request, Responder responder) {
          arrivals.push_back(responder.arrival());
          if (request.target == "/later") return unanswered.push_back(responder);
          if (request.target == "/big")
            return responder.send({.status = 200, .body = Bytes(1 << 20, 'x')});
          if (request.target == "/wide")
            return responder.send({200, "X-Wide: " + Bytes(kMaxHeaders / 2, '~') + "\r\n"});
          responder.send({200, "X-Kept: 1\r\n",
                          fmt::format("<{} {}|{}|{}>", request.method, request.target,
                                      request.headers, request.body)});
        });
  }

  std::optional<OwnedResponse>& send(ByteView method, ByteView path, ByteView headers = {},
                                     ByteView body = {}) {
    auto& outcome = outcomes.emplace_back();
    client.send({method, "http://" + server->address() + Bytes(path), headers, body}, 30s,
                [&outcome](const Result<Response>& response) {
                  outcome = response ? OwnedResponse{response->status, Bytes(response->headers),
                                                     Bytes(response->body)}
                                     : OwnedResponse{0, "", response.error().message};
                });
    return outcome;
  }
  OwnedResponse await(const std::optional<OwnedResponse>& outcome) {
    EXPECT_TRUE(eventually([&] { return outcome.has_value(); }));
    return outcome.value();
  }

  RawPeer& raw(const Bytes& frames, ByteView settings = {}) {
    return peers.emplace_back(loop, server->address(), test::http2_greeting(settings) + frames);
  }
  Frame await_frame(const RawPeer& peer, Frame::Type type, uint32_t stream = 0) {
    std::optional<Frame> found;
    EXPECT_TRUE(eventually([&] {
      ByteView heard = peer.heard;
      for (const Frame& frame : test::take_frames(heard)) {
        if (!found && frame.type == type && frame.stream == stream) found = frame;
      }
      return found.has_value();
    }));
    return found.value();
  }
  bool await_unanswered(size_t count) {
    return eventually([&] { return unanswered.size() == count; });
  }

  Server::Pace pace;
  std::vector<Arrival> arrivals;
  std::unique_ptr<Server> server;
  std::vector<Responder> unanswered;
  std::deque<RawPeer> peers;
  std::deque<std::optional<OwnedResponse>> outcomes;
  Client client{loop, {.protocol = &kHttp2}};
};

TEST_F(Http2Test, AHandlerSeesWhatItWouldInHttp1) {
  serve();
  const OwnedResponse response =
      await(send("POST", "/a?b", "Cookie: a=1\r\nCookie: b=2\r\n", "hi"));
  EXPECT_EQ(response.body, "<POST /a?b|host: " + server->address() +
                               "\r\ncontent-length: 2\r\ncookie: a=1; b=2\r\n|hi>");
  EXPECT_EQ(find_header(response.headers, "x-kept"), "1");
  EXPECT_TRUE(find_header(response.headers, "date"));

  const OwnedResponse head = await(send("HEAD", "/big"));
  EXPECT_EQ(find_header(head.headers, "content-length"), "1048576");
  EXPECT_EQ(head.body, "");
}

TEST_F(Http2Test, ThePrefaceIsRecognisedHoweverItIsCutUp) {
  serve();
  for (const Bytes& words :
       {test::http2_greeting() + get(1, "/now"), Bytes("PROPFIND /now HTTP/1.1\r\n\r\n")}) {
    RawPeer& peer = peers.emplace_back(loop, server->address());
    for (size_t at = 0; at < 4; ++at) {
      peer.stream->write(words.substr(at, 1));
      run_for(2ms);
    }
    peer.stream->write(words.substr(4));
    EXPECT_TRUE(eventually([&] { return peer.has_heard(" /now|"); }));
  }
  EXPECT_EQ(server->counters().connections, 2u);
}

// A request may lie in what was read, or in a buffer that others have had, only while that lasts.
TEST_F(Http2Test, RequestsKeepTheirOwnBytesHoweverTheyAreMixedAndCut) {
  serve();
  const auto body_of = [](uint32_t stream) {
    return Bytes(10 * stream, static_cast<char>('a' + stream));
  };
  Bytes heads, starts, ends;
  for (uint32_t stream = 1; stream < 20; stream += 2) {
    const Bytes fields =
        pack_request("POST", fmt::format("/{}", stream)) + pack("n", body_of(stream));
    heads += Frame{Frame::kHeaders, Frame::kEndHeaders, stream, fields}.print();
    const size_t first = stream % 3 * 4;
    if (first > 0)
      starts += Frame{Frame::kData, 0, stream, body_of(stream).substr(0, first)}.print();
    ends.insert(
        0, Frame{Frame::kData, Frame::kEndStream, stream, body_of(stream).substr(first)}.print());
  }
  const Bytes frames = heads + starts + ends;
  for (const size_t piece :
       {size_t{13}, size_t{100}, heads.size() + starts.size(), frames.size()}) {
    RawPeer& peer = raw({});
    for (size_t at = 0; at < frames.size(); at += piece) {
      peer.stream->write(frames.substr(at, piece));
      ASSERT_EQ(await(send("POST", "/now", "N: other\r\n", Bytes(3000, '!'))).status, 200);
    }
    for (uint32_t stream = 1; stream < 20; stream += 2) {
      EXPECT_EQ(await_frame(peer, Frame::kData, stream).payload,
                fmt::format("<POST /{0}|host: a\r\nn: {1}\r\n|{1}>", stream, body_of(stream)));
    }
  }
  EXPECT_TRUE(eventually([&] { return server->counters().buffered_bytes == 0; }));
}

TEST_F(Http2Test, ASlowReplyHoldsUpNoOther) {
  serve();
  const auto& slow = send("GET", "/later");
  EXPECT_EQ(await(send("GET", "/now")).status, 200);
  unanswered.at(0).send({201});
  unanswered.at(0).send({202});
  EXPECT_EQ(await(slow).status, 201);
  EXPECT_EQ(server->counters().accepted, 1u);
}

// A merged request may be given the tick before its arrival.
TEST_F(Http2Test, ARequestIsMergedOnlyIfMoreCameBehindIt) {
  serve();
  const Bytes ignored = Frame{Frame::kUnknown, 0, 0, "x"}.print();
  RawPeer& peer = raw({});
  size_t sent = 0;
  const auto send_at_once = [&](const Bytes& frames, size_t requests) {
    peer.stream->write(frames);
    sent += requests;
    ASSERT_TRUE(eventually([&] { return arrivals.size() == sent; }));
  };
  send_at_once(ignored + get(1, "/now"), 1);
  send_at_once(get(3, "/now"), 1);
  send_at_once(get(5, "/now") + get(7, "/now"), 2);
  send_at_once(get(9, "/now"), 1);
  for (size_t each = 0; each < sent; ++each) EXPECT_EQ(arrivals[each].merged, each == 2) << each;
}

TEST_F(Http2Test, HonestHardUseNeverOverdrawsTheAllowance) {
  serve();
  const Bytes large(kMaxBody, 'b');
  for (int round = 0; round < 30; ++round) {
    outcomes.clear();
    for (int each = 0; each < 90; ++each) send("POST", "/now", {}, "small");
    EXPECT_GT(await(send("POST", "/now", {}, large)).body.size(), large.size());
    for (const auto& outcome : outcomes) ASSERT_EQ(await(outcome).status, 200);
  }
  EXPECT_EQ(server->counters().accepted, 1u);
  EXPECT_TRUE(eventually([&] { return server->counters().buffered_bytes == 0; }));
}

TEST_F(Http2Test, AClientMayGiveBackTheWindowOfALargeReplyLongAfterItCame) {
  serve();
  const auto give = [](uint32_t stream, uint32_t bytes) {
    return Frame{Frame::kWindowUpdate, 0, stream, Frame::number(bytes)}.print();
  };
  constexpr uint32_t kWindow = 8 << 20, kRead = 1 << 10;
  RawPeer& peer = raw(give(0, kWindow) + get(1, "/later") + get(3, "/big"),
                      Frame::number(4, 2) + Frame::number(kWindow));
  ASSERT_TRUE(eventually([&] { return peer.heard.size() > 1 << 20; }));
  Bytes updates;
  for (uint32_t read = 0; read < 1 << 20; read += kRead) updates += give(0, kRead) + give(3, kRead);
  peer.stream->write(updates + get(5, "/now"));
  await_frame(peer, Frame::kData, 5);
  unanswered.at(0).send({200});
  await_frame(peer, Frame::kHeaders, 1);

  // What the reply has earned is bounded too.
  for (int round = 0; round < 10; ++round) peer.stream->write(updates);
  EXPECT_EQ(await_frame(peer, Frame::kGoAway).error(), Http2Error::kEnhanceYourCalm);
}

TEST_F(Http2Test, AReplyThatIsNotReadCostsNoOtherRequestItsAnswer) {
  serve({.reply = 1s});
  const RawPeer& peer = raw(get(1, "/later") + get(3, "/big"), no_window());
  EXPECT_EQ(await_frame(peer, Frame::kReset, 3).error(), Http2Error::kCancel);
  unanswered.at(0).send({200});
  await_frame(peer, Frame::kHeaders, 1);
}

TEST_F(Http2Test, WhatIsTooLongIsRefusedAndTheConnectionGoesOn) {
  serve();
  const Bytes filler(kMaxHeaders, 'x');
  EXPECT_EQ(await(send("POST", "/now", {}, Bytes(kMaxBody + 1, 'x'))).status, 413);
  EXPECT_EQ(await(send("GET", "/" + filler)).status, 414);
  EXPECT_EQ(await(send("GET", "/now", "A: " + filler + "\r\n")).status, 431);
  EXPECT_TRUE(arrivals.empty());
  EXPECT_EQ(await(send("GET", "/now")).status, 200);
  EXPECT_EQ(server->counters().accepted, 1u);
}

TEST_F(Http2Test, ABodyOfNoStatedLengthIsBoundedToo) {
  serve({.body = 100});
  const RawPeer& peer = raw(begin_post(1) + Frame{Frame::kData, 0, 1, Bytes(101, 'x')}.print());
  EXPECT_THAT(await_frame(peer, Frame::kData, 1).payload, HasSubstr("413"));
}

TEST_F(Http2Test, ALargeRequestWaitsWithItsClientWhileSmallOnesPass) {
  std::optional<RealTime> turn = RealTime::max();
  pace = [&](const Request&, size_t, const Responder&) { return turn; };
  serve();
  const Bytes large(kMaxBody, 'b');
  const auto& waiting = send("POST", "/now", {}, large);
  ASSERT_TRUE(eventually([&] { return server->counters().buffered_bytes > 60'000; }));
  EXPECT_EQ(await(send("POST", "/now", {}, "small")).status, 200);
  EXPECT_LT(server->counters().buffered_bytes, 70'000u);

  turn = loop.now() + 20ms;
  EXPECT_EQ(await(send("POST", "/now", {}, Bytes(10'000, 'b'))).status, 200);
  EXPECT_GE(arrivals.back().time, *turn);
  turn.reset();
  EXPECT_EQ(await(send("POST", "/now", {}, large)).status, 429);
  EXPECT_FALSE(waiting);
}

TEST_F(Http2Test, ARequestThatWasResetCountsUntilItIsAnswered) {
  serve({.pipeline = 2});
  RawPeer& peer = raw(get(1, "/later") + get(3, "/later"));
  ASSERT_TRUE(await_unanswered(2));
  peer.stream->write(cancel(1) + cancel(3) + get(5, "/now"));
  EXPECT_EQ(await_frame(peer, Frame::kReset, 5).error(), Http2Error::kRefusedStream);
  EXPECT_EQ(arrivals.size(), 2u);
}

TEST_F(Http2Test, ARequestThatWasResetFreesItsPlaceOnceItIsAnswered) {
  serve({.pipeline = 2});
  RawPeer& peer = raw(get(1, "/later"));
  ASSERT_TRUE(await_unanswered(1));
  peer.stream->write(cancel(1));
  ASSERT_TRUE(eventually([&] { return unanswered[0].has_ended(); }));
  unanswered[0].send({200});
  peer.stream->write(get(3, "/later") + get(5, "/now"));
  await_frame(peer, Frame::kData, 5);
  peer.stream->write(get(7, "/now"));
  await_frame(peer, Frame::kData, 7);
}

TEST_F(Http2Test, AClientWhoseCancelledRequestsFillItsConnectionIsSentToANewOneAndLosesNoAnswer) {
  serve({.pipeline = 3});
  RawPeer& peer = raw(get(1, "/later") + get(3, "/later") + begin_post(5));
  ASSERT_TRUE(await_unanswered(2));
  peer.stream->write(cancel(3));
  EXPECT_EQ(await_frame(peer, Frame::kGoAway).error(), Http2Error::kNone);
  peer.stream->write(Frame{Frame::kData, Frame::kEndStream, 5, "rest"}.print());
  EXPECT_THAT(await_frame(peer, Frame::kData, 5).payload, HasSubstr("rest"));
  unanswered[0].send({200});
  await_frame(peer, Frame::kHeaders, 1);
  EXPECT_TRUE(eventually([&] { return peer.closed; }));
}

TEST_F(Http2Test, NoRequestThatWasHandledIsDisownedAfterManyResets) {
  serve();
  RawPeer& peer = raw({});
  Bytes resets;
  for (uint32_t stream = 1; stream < 3000;) {
    Bytes frames = std::exchange(resets, {});
    for (const uint32_t end = stream + 100; stream < end; stream += 2) {
      frames += get(stream, "/later");
      resets += cancel(stream);
    }
    peer.stream->write(frames);
    ASSERT_TRUE(await_unanswered(50));
    for (const Responder& client : std::exchange(unanswered, {})) client.send({200});
    std::optional<Frame> last;
    ASSERT_TRUE(eventually([&] {
      ByteView heard = peer.heard;
      for (const Frame& frame : test::take_frames(heard)) {
        if (!last && (frame.type == Frame::kGoAway || frame.stream == stream - 2)) last = frame;
      }
      return last.has_value();
    }));
    if (last->type != Frame::kGoAway) continue;
    ASSERT_GE(last->payload.substr(0, 4), Frame::number(stream - 2));
  }
}

TEST_F(Http2Test, EveryKnownFloodEndsItsOwnConnectionAndNoOther) {
  serve();
  const auto& bystander = send("GET", "/later");
  ASSERT_TRUE(await_unanswered(1));
  const auto repeated = [](const std::function<Bytes(uint32_t stream)>& make) {
    Bytes all;
    for (uint32_t at = 0; at < 20 * FrameAllowance::kBurstFrames; ++at) all += make(3 + 2 * at);
    return all;
  };
  const auto same = [&](const Frame& frame) {
    return repeated([&](uint32_t) { return frame.print(); });
  };
  const Bytes bomb = pack("a", Bytes(4000, 'x'), true) + Bytes(10'000, test::kLastIndexed);
  const std::map<ByteView, Bytes> floods = {
      {"resets", repeated([](uint32_t stream) { return begin_post(stream) + cancel(stream); })},
      {"pings", same({Frame::kPing, 0, 0, Bytes(8, 'p')})},
      {"settings", same({Frame::kSettings})},
      {"priorities", same({Frame::kPriority, 0, 1, Bytes(5, '\0')})},
      {"unknown frames", same({Frame::kUnknown, 0, 0, Bytes(200, 'u')})},
      {"empty data", begin_post(1) + same({Frame::kData, 0, 1})},
      {"data by the byte", begin_post(1) + same({Frame::kData, 0, 1, "x"})},
      {"windows by the byte",
       get(1, "/big") + same({Frame::kWindowUpdate, 0, 1, Frame::number(1)})},
      {"continuations", Frame{Frame::kHeaders, 0, 1}.print() + same({Frame::kContinuation, 0, 1})},
      {"a header bomb", get(1, "/now", bomb)}};
  for (const auto& [name, flood] : floods) {
    SCOPED_TRACE(name);
    const RawPeer& peer = raw(flood, no_window());
    EXPECT_NE(await_frame(peer, Frame::kGoAway).error(), Http2Error::kNone);
    EXPECT_TRUE(eventually([&] { return peer.closed; }));
  }
  unanswered[0].send({200});
  EXPECT_EQ(await(bystander).status, 200);
}

TEST_F(Http2Test, ABodyMayBeStreamedLineByLine) {
  serve();
  Bytes frames = begin_post(1);
  for (int line = 0; line < 20'000; ++line)
    frames += Frame{Frame::kData, 0, 1, "{\"a\":1}\n"}.print();
  const RawPeer& peer = raw(frames + Frame{Frame::kData, Frame::kEndStream, 1}.print());
  ASSERT_TRUE(eventually([&] { return peer.closed || !arrivals.empty(); }));
  EXPECT_EQ(arrivals.size(), 1u);
}

TEST_F(Http2Test, ABodyMayBeStreamedWithAFrameForEachSeparator) {
  serve();
  Bytes frames = begin_post(1);
  for (int record = 0; record < 20'000; ++record) {
    frames += Frame{Frame::kData, 0, 1, R"({"amount":12345})"}.print();
    frames += Frame{Frame::kData, 0, 1, ","}.print();
  }
  const RawPeer& peer = raw(frames + Frame{Frame::kData, Frame::kEndStream, 1}.print());
  ASSERT_TRUE(eventually([&] { return peer.closed || !arrivals.empty(); }));
  EXPECT_EQ(arrivals.size(), 1u);
}

TEST_F(Http2Test, AMalformedRequestIsResetAndNeverHandled) {
  serve();
  const RawPeer& peer = raw(get(1, "/now", pack("Upper", "case")) +
                            get(3, "/now", pack("idempotency-key", "a\r\nb: c")) +
                            get(5, "/now", pack("content-length", "5")) + get(7, "/a b"));
  for (const uint32_t stream : {1, 3, 5, 7}) {
    EXPECT_EQ(await_frame(peer, Frame::kReset, stream).error(), Http2Error::kProtocol);
  }
  EXPECT_TRUE(arrivals.empty());
}

TEST_F(Http2Test, AMalformedFrameOrPrefaceIsToldSo) {
  serve();
  EXPECT_EQ(await_frame(raw(get(2, "/now")), Frame::kGoAway).error(), Http2Error::kProtocol);
  const RawPeer& peer = peers.emplace_back(loop, server->address(), "PRI / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(await_frame(peer, Frame::kGoAway).payload, HasSubstr("not HTTP/2"));
}

TEST_F(Http2Test, ASlowClientIsToldWhatWasSlow) {
  serve({.request = 1s, .reply = 1s});
  const RawPeer& body = raw(begin_post(1));
  const RawPeer& head = raw(Frame{Frame::kHeaders, 0, 1, pack_request("GET", "/")}.print());
  const RawPeer& reader = raw(get(1, "/big"), no_window());
  EXPECT_THAT(await_frame(body, Frame::kData, 1).payload, HasSubstr("408"));
  EXPECT_EQ(await_frame(body, Frame::kReset, 1).error(), Http2Error::kNone);
  EXPECT_THAT(await_frame(head, Frame::kGoAway).payload, HasSubstr("headers"));
  EXPECT_THAT(await_frame(reader, Frame::kGoAway).payload, HasSubstr("no window"));
  EXPECT_TRUE(eventually([&] { return server->counters().buffered_bytes == 0; }));
}

TEST_F(Http2Test, AClientThatTakesNoRepliesHasNoMoreRequestsHandled) {
  serve();
  RawPeer& peer = raw(get(1, "/big") + get(3, "/big"), no_window());
  await_frame(peer, Frame::kHeaders, 1);
  run_for(20ms);
  EXPECT_EQ(arrivals.size(), 1u);
  peer.stream->write(cancel(1));
  await_frame(peer, Frame::kHeaders, 3);
}

TEST_F(Http2Test, WhatHasLeftOfAReplyHoldsUpNoRequest) {
  constexpr uint32_t kWindow = 900 << 10;
  serve();
  const Frame widen{Frame::kWindowUpdate, 0, 0, Frame::number(kWindow)};
  const RawPeer& peer = raw(widen.print() + get(1, "/big") + get(3, "/now"),
                            Frame::number(4, 2) + Frame::number(kWindow));
  await_frame(peer, Frame::kHeaders, 3);
}

// Its resets end the streams, but nghttp2 keeps each head until its turn to be sent.
TEST_F(Http2Test, RepliesHeadsDoNotPileUpForAClientThatResetsAndNeverReads) {
  serve();
  RawPeer& peer = raw({});
  peer.stream->set_reading(false);
  constexpr uint32_t kTries = 4000;
  uint32_t stream = 1;
  for (; stream < 2 * kTries && arrivals.size() == stream / 2; stream += 2) {
    peer.stream->write((stream > 1 ? cancel(stream - 2) : "") + get(stream, "/wide"));
    ASSERT_TRUE(eventually([&] {
      return arrivals.size() > stream / 2 ||
             server->counters().buffered_bytes >= Connection::kMaxUnsent;
    }));
  }
  EXPECT_LT(arrivals.size(), kTries);
}

TEST_F(Http2Test, WhateverAnUnfinishedRequestHoldsCountsAsBuffered) {
  serve();
  const Bytes method(4000, 'M');
  Bytes requests;
  for (uint32_t stream = 1; stream < 200; stream += 2) {
    requests +=
        Frame{Frame::kHeaders, Frame::kEndHeaders, stream, pack_request(method, "/")}.print();
  }
  raw(requests);
  EXPECT_TRUE(eventually([&] { return server->counters().buffered_bytes > 100 * method.size(); }));
}

TEST_F(Http2Test, DrainingAnswersWhatWasTakenAndRefusesTheRest) {
  serve();
  const RawPeer& peer = raw(begin_post(1) + get(3, "/later"));
  ASSERT_TRUE(await_unanswered(1));
  bool drained = false;
  server->drain([&] { drained = true; });
  EXPECT_EQ(await_frame(peer, Frame::kReset, 1).error(), Http2Error::kRefusedStream);
  EXPECT_EQ(await_frame(peer, Frame::kGoAway).error(), Http2Error::kNone);
  EXPECT_FALSE(drained);
  unanswered[0].send({200, "", "last"});
  EXPECT_EQ(await_frame(peer, Frame::kData, 3).payload, "last");
  EXPECT_TRUE(eventually([&] { return drained; }));
}

TEST_F(Http2Test, AClientHearsOfALostServerAndDialsAgain) {
  serve();
  const auto& lost = send("GET", "/later");
  ASSERT_TRUE(await_unanswered(1));
  serve();
  EXPECT_EQ(await(lost).status, 0);
  EXPECT_EQ(await(send("GET", "/now", "Connection: close\r\n")).status, 200);
  EXPECT_TRUE(eventually([&] { return server->counters().connections == 0; }));
}

}  // namespace
}  // namespace tercet::http
