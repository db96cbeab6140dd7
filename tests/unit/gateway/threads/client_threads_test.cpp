// Real client threads and sockets. The test's loop stands in for the core thread.
#include "gateway/threads/client_threads.h"

#include <deque>
#include <thread>

#include "support/loop_test.h"

namespace tercet::gateway {
namespace {

using test::RawPeer;

Bytes get(ByteView target) { return fmt::format("GET {} HTTP/1.1\r\nHost: h\r\n\r\n", target); }

class ClientThreadsTest : public test::LoopTest {
 protected:
  struct Submitted {
    Bytes target;
    Respond respond;
    Arrival arrival;
  };

  ClientThreadsTest() {
    route("shop", 1);
    routes.is_complete = true;
    routes.are_all_listed = true;
    start(3);
  }

  void start(unsigned count) {
    const auto submit = [this](GuestId, const ClientInput& input, Await, Respond respond,
                               Arrival arrival) {
      submitted.push_back({Bytes(input.request.target), std::move(respond), arrival});
      if (on_submitted) on_submitted();
    };
    threads = ClientThreads::start(
                  loop, routes,
                  {.listen = test::kAnyPort, .threads = count, .connections_to_fill_a_thread = 4},
                  {submit, [](GuestId) {}, [] {},
                   [this](const Withdrawal& each) { withdrawals.push_back(each); }})
                  .value();
  }

  void route(const std::string& name, uint64_t id) {
    routes.set(name, std::make_shared<RouteTable::Route>(
                         RouteTable::Route{{.id = {id}, .name = name}, true}));
  }
  RawPeer& connect(ByteView words) { return peers.emplace_back(loop, threads->address(), words); }
  // On a new connection.
  RawPeer& ask(ByteView path) {
    const size_t before = submitted.size();
    RawPeer& peer = connect(get("/g/shop" + Bytes(path)));
    EXPECT_TRUE(eventually([&] { return submitted.size() > before; }));
    return peer;
  }
  static void echo(const Submitted& request, RealTime leave_at) {
    request.respond(
        {Verdict::kReplied, {false, {200, {}, Bytes(request.target + ";")}}, {}, leave_at});
  }
  // From a new connection's first words until it has heard this.
  Duration time_until(ByteView words, ByteView answer) {
    const RealTime start = loop.now();
    const RawPeer& peer = connect(words);
    EXPECT_TRUE(eventually([&] { return peer.has_heard(answer); })) << peer.heard;
    return loop.now() - start;
  }

  RouteTable routes;
  std::vector<Submitted> submitted;
  Task on_submitted;
  std::vector<Withdrawal> withdrawals;
  std::unique_ptr<ClientThreads> threads;
  std::deque<RawPeer> peers;
};

TEST_F(ClientThreadsTest, FewConnectionsShareOneThreadAndManyAreSpreadAndAllGetTheirOwnReplies) {
  for (size_t each = 0; each < 30; ++each) {
    ask(fmt::format("/{}", each));
    EXPECT_TRUE(each > 0 || threads->threads_in_use() == 1);
  }
  EXPECT_EQ(threads->threads_in_use(), 3u);
  EXPECT_TRUE(std::ranges::is_sorted(
      submitted, {}, [](const Submitted& each) { return each.arrival.connection; }));
  for (const Submitted& request : submitted) echo(request, loop.now());
  for (size_t each = 0; each < peers.size(); ++each) {
    EXPECT_TRUE(eventually([&] { return peers[each].has_heard(fmt::format("/{};", each)); }));
  }
  EXPECT_EQ(threads->counters().requests, 30u);
}

TEST_F(ClientThreadsTest, AReplyLeavesNoSoonerThanItsInstantAndHoldsUpNoOther) {
  const RawPeer& last = ask("/last");
  const RawPeer& first = ask("/first");
  const RealTime instant = loop.now() + 50ms;
  echo(submitted[0], instant + 1h);
  echo(submitted[1], instant);
  ASSERT_TRUE(eventually([&] { return first.has_heard("/first;"); }));
  EXPECT_GE(loop.now(), instant);
  EXPECT_EQ(last.heard, "");
}

TEST_F(ClientThreadsTest, WhatTheGatewaySaysByItselfWaitsForTheAllowance) {
  const Bytes preface = Bytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n") + Bytes("\0\0\0\4\0\0\0\0\0", 9);
  const std::pair<Bytes, Bytes> exchanges[] = {
      {get("/g/nobody"), " 404 "},
      {get("/health"), "ready"},
      {"not HTTP at all\r\n", " 400 "},
      {"POST /g/shop HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", " 100 "},
      {preface + Bytes("\0\0\x08\6\0\0\0\0\0", 9) + "the ping", "the ping"}};
  for (const auto& [words, answer] : exchanges) {
    EXPECT_GE(time_until(words, answer), Departures::kAllowance) << answer;
  }
}

TEST_F(ClientThreadsTest, ARefusalFromTheCoreWaitsForTheAllowanceToo) {
  const RealTime start = loop.now();
  const RawPeer& peer = ask("/");
  submitted[0].respond(
      {.verdict = Verdict::kRateLimited, .reason = Bytes("in words that do not last")});
  ASSERT_TRUE(eventually([&] { return peer.has_heard("in words that do not last"); }));
  EXPECT_GE(loop.now() - start, Departures::kAllowance);
}

TEST_F(ClientThreadsTest, OnlyARequestThatHasWaitedLongAndWhoseClientHasClosedIsWithdrawn) {
  ask("/stays");
  const RealTime start = loop.now();
  ask("/goes").stream->finish();
  ASSERT_TRUE(eventually([&] { return !withdrawals.empty(); }));
  EXPECT_GE(loop.now() - start, kGivenUp - 1ms);
  EXPECT_EQ(withdrawals[0].names.size(), 1u);
  EXPECT_TRUE(withdrawals[0].covers(submitted[1].arrival));
}

TEST_F(ClientThreadsTest, ARequestWhoseStreamIsCancelledIsWithdrawnAndItsNeighbourIsNot) {
  const auto frame = [](char type, char flags, char stream, ByteView payload) {
    return Bytes{0, 0, static_cast<char>(payload.size()), type, flags, 0, 0, 0, stream}.append(
        payload);
  };
  const ByteView head = "\x82\x86\x04\x07/g/shop\x01\x01h";  // GET, http, the path and the host.
  RawPeer& peer = connect("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, "") +
                          frame(1, 5, 1, head) + frame(1, 5, 3, head));
  ASSERT_TRUE(eventually([&] { return submitted.size() == 2; }));
  peer.stream->write(frame(3, 0, 3, Bytes{0, 0, 0, 8}));
  ASSERT_TRUE(eventually([&] { return !withdrawals.empty(); }));
  EXPECT_FALSE(withdrawals[0].covers(submitted[0].arrival));
  EXPECT_TRUE(withdrawals[0].covers(submitted[1].arrival));
}

TEST_F(ClientThreadsTest, AQuietGuestIsReadWhileTheCoreIsBehind) {
  route("quiet", 2);
  const RawPeer& loud = ask("/");
  Bytes flood;
  for (int each = 0; each < 100; ++each) flood += get("/g/shop/");
  loud.stream->write(flood);
  const RawPeer& quiet = connect(get("/g/quiet/"));
  ASSERT_TRUE(eventually([&] { return submitted.size() == 102; }));

  // The core has no break from here on.
  const auto work_until = [&](const std::function<bool()>& is_done, Duration longest) {
    for (const RealTime end = loop.now() + longest; !is_done() && loop.now() < end;) {
      std::this_thread::sleep_for(1ms);
    }
  };
  work_until([] { return false; }, 100ms);
  quiet.stream->write(get("/g/quiet/"));
  work_until([&] { return threads->counters().requests == 103; }, 10s);
  EXPECT_EQ(threads->counters().requests, 103u);
}

// The test's loop is the core, so the client is a thread of its own.
TEST_F(ClientThreadsTest, RequestsAreRefusedOnceAStalledCoreHasLeftTooManyBytesUntaken) {
  routes.set("shop", std::make_shared<RouteTable::Route>(RouteTable::Route{
                         {.id = {1}, .name = "shop", .bandwidth_mib = 1024}, true}));
  start(1);
  size_t refused = 0;
  std::thread([&] {
    net::EventLoop own_loop;
    const Bytes upload = "POST /g/shop/ HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000\r\n\r\n" +
                         Bytes(1'000'000, 'x');
    std::deque<RawPeer> clients;
    const RealTime end = own_loop.now() + 60s;
    std::unique_ptr<Timer> timer;
    timer = own_loop.make_timer([&] {
      refused = std::ranges::count_if(clients, [](auto& each) { return each.has_heard(" 503 "); });
      if (refused > 0 || own_loop.now() > end) return own_loop.stop();
      if (clients.size() < 100 && threads->counters().requests == clients.size())
        clients.emplace_back(own_loop, threads->address(), upload);
      timer->set(own_loop.now() + 2ms);
    });
    timer->set(own_loop.now());
    own_loop.run();
  }).join();
  EXPECT_GT(refused, 0u);
  EXPECT_GT(threads->counters().requests, 64u);
  EXPECT_TRUE(eventually([&] {
    if (!submitted.empty() && submitted.back().target == "/later") return true;
    if (peers.empty() || peers.back().has_heard(" 503 ")) connect(get("/g/shop/later"));
    return false;
  }));
}

TEST_F(ClientThreadsTest, ASlowCoreTakesAllOfAFloodInOrder) {
  const RawPeer& loud = ask("/0");
  on_submitted = [] { std::this_thread::sleep_for(1ms); };
  Bytes flood;
  for (int each = 1; each < 100; ++each) flood += get(fmt::format("/g/shop/{}", each));
  loud.stream->write(flood);
  ASSERT_TRUE(eventually([&] { return submitted.size() == 100; }));
  for (int each = 0; each < 100; ++each)
    EXPECT_EQ(submitted[each].target, fmt::format("/{}", each));
  EXPECT_TRUE(eventually([&] { return threads->have_been_read(loop.now() - 1s); }));
}

TEST_F(ClientThreadsTest, AChangeOfRoutesHoldsForTheVeryNextRequest) {
  RawPeer& peer = ask("/");
  echo(submitted[0], loop.now());
  routes.set("shop", nullptr);
  peer.stream->write(get("/g/shop/"));
  ASSERT_TRUE(eventually([&] { return peer.has_heard(" 404 "); }));
  route("shop", 2);
  peer.stream->write(get("/g/shop/again"));
  ASSERT_TRUE(eventually([&] { return submitted.size() == 2; }));
}

TEST_F(ClientThreadsTest, ADrainEndsOnlyWhenEveryThreadHasWrittenItsAnswers) {
  for (int each = 0; each < 12; ++each) ask("/");
  bool drained = false;
  threads->drain([&] { drained = true; });
  for (size_t each = 1; each < submitted.size(); ++each) echo(submitted[each], loop.now());
  run_for(50ms);
  EXPECT_FALSE(drained);
  echo(submitted[0], loop.now());
  EXPECT_TRUE(eventually([&] { return drained; }));
  for (const RawPeer& peer : peers) EXPECT_TRUE(eventually([&] { return peer.has_heard("/;"); }));
}

}  // namespace
}  // namespace tercet::gateway
