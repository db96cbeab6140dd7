#include "platform/http/server.h"

#include <deque>
#include <thread>

#include "common/base/json.h"
#include "platform/loop/resolver.h"
#include "support/loop_test.h"

namespace tercet::http {
namespace {

using test::RawPeer;
using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr char kGet[] = "GET /now HTTP/1.1\r\n\r\n";
constexpr char kGetLater[] = "GET /later HTTP/1.1\r\n\r\n";

class ServerTest : public test::LoopTest {
 protected:
  void serve(Limits limits = {}) {
    server = *Server::listen(
        loop, test::kAnyPort, {.limits = limits, .pace = pace},
        [this](const Request& request, Responder responder) {
          arrivals.push_back(responder.arrival());
          if (request.target == "/later") return unanswered.push_back(responder);
          if (request.target == "/big")
            return responder.send({.status = 200, .body = Bytes(1 << 20, 'x')});
          responder.send({200,
                          {},
                          fmt::format("<{} {}|{}|{}>", request.method, request.target,
                                      request.headers, request.body)});
        });
  }

  RawPeer& client(ByteView words = {}) {
    return clients.emplace_back(loop, server->address(), words);
  }

  // All that the server says to a client that says `words` and no more.
  Bytes converse(ByteView words) {
    RawPeer& peer = client(words);
    peer.stream->finish();
    EXPECT_TRUE(await_close(peer));
    return peer.heard;
  }

  bool await_close(const RawPeer& peer) {
    return eventually([&] { return peer.closed; });
  }
  bool await_text(const RawPeer& peer, ByteView text) {
    return eventually([&] { return peer.has_heard(text); });
  }
  bool await_unanswered(size_t count) {
    return eventually([&] { return unanswered.size() == count; });
  }

  Server::Pace pace;
  std::vector<Arrival> arrivals;
  std::unique_ptr<Server> server;
  std::vector<Responder> unanswered;
  std::deque<RawPeer> clients;
};

Bytes post(size_t size) {
  return fmt::format("POST /later HTTP/1.1\r\nContent-Length: {}\r\n\r\n", size) + Bytes(size, 'x');
}

TEST_F(ServerTest, ALargeRequestWaitsUnreadForItsTurnWhileSmallOnesPass) {
  std::vector<size_t> asked;
  pace = [&](const Request&, size_t bytes, const Responder&) {
    asked.push_back(bytes);
    return RealTime::max();
  };
  serve();
  client(post(1 << 20));
  ASSERT_TRUE(eventually([&] { return !asked.empty(); }));
  client(post(1000));
  ASSERT_TRUE(await_unanswered(1));
  run_for(50ms);
  EXPECT_EQ(unanswered.size(), 1u);
  EXPECT_THAT(asked, testing::ElementsAre(testing::Gt(1u << 20)));
  EXPECT_LT(server->counters().buffered_bytes, 70'000u);
}

TEST_F(ServerTest, NoFormOfLargeRequestEscapesItsTurn) {
  size_t paced = 0;
  RealTime turn;
  pace = [&](const Request&, size_t bytes, const Responder&) {
    paced += bytes;
    return turn = loop.now() + 2ms;
  };
  serve();
  const Bytes filler(0x3000, 'x');
  const Bytes chunk = "3000\r\n" + filler + "\r\n";
  for (const Bytes& request :
       {post(filler.size()), "GET /later HTTP/1.1\r\nFiller: " + filler + "\r\n\r\n",
        "POST /later HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk + "0\r\n\r\n"}) {
    paced = 0;
    unanswered.clear();
    client(request + request).stream->finish();
    ASSERT_TRUE(await_unanswered(2));
    EXPECT_GE(loop.now(), turn);
    EXPECT_GE(paced, 2 * (filler.size() - Server::kUnpacedBytes));
  }
}

TEST_F(ServerTest, AChunkedBodyIsChargedWholeAndWaitsOnlyAFewTimes) {
  size_t paced = 0;
  // It would never get past a turn that it should not wait for.
  size_t keeps_turn_until = 0;
  pace = [&](const Request&, size_t bytes, const Responder&) {
    paced += bytes;
    if (paced <= keeps_turn_until) return loop.now() + 1h;
    keeps_turn_until = 4 * paced;
    return loop.now() + 300ms;
  };
  serve();
  client("POST /later HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n100000\r\n" +
         Bytes(1 << 20, 'x') + "\r\n0\r\n\r\n");
  ASSERT_TRUE(await_unanswered(1));
  EXPECT_GE(paced, (1 << 20) - Server::kUnpacedBytes);
}

TEST_F(ServerTest, TheWaitForATurnIsNotHeldAgainstTheClient) {
  pace = [&](auto&&...) { return loop.now() + 3s; };
  Limits limits;
  limits.request = 1s;
  serve(limits);
  client(post(0x3000));
  EXPECT_TRUE(await_unanswered(1));
}

TEST_F(ServerTest, ARequestNeverSeemsToHaveArrivedBeforeOneAheadOfItThatHadToWait) {
  serve({.pipeline = 1});
  RawPeer& peer = client(Bytes(kGetLater) + kGet);
  ASSERT_TRUE(await_unanswered(1));
  run_for(20ms);
  peer.stream->write(kGet);
  run_for(20ms);
  unanswered[0].send({200});
  ASSERT_TRUE(eventually([&] { return arrivals.size() == 3; }));
  EXPECT_TRUE(std::ranges::is_sorted(arrivals, {}, &Arrival::time));

  converse(kGet);
  EXPECT_EQ(arrivals[2].connection, arrivals[0].connection);
  EXPECT_GT(arrivals[3].connection, arrivals[0].connection);
}

TEST_F(ServerTest, ALargeRequestWhoseTurnIsTooFarOffGets429) {
  pace = [](auto&&...) { return std::nullopt; };
  serve();
  EXPECT_THAT(converse(post(1 << 20)), StartsWith("HTTP/1.1 429"));
  EXPECT_TRUE(unanswered.empty());
}

TEST_F(ServerTest, ARequestMayComeAByteAtATime) {
  serve();
  RawPeer& peer = client();
  for (const char letter :
       ByteView("POST /a?b HTTP/1.1\r\nA:1\r\nEmpty:\r\nContent-Length: 4\r\n\r\nbody")) {
    peer.stream->write({&letter, 1});
    run_for(200us);
  }
  ASSERT_TRUE(await_text(peer, ">"));
  EXPECT_THAT(peer.heard, StartsWith("HTTP/1.1 200 OK\r\nDate: "));
  EXPECT_THAT(peer.heard, EndsWith("<POST /a?b|A: 1\r\nEmpty: \r\nContent-Length: 4\r\n|body>"));
}

TEST_F(ServerTest, ChunksAreJoinedAndTrailersAreNotHeaders) {
  serve();
  EXPECT_THAT(converse("POST / HTTP/1.1\r\nTransfer-Encoding: "
                       "chunked\r\n\r\n2\r\nab\r\n1;x=y\r\nc\r\n0\r\nLate: 1\r\n\r\n"),
              EndsWith("|Transfer-Encoding: chunked\r\n|abc>"));
}

TEST_F(ServerTest, ATrailerDoesNotEndTheConnection) {
  serve();
  RawPeer& peer = client(
      Bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nConnection: close\r\n\r\n") +
      kGet);
  ASSERT_TRUE(eventually([&] { return peer.closed || peer.heard.find("/now") != Bytes::npos; }));
  EXPECT_THAT(peer.heard, HasSubstr("GET /now"));
}

TEST_F(ServerTest, AHeadThatIsAnsweredWithNoBodyGetsNoLength) {
  serve();
  RawPeer& peer = client("HEAD /later HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(await_unanswered(1));
  unanswered[0].send({200});
  ASSERT_TRUE(await_text(peer, "\r\n\r\n"));
  EXPECT_THAT(peer.heard, Not(HasSubstr("Content-Length")));
}

TEST_F(ServerTest, RepliesLeaveInTheOrderOfTheRequests) {
  serve();
  RawPeer& peer = client(Bytes(kGetLater) + kGetLater + kGet);
  ASSERT_TRUE(await_unanswered(2));
  for (const char* body : {"second", "again"}) unanswered[1].send({.status = 200, .body = body});
  for (const char* body : {"first", "again"}) unanswered[0].send({.status = 200, .body = body});
  ASSERT_TRUE(await_text(peer, "/now"));
  EXPECT_THAT(peer.heard, ContainsRegex("first.*second.*/now"));
  EXPECT_THAT(peer.heard, Not(HasSubstr("again")));
}

TEST_F(ServerTest, AFullPipelineWaitsForAnswers) {
  serve({.pipeline = 2});
  client(Bytes(kGetLater) + kGetLater + kGetLater);
  ASSERT_TRUE(await_unanswered(2));
  run_for(10ms);
  unanswered[0].send({204});
  EXPECT_EQ(unanswered.size(), 2);
  EXPECT_TRUE(await_unanswered(3));
}

TEST_F(ServerTest, AClientThatExpectsToContinueIsToldTo) {
  serve();
  RawPeer& peer = client("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  ASSERT_TRUE(await_text(peer, "HTTP/1.1 100 Continue\r\n\r\n"));
  peer.stream->write("hi");
  EXPECT_TRUE(await_text(peer, "|hi>"));
}

TEST_F(ServerTest, AHeadGetsTheLengthWithoutTheBody) {
  serve();
  EXPECT_THAT(converse("HEAD /big HTTP/1.1\r\n\r\n"), EndsWith("Content-Length: 1048576\r\n\r\n"));
}

TEST_F(ServerTest, NothingIsTakenAfterARequestThatCloses) {
  serve();
  for (const char* last :
       {"GET / HTTP/1.0\r\n\r\n", "GET / HTTP/1.1\r\nConnection: close\r\n\r\n"}) {
    RawPeer& peer = client(Bytes(last) + kGet);
    ASSERT_TRUE(await_close(peer));
    EXPECT_THAT(peer.heard, HasSubstr("GMT\r\nContent-Length"));
    EXPECT_THAT(peer.heard, Not(HasSubstr("/now")));
  }
}

TEST_F(ServerTest, AnOfferToUpgradeIsIgnored) {
  serve();
  EXPECT_THAT(
      converse(Bytes("GET http://x/abs HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n") +
               kGet),
      ContainsRegex("GET /abs.*GET /now"));
}

TEST_F(ServerTest, BadRequestsAreToldWhatIsWrongAfterTheGoodOnesAreAnswered) {
  serve({.body = 10, .head = 100});
  const std::pair<Bytes, const char*> cases[] = {
      {"\x16\x03\x01 not HTTP", "400"},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", "400"},
      {"GET / HTTP/1.1\r\nA: b\rInjected: c\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nContent-Length: 11\r\n\r\n" + Bytes(4 << 20, 'x'), "413"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n6\r\n123456\r\n6\r\n123456", "413"},
      {"GET /" + Bytes(100, 'x'), "414"},
      {"GET / HTTP/1.1\r\nA: " + Bytes(100, 'x'), "431"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n", "501"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: br\r\nTransfer-Encoding: chunked\r\n\r\n", "501"},
      {"GET / HTTP/2.0\r\n\r\n", "505"},
      {"GET / HTTP/3.0\r\n\r\n", "505"},
  };
  for (const auto& [words, status] : cases) {
    const Bytes heard = converse(kGet + words);
    EXPECT_THAT(heard, ContainsRegex(fmt::format("/now..>HTTP/1.1 {}.*problem.json", status)));
    EXPECT_TRUE(json::parse_value(heard.substr(heard.rfind("\r\n"))));
  }
  EXPECT_EQ(server->counters().malformed, std::size(cases));
}

TEST_F(ServerTest, AnAnswerToAClientOrServerThatHasGoneIsDropped) {
  serve();
  client(Bytes(kGetLater) + kGetLater);
  ASSERT_TRUE(await_unanswered(2));
  clients.clear();
  unanswered[0].send({200});
  run_for(5ms);
  server.reset();
  unanswered[1].send({200});
}

TEST_F(ServerTest, ATrickledRequestRunsOutOfTime) {
  serve({.request = 50ms});
  RawPeer& peer = client("GET / HTTP/1.1\r\nA: ");
  EXPECT_TRUE(eventually([&] {
    if (server->counters().accepted > 0) std::this_thread::sleep_for(5ms);
    peer.stream->write("x");
    return peer.closed;
  }));
  EXPECT_EQ(server->counters().timed_out, 1);
}

TEST_F(ServerTest, AClientThatStopsInMidRequestIsToldWhyItIsClosed) {
  serve({.request = 200ms});
  RawPeer& peer = client(Bytes(kGet) + "GET / HTTP/1.1\r\nA: ");
  ASSERT_TRUE(await_close(peer));
  EXPECT_THAT(peer.heard, HasSubstr(" 408 "));
}

TEST_F(ServerTest, AnIdleClientIsClosedButNotOneThatWaitsForUs) {
  serve({.idle = 200ms});
  RawPeer& waiting = client(kGetLater);
  ASSERT_TRUE(await_unanswered(1));
  ASSERT_TRUE(await_close(client(kGet)));
  EXPECT_FALSE(waiting.closed);
}

TEST_F(ServerTest, AClientThatDoesNotReadHoldsUpOnlyItselfAndIsClosed) {
  serve({.reply = 200ms});
  RawPeer& deaf = client();
  deaf.stream->set_reading(false);
  for (int request = 0; request < 100; ++request) deaf.stream->write("GET /big HTTP/1.1\r\n\r\n");
  EXPECT_THAT(converse(kGet), HasSubstr("/now"));
  ASSERT_TRUE(eventually([&] { return server->counters().timed_out == 1; }));
  EXPECT_LT(server->counters().requests, 50);
  EXPECT_EQ(server->counters().buffered_bytes, 0);
}

TEST_F(ServerTest, TheIdlestConnectionMakesRoomForANewOne) {
  serve({.connections = 3});
  RawPeer& waiting = client(kGetLater);
  ASSERT_TRUE(await_unanswered(1));
  RawPeer& idlest = client(kGet);
  ASSERT_TRUE(await_text(idlest, "/now"));
  RawPeer& recent = client(kGet);
  ASSERT_TRUE(await_text(recent, "/now"));

  ASSERT_TRUE(await_text(client(kGet), "/now"));
  EXPECT_TRUE(await_close(idlest));
  EXPECT_FALSE(waiting.closed || recent.closed);
}

TEST_F(ServerTest, AStormFromOneAddressEvictsOnlyItsOwn) {
  serve({.connections = 16});
  const net::Endpoint there = net::resolve_name(*net::parse_address(server->address()))->front();
  const net::Endpoint here = net::resolve_name({"127.0.0.2", 0})->front();
  net::Descriptor socket = net::open_socket(AF_INET);
  ASSERT_EQ(::bind(socket.get(), here.get(), here.size), 0);
  ASSERT_TRUE(::connect(socket.get(), there.get(), there.size) == 0 || errno == EINPROGRESS);
  ASSERT_TRUE(eventually([&] { return server->counters().accepted == 1; }));
  const RawPeer other(net::adopt_socket(loop, std::move(socket), net::Priority::kOrdinary));
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(await_text(client(kGet), "/now"));
  ASSERT_FALSE(other.closed);
  other.stream->write(kGet);
  EXPECT_TRUE(await_text(other, "/now"));
}

TEST_F(ServerTest, UnfinishedBodiesCannotFillTheMemory) {
  constexpr size_t kBudget = 1 << 20;
  serve({.buffered_bytes = kBudget});
  for (int hoarder = 0; hoarder < 10; ++hoarder) {
    client("POST / HTTP/1.1\r\nContent-Length: 300001\r\n\r\n" + Bytes(300'000, 'x'));
  }
  ASSERT_TRUE(eventually([&] {
    EXPECT_LE(server->counters().buffered_bytes, kBudget);
    return server->counters().evicted >= 7;
  }));
  EXPECT_THAT(converse(kGet), HasSubstr("/now"));
}

TEST_F(ServerTest, DrainingWaitsForTheRequestsTaken) {
  serve();
  RawPeer& peer = client(kGetLater);
  ASSERT_TRUE(await_unanswered(1));
  bool drained = false;
  server->drain([&] { drained = true; });
  EXPECT_TRUE(await_close(client(kGet)));
  run_for(20ms);
  EXPECT_FALSE(drained);

  unanswered[0].send({.status = 200, .body = "last"});
  ASSERT_TRUE(eventually([&] { return drained && peer.closed; }));
  EXPECT_THAT(peer.heard, EndsWith("Connection: close\r\n\r\nlast"));
}

TEST_F(ServerTest, DrainingLetsARequestEndThatHasBegunOrIsAboutTo) {
  serve();
  const Bytes whole = post(10);
  const size_t cuts[] = {0, 5, whole.size() - 5};
  for (const size_t cut : cuts) client(whole.substr(0, cut));
  RawPeer& unread = client(kGet);
  ASSERT_TRUE(await_text(unread, "<GET"));
  ASSERT_TRUE(eventually([&] { return server->counters().accepted == 4; }));
  unread.stream->write(whole);

  bool drained = false;
  server->drain([&] { drained = true; });
  for (size_t at = 0; at < std::size(cuts); ++at)
    clients[at].stream->write(whole.substr(cuts[at]) + kGet);
  ASSERT_TRUE(await_unanswered(4));
  for (const Responder& each : unanswered) each.send({.status = 200, .body = "last"});
  for (const RawPeer& peer : clients) {
    EXPECT_TRUE(await_close(peer));
    EXPECT_THAT(peer.heard, EndsWith("Connection: close\r\n\r\nlast"));
  }
  EXPECT_TRUE(eventually([&] { return drained; }));
}

TEST_F(ServerTest, DrainingRefusesARequestThatDoesNotEndAndClosesASilentClient) {
  serve();
  const RawPeer& silent = client();
  const RawPeer& slow = client("POST /now HTTP/1.1\r\nContent-Length: 10\r\n\r\n12345");
  ASSERT_TRUE(eventually(
      [&] { return server->counters().accepted == 2 && server->counters().buffered_bytes > 0; }));
  bool drained = false;
  server->drain([&] { drained = true; });
  ASSERT_TRUE(eventually([&] { return drained && slow.closed && silent.closed; }));
  EXPECT_THAT(slow.heard, StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(slow.heard, HasSubstr("Retry-After: 1"));
  EXPECT_EQ(silent.heard, "");
  EXPECT_EQ(server->counters().requests + server->counters().last_requests, 0u);
}

}  // namespace
}  // namespace tercet::http
