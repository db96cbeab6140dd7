// A guest with --listen: docs/languages.md. Its upgrades here are those of earlier formats, whose
// logs must replay as they ran. upgrade_steps_test.cpp has today's.
#include <gtest/gtest-spi.h>

#include <gtest/gtest.h>

#include "common/exchange/large_body.h"
#include "guest/process/socket_table.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using guest::SocketTable;
using testing::HasSubstr;

GuestSpec listening(const std::string& style) {
  GuestSpec spec = usual_spec({"STYLE=" + style});
  spec.listen = true;
  return spec;
}

struct Server : Driver {
  explicit Server(const GuestSpec& spec) : Driver("server", spec) {}
  explicit Server(const std::string& style, ByteView origin = {})
      : Driver("server", listening(style), origin) {}

  std::vector<InputId> send_many(size_t count, const Sent& request) {
    std::vector<InputId> inputs;
    while (inputs.size() < count) inputs.push_back(send(request));
    run_for(1s);
    return inputs;
  }
  size_t replies() const { return outputs_of(OutputKind::kReply).size(); }
};

class AnyServer : public testing::TestWithParam<std::string> {
 protected:
  Server server_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Styles, AnyServer,
                         testing::Values("close", "keep-alive", "poll", "close-idle", "spin"),
                         [](const auto& style) { return std::to_string(style.index); });

TEST_P(AnyServer, ReadsEachRequestAsHttp) {
  EXPECT_EQ(server_.ask({.target = "/request?a", .body = "hi", .headers = "A: b\r\n"}).body,
            "POST /request?a HTTP/1.1\r\nHost: test\r\nA: b\r\nContent-Length: 2\r\n\r\nhi");
  EXPECT_EQ(server_.ask({.target = "/request", .method = "GET", .headers = "host: x\r\n"}).body,
            "GET /request HTTP/1.1\r\nhost: x\r\n\r\n");
  EXPECT_EQ(server_.replica().lifecycle(), Lifecycle::kReady);
}

TEST_P(AnyServer, NeverSeesARepeat) {
  EXPECT_EQ(server_.ask({.target = "/count", .key = "k"}).number(), 1);
  EXPECT_TRUE(server_.ask({.target = "/count", .key = "k"}).replayed);
  EXPECT_EQ(server_.ask({"/count"}).number(), 2);
}

TEST_P(AnyServer, LosesOnlyTheRequestThatCrashesIt) {
  std::vector<InputId> inputs;
  for (int i = 0; i < 30; ++i) inputs.push_back(server_.send({i % 10 == 4 ? "/crash" : "/count"}));
  server_.run_for(50ms);
  for (int i = 0, counted = 0; i < 30; ++i) {
    const Received reply = server_.reply_to(inputs[i]).value();
    ASSERT_EQ(reply.status, i % 10 == 4 ? 500 : 200);
    if (reply.status != 200) continue;
    ASSERT_EQ(reply.number(), ++counted);
  }
}

TEST_P(AnyServer, ComesToTheSameEndFromASnapshotOfAnyMoment) {
  Server restored(GetParam());
  for (Server* server : {&server_, &restored}) {
    for (const char* target : {"/count", "/crash", "/request", "/forget", "/count"}) {
      server->send({target});
    }
    server->deliver(CallResult{1, {200}});
    for (int step = 0; step < 200; ++step) {
      server->run_for(step % 50 == 49 ? 2500us : 3us);
      server == &restored ? server->restore() : server->snapshot();
    }
  }
  EXPECT_EQ(restored.replies(), 5);
  EXPECT_EQ(restored.outputs_of(OutputKind::kReply), server_.outputs_of(OutputKind::kReply));
  EXPECT_EQ(restored.snapshot(), server_.snapshot());
}

TEST_P(AnyServer, GoesOnAfterABackupAndAnUpgrade) {
  server_.ask({"/count"});
  Server copy(GetParam(), server_.replica().export_state().value());
  EXPECT_EQ(copy.ask({"/count"}).number(), 2);
  if (GetParam() == "spin") copy.set_terms({.discards_memory = true, .done_at = DoneAt::kLook});
  EXPECT_EQ(copy.upgrade(listening("poll")), "");
  const bool saves = GetParam() == "poll" || GetParam() == "close-idle";
  EXPECT_EQ(copy.ask({"/count"}).number(), saves ? 3 : 1);
}

// It follows a script of server.c's, and then serves one request at a time.
Driver concurrent_server(const std::string& script, bool restarts = false) {
  GuestSpec spec = listening("close");
  spec.env.push_back("SCRIPT=" + script);
  spec.restart_on_crash = restarts;
  return Driver("server", spec);
}

// Sends them all at once. Each reply is told as its count, or else as its status.
std::vector<int> outcomes_of(Driver& server, const std::vector<Sent>& requests, bool restores) {
  std::vector<InputId> inputs;
  for (const Sent& request : requests) inputs.push_back(server.send(request));
  for (int step = 0; step < 300; ++step) {
    server.run_for(step % 100 == 99 ? 20ms : 500ns);
    if (restores) server.restore();
  }
  server.run_for(1s);
  std::vector<int> outcomes;
  for (const InputId input : inputs) {
    const Received reply = server.reply_to(input).value();
    outcomes.push_back(reply.status == 200 ? static_cast<int>(reply.number()) : reply.status);
  }
  return outcomes;
}

struct Interleaving {
  const char* name;
  std::string script;
  std::vector<Sent> requests;
  std::vector<int> outcomes;
};

class ConcurrentServer : public testing::TestWithParam<Interleaving> {};
const Sent kGood{"/count"}, kBad{"/crash"};
INSTANTIATE_TEST_SUITE_P(
    Crashes, ConcurrentServer,
    testing::ValuesIn(std::vector<Interleaving>{
        {"AnswersAnotherFirst", "ar1as1r2s2", {kGood, kBad, kGood}, {1, 500, 2}},
        {"AnswersAnotherAndPeeks", "ar1as1p2s2", {kGood, kBad, kGood}, {1, 500, 2}},
        {"AcceptsAnotherBeforeItReads", "aar1s1r2s2", {kBad, kGood, kGood}, {500, 1, 2}},
        {"AcceptsTwoMoreAfterItReads",
         "ar1aas1r2s2r3s3",
         {kBad, kGood, kGood, kGood},
         {500, 1, 2, 3}},
        {"ReadsOutOfOrder", "aaar3s3r1s1r2s2", {kBad, kGood, kGood}, {500, 2, 1}},
        {"MeetsTwoBadOnes", "aaar1s1r2s2r3s3", {kGood, kBad, kBad, kGood}, {1, 500, 500, 2}},
        // The first reply is withheld while it works on the bad request.
        {"AnswersAnotherAfterItReads", "ar1ar2s1s2", {kGood, kBad, kGood}, {1, 500, 2}}}),
    [](const auto& interleaving) { return interleaving.param.name; });

TEST_P(ConcurrentServer, TakesARequestWhenItFirstReadsIt) {
  Driver plain = concurrent_server(GetParam().script);
  Driver restored = concurrent_server(GetParam().script);
  EXPECT_EQ(outcomes_of(plain, GetParam().requests, false), GetParam().outcomes);
  EXPECT_EQ(outcomes_of(restored, GetParam().requests, true), GetParam().outcomes);
  EXPECT_EQ(restored.outputs_of(OutputKind::kReply), plain.outputs_of(OutputKind::kReply));
}

Driver withholding_server(const std::string& script, ByteView origin = {}) {
  GuestSpec spec = listening("close");
  spec.env.push_back("SCRIPT=" + script);
  spec.format = test::tested_format();
  return Driver("server", spec, origin);
}

class WithholdingServer : public testing::TestWithParam<Interleaving> {};
INSTANTIATE_TEST_SUITE_P(
    Crashes, WithholdingServer,
    testing::ValuesIn(std::vector<Interleaving>{
        {"AnswersAfterItReads", "ar1ar2s1s2", {kGood, kBad, kGood}, {1, 500, 2}},
        {"AnswersTwo", "ar1ar2ar3s2s1s3", {kGood, kGood, kBad, kGood}, {2, 1, 500, 3}},
        {"DoesNotCrash", "ar1ar2s1s2", {kGood, kGood, kGood}, {1, 2, 3}},
        {"ReadsAnotherBadOne", "ar1aar2s1r3s3s2", {kGood, kGood, kBad, kGood}, {1, 2, 500, 3}},
        {"Exits", "ar1ar2s1x0", {kGood, kGood}, {1, 502}},
        {"TurnsALaterOneAway", "aar1q2s1", {kBad, kGood}, {502, 502}},
        {"CrashesAgain", "ar1ar2s1x1", {kGood, kGood}, {1, 500}},
        {"IsHeldIfItWaitsFirst", "ar1ar2s1w1s2", {kGood, kBad}, {1, 502}},
        {"IsHeldIfItComputesForLong", "ar1ar2s1c3s2", {kGood, kBad}, {1, 502}}}),
    [](const auto& interleaving) { return interleaving.param.name; });

TEST_P(WithholdingServer, TakesBackTheRepliesOfABadRequestsTurn) {
  Driver plain = withholding_server(GetParam().script);
  Driver restored = withholding_server(GetParam().script);
  EXPECT_EQ(outcomes_of(plain, GetParam().requests, false), GetParam().outcomes);
  EXPECT_EQ(outcomes_of(restored, GetParam().requests, true), GetParam().outcomes);
  EXPECT_EQ(restored.outputs_of(OutputKind::kReply), plain.outputs_of(OutputKind::kReply));
}

TEST(Listening, AReplyIsWithheldUntilTheServerWaitsOrForATenthOfASecond) {
  for (const auto& [script, delay] : {std::pair("ar1ar2s1w9", 0ms), {"ar1ar2s1c9", 100ms}}) {
    Driver server = withholding_server(script);
    const InputId first = server.send(kGood);
    server.send(kGood);
    server.run_for(200ms);
    EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(
                  server.reply_to(first).value().at.time_since_epoch() / 10),
              delay / 10);
  }
}

TEST(Listening, ASkipAmidABadRequestsTurnDoesNotMakeItsCrashFinal) {
  GuestSpec spec = listening("close");
  spec.env.emplace_back("SCRIPT=ar1ar2s1c1s2");
  Driver server("server", spec);
  server.send(kGood);
  const InputId bad = server.send(kBad);
  server.run_for(10ms);
  server.replica().skip_to(server.now() + 1s);
  server.run_for(2s);
  EXPECT_EQ(server.reply_to(bad).value().status, 500);
}

TEST(Listening, ABackupHasTheRepliesThatAreWithheldUnlessTheyAreToBeTakenBack) {
  const Sent first{.target = "/count", .key = "k"};
  Driver sound = withholding_server("ar1ar2s1c1s2");
  Driver doomed = withholding_server("ar1ar2s1c1s2");
  for (Driver* server : {&sound, &doomed}) {
    server->send(first);
    server->send(server == &sound ? kGood : kBad);
    server->run_for(10ms);
    ASSERT_TRUE(server->outputs_of(OutputKind::kReply).empty());
  }
  EXPECT_TRUE(doomed.replica().is_about_to_crash());
  Driver copy = withholding_server("", sound.replica().export_state().value());
  copy.run_for(1s);
  const Received repeat = copy.ask(first);
  EXPECT_TRUE(repeat.replayed);
  EXPECT_EQ(repeat.number(), 1);
}

TEST(Listening, CrashesDoNotLetAServerHoardRequests) {
  const Sent large{"/count", std::string(kMaxBody, 'x')};
  for (const bool restarts : {false, true}) {
    Driver server = concurrent_server("ar1ar2ar3ar4d1d2d3aaaas4", restarts);
    EXPECT_THAT(outcomes_of(server, {large, large, large, kBad, large, large, large, large}, false),
                testing::ElementsAre(502, 502, 502, 500, 502, 502, 502, 502));
    EXPECT_EQ(server.replica().lifecycle(), restarts ? Lifecycle::kReady : Lifecycle::kHalted);
  }
}

TEST(Listening, AConnectionIsUsedAgainIfTheServerReadsFromIt) {
  for (const auto& [style, connections] :
       {std::pair("keep-alive", 1), {"poll", 1}, {"close", 21}}) {
    Server server(style);
    server.send_many(20, {"/count"});
    EXPECT_EQ(server.ask({"/accepted"}).number(), connections) << style;
  }
}

TEST(Listening, TheClockSettingThatACheckpointRepeatsDoesNotShowOnItsClock) {
  Server plain("keep-alive"), checkpointed("keep-alive");
  for (int request = 0; request < 5; ++request) {
    checkpointed.replica().set_clocks({.calendar_origin = usual_spec().born});
    EXPECT_EQ(checkpointed.ask({"/count"}).at, plain.ask({"/count"}).at);
  }
}

TEST(Listening, TimersFireBetweenRequests) {
  Server server("poll");
  server.run_for(1005ms);
  EXPECT_EQ(server.ask({"/ticks"}).number(), 100);
}

TEST(Listening, ABlockingReadBeyondTheRequestFindsTheEnd) {
  Server server("keep-alive");
  EXPECT_EQ(server.ask({"/drain"}).number(), 0);
  EXPECT_EQ(server.ask({"/accepted"}).number(), 2);
}

// Slow, so that its seconds are soon over.
GuestSpec slow_server(const std::string& style, const std::vector<std::string>& more = {}) {
  GuestSpec spec = listening(style);
  spec.restart_on_crash = true;
  spec.mips = 10;
  spec.env.insert(spec.env.end(), more.begin(), more.end());
  return spec;
}

// A server that never blocks cannot show that its job has ended, so its upgrade is refused.
TEST(Listening, AnUpgradeWaitsForAJobThatLooksAtItsSockets) {
  for (const auto& [how, outcome] : {std::pair("UNUSED=", "has taken over"),
                                     {"FINE_SLICES=1", "has taken over"},
                                     {"STDIN_NEVER_BLOCKS=1", "--done-at look"}}) {
    const GuestSpec spec = slow_server("close", {how});
    Server server(spec);
    server.run_for(100ms);
    server.ask({"/collect/3000"});
    server.restore();
    server.order_upgrade(spec, server.now());
    server.run_for(1s);
    server.restore();
    EXPECT_EQ(server.ask({"/count"}).number(), 2) << how;
    EXPECT_THAT(server.log(), HasSubstr(outcome)) << how;
  }
}

TEST(Listening, ABackupKeepsAJobThatLooksAtItsSocketsSafeFromAnUpgrade) {
  const GuestSpec spec = slow_server("close");
  Server original(spec);
  original.run_for(100ms);
  original.ask({"/collect/3000"});
  Driver restored("server", spec, original.back_up());
  EXPECT_EQ(restored.upgrade(spec), "");
  EXPECT_EQ(restored.ask({"/count"}).number(), 2);
}

TEST(Listening, AnUpgradeIsRefusedIfSuchAJobTakesTooLong) {
  const GuestSpec spec = slow_server("close");
  Server server(spec);
  server.run_for(100ms);
  server.ask({"/collect/7000"});
  EXPECT_THAT(server.upgrade(spec), HasSubstr("did not finish"));
  EXPECT_EQ(server.upgrade(spec), "");
  EXPECT_EQ(server.ask({"/count"}).number(), 2);
}

TEST(Listening, AnUpgradeCanBeginOrEndIt) {
  Driver driver("payments");
  GuestSpec next = listening("close");
  next.module = "server";
  ASSERT_EQ(driver.upgrade(next), "");
  EXPECT_EQ(driver.ask({"/count"}).number(), 1);
  driver.restore();
  ASSERT_EQ(driver.upgrade(usual_spec()), "");
  driver.restore();
  EXPECT_EQ(driver.ask({.target = "/total", .method = "GET"}).status, 200);
}

struct Written {
  std::string bytes;
  uint16_t status;
  std::string body;
  std::string headers;
};

TEST(Listening, AReplyMayBeFramedInAnyWayAndWrittenInAnyPieces) {
  const Written cases[] = {
      {"HTTP/1.1 201 Created\r\nA: b\r\nDate: now\r\nConnection: x, Close\r\nIdempotency-Key: k\r\n"
       "Idempotent-Replayed: true\r\ncontent-length:2\r\n\r\nhi",
       201, "hi", "A: b\r\n"},
      {"HTTP/1.0 404\nA: b\n\nto the end", 404, "to the end", "A: b\r\n"},
      {"HTTP/1.1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n1;x=y\r\na\r\nA\r\n0123456789\r\n"
       "0\r\nB: c\r\n\r\n",
       200, "a0123456789"},
      {"HTTP/1.1 100 Continue\r\nA: b\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n", 204},
      {"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nxHTTP/1.1 500 Oh\r\n\r\n", 200, "x"},
  };
  Server server("keep-alive");
  for (const Written& written : cases) {
    for (const char* target : {"/last", "/last/1", "/last/7"}) {
      const Received reply = server.ask({target, written.bytes});
      EXPECT_EQ(std::tie(reply.status, reply.body, reply.headers),
                std::tie(written.status, written.body, written.headers));
    }
  }
}

TEST(Listening, WhatFollowsAReplyIsNotTakenForTheNext) {
  Server server("keep-alive");
  const std::string head = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n";
  for (const char* target : {"/write", "/write/1"}) {
    EXPECT_EQ(server.ask({.target = target, .body = head + "hi", .method = "HEAD"}).body, "");
    EXPECT_EQ(server.ask({target, head + "no" + head + "ha"}).body, "no");
  }
  EXPECT_EQ(server.ask({"/accepted"}).number(), 5);
}

TEST(Listening, ABadReplyGives502UnderItsKey) {
  const std::string ok = "HTTP/1.1 200 OK\r\n", chunked = ok + "Transfer-Encoding: chunked\r\n";
  const std::pair<std::string, const char*> cases[] = {
      {"", "closed"},
      {ok + "Content-Length: 5\r\n\r\nhalf", "closed"},
      {chunked + "\r\n1\r\na\r\n", "closed"},
      {"hello\n", "malformed"},
      {"HTTP/1.1 101 Switching\r\n\r\n", "malformed"},
      {"HTTP/1.1 600 New\r\n\r\n", "malformed"},
      {"HTTP/1.1 2000 OK\r\n\r\n", "malformed"},
      {ok + "No colon\r\n\r\n", "malformed"},
      {ok + "Content-Length : 0\r\n\r\n", "malformed"},
      {ok + "A: b\rC: d\r\n\r\n", "malformed"},
      {ok + "Content-Length: -1\r\n\r\n", "malformed"},
      {ok + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", "malformed"},
      {ok + "Transfer-Encoding: gzip\r\n\r\n", "malformed"},
      {chunked + "Content-Length: 5\r\n\r\n0\r\n\r\n", "malformed"},
      {chunked + "\r\n1\r\nab\r\n0\r\n\r\n", "malformed"},
      {chunked + "\r\n10000000000000000\r\n", "malformed"},
      {chunked + "\r\n1000001\r\n", "too large"},
      {ok + "Content-Length: 16777217\r\n\r\n", "too large"},
      {ok + "A: " + std::string(kMaxHeaders, 'b'), "too large"},
  };
  Server server("keep-alive");
  for (int number = 0; const auto& [bytes, complaint] : cases) {
    const Sent request{"/last", bytes, std::to_string(++number)};
    const Received reply = server.ask(request);
    EXPECT_EQ(reply.status, 502) << bytes;
    EXPECT_THAT(reply.body, HasSubstr(complaint)) << bytes;
    EXPECT_TRUE(server.ask(request).replayed);
  }
  EXPECT_EQ(server.ask({"/count"}).number(), std::size(cases) + 1);
}

TEST(Listening, ABodyIsLimitedByItsFormat) {
  Server server("close");
  const size_t most = max_body(listening("close").format);
  EXPECT_EQ(server.ask({fmt::format("/flood/{}", most)}).body.size(), most);
  EXPECT_THAT(server.ask({fmt::format("/flood/{}", most + 1)}).body, HasSubstr("too large"));
}

TEST(Listening, HalfRepliesAreBoundedTogether) {
  Server server("never-close");
  const size_t fit = SocketTable::max_bytes(max_body(listening("").format)) / 1'000'000;
  const std::vector<InputId> inputs = server.send_many(fit + 2, {"/flood/1000000"});
  for (size_t i = 0; i < inputs.size(); ++i)
    EXPECT_EQ(server.reply_to(inputs[i]).has_value(), i >= fit);
}

TEST(Listening, AServerHasMoreConnectionsTheMoreMemoryItHas) {
  for (const auto& [memory_mib, connections] : {std::pair{32, 512}, {128, 1024}, {4096, 16'384}}) {
    GuestSpec spec = listening("never-close");
    spec.memory_mib = memory_mib;
    Server leaky(spec);
    leaky.send_many(connections + 5, {"/count"});
    leaky.run_for(10s);
    EXPECT_EQ(leaky.replies(), connections);
    EXPECT_TRUE(leaky.replica().export_state().has_value());
  }
}

TEST(Listening, AConnectionThatIsClosedMakesRoomForAnother) {
  Server server("close");
  server.send_many(3000, {"/count"});
  EXPECT_EQ(server.replies(), 3000);
}

TEST(Listening, RequestsWaitOutsideAServerThatIsFull) {
  Server deaf("never-accept");
  deaf.send({"/count"});
  deaf.run_for(1s);
  EXPECT_EQ(deaf.replica().backlog(), 0);
  deaf.send_many(1, {"/count"});
  EXPECT_GT(deaf.replica().backlog(), 0);

  Server hoarder("never-read");
  hoarder.send_many(6, {"/count", std::string(kMaxBody, 'x')});
  EXPECT_EQ(hoarder.replica().backlog() / kMaxBody, 2);
}

TEST(Listening, ClosingTheListenerAnswersWhatWasNotAccepted) {
  EXPECT_EQ(Server("close-listener").ask({"/count"}).status, 502);
}

TEST(Listening, AResultOvertakesTheRequestsThatABlockedServerCannotTake) {
  Server server("keep-alive");
  const InputId caller = server.send({"/call"});
  const InputId crasher = server.send({"/crash"});
  const std::vector<InputId> later = server.send_many(3, {"/count"});
  EXPECT_EQ(server.replies(), 0);
  EXPECT_EQ(server.replica().oldest_waiting(), VirtualTime{});
  Server copy("keep-alive", server.replica().export_state().value());
  server.restore();
  server.deliver(CallResult{1, {201}});
  server.run_for(1s);
  EXPECT_EQ(server.reply_to(caller)->number(), 201);
  EXPECT_EQ(server.reply_to(crasher)->status, 500);
  for (int count = 1; const InputId input : later)
    EXPECT_EQ(server.reply_to(input)->number(), ++count);
  EXPECT_EQ(copy.ask({"/count"}).number(), 5);
}

TEST(Listening, ResultsThatNobodyWaitsForAreKeptAndBeforeFormat5OnlyUpToALimit) {
  Server server("keep-alive");
  const size_t limit = ServerLimits::of(server.replica().spec()).calls();
  for (uint64_t call = 1; call <= limit + 10; ++call) {
    server.ask({"/forget"});
    server.deliver(CallResult{call, {200}});
  }
  EXPECT_EQ(server.ask({"/events"}).number(),
            test::tested_format() < Format::kFifth ? limit : limit + 10);
}

TEST(Listening, AServerThatCollectsLateGetsEveryLargeResult) {
  GuestSpec spec = listening("close");
  spec.format = Format::kFifth;
  Server server(spec);
  const Bytes body(1'000'000, 'x');
  for (uint64_t call = 1; call <= 100; ++call) {
    server.ask({"/forget"});
    server.deliver(CallResult{call, {200, "", body}});
  }
  server.run_for(1s);
  server.restore();
  const size_t calls = server.outputs_of(OutputKind::kCall).size();
  EXPECT_GT(calls, 45);
  EXPECT_EQ(server.ask({"/events"}).number(), calls);
}

class LargeResults : public testing::Test {
 protected:
  static constexpr uint64_t kCalls = 8;

  static Server with_open_calls(const std::string& style) {
    GuestSpec spec = listening(style);
    spec.format = test::tested_format();
    Server server(spec);
    server.send_many(kCalls, {"/forget"});
    return server;
  }
  static void answer_them(Server& server) {
    const Bytes body(kMaxBody, 'x');
    for (uint64_t call = 1; call <= kCalls; ++call)
      server.deliver(CallResult{call, {200, "", body}});
  }
};

TEST_F(LargeResults, AreNotLostToAServerThatLooksAtItsSocketsInPassing) {
  Server server = with_open_calls("keep-alive");
  server.send({"/job"});
  answer_them(server);
  server.run_for(1s);
  EXPECT_EQ(server.ask({"/ticks"}).number(), kCalls);
}

TEST_F(LargeResults, WaitHoweverLongForAServerThatSaysItWillTakeThem) {
  Server server = with_open_calls("keep-alive");
  server.send({"/long-job"});
  answer_them(server);
  server.run_for(5s);
  EXPECT_EQ(server.ask({"/ticks"}).number(), kCalls);
}

TEST_F(LargeResults, OpenBugLeaveTheGatewayOpenThoughAServerNeverAsksForThem) {
  if (test::tested_format() < Format::kFifth) GTEST_SKIP() << "earlier formats drop them";
  Server server = with_open_calls("close");
  const Bytes body(12 << 20, 'x');
  for (uint64_t call = 1; call <= kCalls; ++call) server.deliver(CallResult{call, {200, "", body}});
  server.run_for(5s);
  const bool refuses_requests = server.replica().has_most_waiting_results();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(refuses_requests), "refuses_requests");
}

TEST_F(LargeResults, KeepNoRequestFromAServerThatSpinsAndNeverAsksForThem) {
  Server server = with_open_calls("spin");
  answer_them(server);
  EXPECT_EQ(server.ask({"/count"}).status, 200);
}

}  // namespace
}  // namespace tercet::replica
