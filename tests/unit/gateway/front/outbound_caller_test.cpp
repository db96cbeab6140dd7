#include "gateway/front/outbound_caller.h"

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <thread>

#include "common/base/codec.h"
#include "common/base/compression.h"
#include "common/exchange/unsent_call.h"
#include "platform/http/headers.h"
#include "platform/http/server.h"
#include "support/loop_test.h"

namespace tercet::front {
namespace {

using testing::HasSubstr;

constexpr VirtualTime kMade{5s};

std::shared_ptr<gateway::CallRecord> record_of(Epoch epoch) {
  return std::make_shared<gateway::CallRecord>(epoch);
}

bool is_in_doubt(const http::OwnedResponse& result, uint16_t refusal) {
  return result.status == 0 && result.body.ends_with(fmt::format("its repeat got {}", refusal));
}

class OutboundCallerTest : public test::LoopTest {
 protected:
  void serve(const Request& request, http::Responder responder) {
    heard.emplace_back(request.headers);
    if (request.target == "/never") return;
    if (request.target == "/full") return responder.send({429, "Retry-After: 3600\r\n"});
    if (request.target == "/in-use") return responder.send({409, "", "idempotency_key_in_use"});
    if (request.target == "/sold") return responder.send({409, "Idempotent-Replayed: true\r\n"});
    if (request.target == "/again") return responder.send({200, "Idempotent-Replayed: true\r\n"});
    if (request.target == "/busy" && heard.size() <= busy_for)
      return responder.send({busy_status, busy_headers});
    if (request.target == "/packed")
      return responder.send({200, "Content-Encoding: zstd\r\n",
                             compress(Bytes(std::stoul(Bytes(request.body)), 'x'))});
    if (request.target == "/largest") return responder.send({200, "", Bytes(kMaxBody, 'x')});
    responder.send({201, "X-Code: 7\r\n",
                    request.target == "/big" ? Bytes(kMaxLargeBody + 1, 'x') : "approved"});
  }

  http::OwnedResponse place(const Request& request, uint64_t number = 1, Duration timeout = 30s) {
    std::optional<http::OwnedResponse> outcome;
    caller.place(spec, number, {timeout, request, key},
                 {[&](const Response& response) {
                    outcome = {response.status, Bytes(response.headers), Bytes(response.body)};
                  },
                  nullptr, may_have_been_sent ? std::optional(kMade) : std::nullopt, nullptr,
                  nullptr, record_of(epoch)});
    EXPECT_TRUE(eventually([&] { return outcome.has_value(); }));
    return outcome.value();
  }

  // As many as a replica lets a guest have open.
  void place_stuck_calls() {
    for (size_t number = 0; number < 256; ++number) {
      caller.place(spec, number, {60s, {"GET", url + "/never"}},
                   {[](const Response&) { ADD_FAILURE(); }});
    }
  }

  ByteView key_of(size_t call) {
    return http::find_header(heard.at(call), "idempotency-key").value();
  }

  std::vector<Bytes> heard;
  size_t busy_for = SIZE_MAX;  // Requests.
  uint16_t busy_status = 409;
  ByteView busy_headers;
  bool may_have_been_sent = false;
  Epoch epoch{1};
  std::vector<gateway::CallNews> formers;  // What each of the guest's former gateways says.
  size_t inquiries = 0;
  std::unique_ptr<http::Server> issuer = *http::Server::listen(
      loop, test::kAnyPort, {}, std::bind_front(&OutboundCallerTest::serve, this));
  const std::string url = "http://" + issuer->address();
  GuestSpec spec{.id = {42}, .allowed_calls = {url}, .idempotent_origins = {{url}}};
  Digest key;  // Of the next call.
  OutboundCaller caller{loop, CallTransport::over_http(loop, {}),
                        [this](const gateway::CallId&, const gateway::HearCallNews& hear) {
                          ++inquiries;
                          for (const gateway::CallNews& news : formers)
                            loop.defer([hear, news] { hear(news); });
                          return formers.size();
                        }};
};

TEST_F(OutboundCallerTest, ARepeatedCallHasTheSameKeyAndNoOtherHas) {
  const http::OwnedResponse response = place({"POST", url + "/approve"}, 1);
  EXPECT_EQ(response.status, 201);
  EXPECT_EQ(response.body, "approved");
  EXPECT_EQ(http::find_header(response.headers, "x-code"), "7");
  place({"POST", url}, 1);
  key.low = 2;
  place({"POST", url}, 2);
  EXPECT_EQ(key_of(0), key_of(1));
  EXPECT_NE(key_of(0), key_of(2));
  EXPECT_EQ(key_of(2), R"("tercet-00000000000000000000000000000002")");
}

TEST_F(OutboundCallerTest, ACallThatMayHaveBeenSentIsRepeatedUntilItsServerSaysHowItEnded) {
  for (const uint16_t status : {409, 422, 429, 500, 503}) {
    busy_status = status;
    busy_headers = status == 503 ? "Retry-After: 0\r\n" : "";
    busy_for = 3;
    heard.clear();
    may_have_been_sent = false;
    EXPECT_EQ(place({"POST", url + "/busy"}).status, status);
    may_have_been_sent = true;
    EXPECT_EQ(place({"POST", url + "/busy"}).status, 201);
    EXPECT_EQ(key_of(1), key_of(3));
  }
}

TEST_F(OutboundCallerTest, IfItNeverDoesTheOutcomeIsUnknown) {
  may_have_been_sent = true;
  for (const uint16_t status : {400, 402, 404, 408, 409, 412, 422, 425, 429, 500, 503}) {
    busy_status = status;
    EXPECT_TRUE(is_in_doubt(place({"POST", url + "/busy"}, 1, 700ms), status)) << status;
  }
}

TEST_F(OutboundCallerTest, AServerThatSaysToTheEndThatTheKeyIsInUseHasNotAnsweredInTime) {
  may_have_been_sent = true;
  EXPECT_EQ(place({"POST", url + "/in-use"}, 1, 500ms).status, 0);
}

TEST_F(OutboundCallerTest, ACallIsNotSentAgainSoonerThanItsServerAsks) {
  may_have_been_sent = true;
  EXPECT_TRUE(is_in_doubt(place({"POST", url + "/full"}, 1, 2s), 429));
  EXPECT_EQ(heard.size(), 1u);
}

TEST_F(OutboundCallerTest, ACallThatMayHaveBeenSentIsNotSentAgainUnlessThatIsSafe) {
  may_have_been_sent = true;
  spec.idempotent_origins = {};
  const http::OwnedResponse result = place({"POST", url});
  EXPECT_EQ(result.status, 0);
  EXPECT_THAT(result.body, HasSubstr("the outcome is unknown"));
  EXPECT_EQ(heard.size(), 0u);
  EXPECT_EQ(place({"POST", url, "Idempotency-Key: own\r\n"}).status, 201);
  EXPECT_EQ(place({"GET", url}).status, 201);
}

TEST_F(OutboundCallerTest, TheFirstSendingsResultIsAwaitedAndNothingMoreIsSent) {
  for (const uint16_t status : {200, 409, 0}) {
    heard.clear();
    inquiries = 0;
    formers = {{}, {.is_under_way = true}};
    std::optional<http::OwnedResponse> result;
    const auto on_end = [&](const Response& given) {
      result = {given.status, Bytes(given.headers), Bytes(given.body)};
    };
    caller.place(spec, 1, {60s, {"POST", url + "/busy"}},
                 {.on_end = on_end, .inherited = kMade, .record = record_of({2})});
    ASSERT_TRUE(eventually([&] { return inquiries > 3; }));
    formers[1] = {.result = Response{status, "", "first"}, .alone_through = {1}};
    ASSERT_TRUE(eventually([&] { return result.has_value(); }));
    EXPECT_EQ(std::tie(result->status, result->headers, result->body),
              std::tuple(status, "", "first"));
    EXPECT_EQ(heard.size(), 0u);
  }
}

TEST_F(OutboundCallerTest, ASendingThatWasCarriedOutCountsBeforeOneThatWasRefused) {
  may_have_been_sent = true;
  epoch = {5};
  formers = {{false, Response{429}, {1}}, {false, Response{200}, {2}}, {false, Response{409}, {3}}};
  EXPECT_EQ(place({"POST", url + "/busy"}).status, 200);
}

TEST_F(OutboundCallerTest, AFirstSendingsRefusalIsNotTheResultIfAGatewayBetweenMayHaveSentItToo) {
  may_have_been_sent = true;
  epoch = {3};
  busy_for = 1;
  formers = {{}, {.result = Response{429}, .alone_through = {1}}};
  EXPECT_EQ(place({"POST", url + "/busy"}).status, 201);
}

TEST_F(OutboundCallerTest, ButItIsIfEachEpochBetweenHasEndedWithoutSendingIt) {
  may_have_been_sent = true;
  epoch = {3};
  formers = {{false, Response{429}, {1}}, {.unsent_in = {{{2}, true, kNever}}}};
  EXPECT_EQ(place({"POST", url}).status, 429);
  EXPECT_EQ(heard.size(), 0u);
}

TEST_F(OutboundCallerTest, ACallThatNoEarlierEpochHasSentIsSentAsAFirstOne) {
  may_have_been_sent = true;
  spec.idempotent_origins = {};
  epoch = {3};
  const auto status_after = [&](std::vector<gateway::UnsentEpoch> epochs) {
    formers = {{.unsent_in = std::move(epochs)}};
    return place({"POST", url + "/full"}).status;
  };
  const VirtualTime before = kMade - 1s, after = kMade + 1s;
  EXPECT_EQ(status_after({{{2}, true, before}}), 429);
  EXPECT_EQ(status_after({{{1}, true, before}, {{2}, true, after}}), 429);
  EXPECT_EQ(status_after({{{2}, true, after}}), 0) << "the first epoch may have sent it";
  EXPECT_EQ(status_after({{{1}, true, before}}), 0) << "the second may have";
  EXPECT_EQ(heard.size(), 2u);
}

TEST_F(OutboundCallerTest, AFormerGatewayThatMayYetSendACallIsAwaitedPastItsTimeout) {
  may_have_been_sent = true;
  spec.idempotent_origins = {};
  epoch = {2};
  formers = {{.unsent_in = {{{1}, /*has_ended=*/false}}}};
  const auto thaw = loop.make_timer([&] { formers = {{false, Response{402}, {1}}}; });
  thaw->set(loop.now() + 1s);
  EXPECT_EQ(place({"POST", url}, 1, 100ms).status, 402);
  EXPECT_EQ(heard.size(), 0u);
}

TEST_F(OutboundCallerTest, ADeclaredHeaderCarriesTheKeyUnlessTheGuestHasSetIt) {
  spec.idempotent_origins = {{url + "=Request-Id"}};
  for (const char* headers : {"", "Idempotency-Key: own\r\n", "request-id: mine\r\n"})
    place({"POST", url, headers});
  EXPECT_EQ(http::find_header(heard.at(0), "request-id"), "00000000-0000-4000-8000-000000000000");
  EXPECT_EQ(http::find_header(heard.at(1), "request-id"), "own");
  EXPECT_EQ(http::find_header(heard.at(2), "request-id"), "mine");
  EXPECT_THAT(heard[2], testing::Not(HasSubstr("Request-Id")));
}

TEST_F(OutboundCallerTest, ACompressedBodyIsDecodedUnlessTheGuestAskedForIt) {
  const http::OwnedResponse plain = place({"POST", url + "/packed", "", "3"});
  EXPECT_EQ(plain.body, "xxx");
  EXPECT_FALSE(http::find_header(plain.headers, "content-encoding"));
  EXPECT_TRUE(
      is_compressed(place({"POST", url + "/packed", "Accept-Encoding: zstd\r\n", "3"}).body));
  EXPECT_THAT(place({"POST", url + "/packed", "", "1048577"}).body, HasSubstr("too long"));
}

TEST_F(OutboundCallerTest, ASmallBodyThatUnpacksToALargeOneWaitsForRoom) {
  Task read_on;
  size_t size = 0;
  caller.place(spec, 1, {30s, {"POST", url + "/packed", "", "1048576"}},
               {[&](const Response& response) { size = response.body.size(); },
                [&](size_t, Task task) { read_on = std::move(task); }});
  ASSERT_TRUE(eventually([&] { return read_on != nullptr; }));
  EXPECT_EQ(size, 0u);
  read_on();
  EXPECT_TRUE(eventually([&] { return size == kMaxBody; }));
}

TEST_F(OutboundCallerTest, AReplayIsTheOutcomeWhateverItsStatus) {
  may_have_been_sent = true;
  EXPECT_EQ(place({"POST", url + "/sold"}, 1, 5s).status, 409);
  EXPECT_EQ(heard.size(), 1u);
}

TEST_F(OutboundCallerTest, NothingIsSentAgainWhileTheGuestMayHaveAnotherGateway) {
  bool is_current = false;
  const auto may_send = [&] { return is_current || heard.empty(); };
  std::optional<uint16_t> status;
  caller.place(spec, 1, {60s, {"PUT", url + "/busy"}},
               {.on_end = [&](const Response& response) { status = response.status; },
                .inherited = kMade,
                .is_current = may_send,
                .is_confirmed = may_send,
                .record = record_of({2})});
  ASSERT_TRUE(eventually([&] { return !heard.empty(); }));
  run_for(500ms);
  EXPECT_EQ(heard.size(), 1u);
  busy_for = 0;
  is_current = true;
  EXPECT_TRUE(eventually([&] { return status == 201; }));
}

TEST_F(OutboundCallerTest, AGuestIsNotToldOfAReplayThatItsGatewayAskedFor) {
  EXPECT_THAT(place({"POST", url + "/again"}).headers, HasSubstr("Replayed"));
  may_have_been_sent = true;
  EXPECT_THAT(place({"POST", url + "/again"}).headers, testing::Not(HasSubstr("Replayed")));
}

TEST_F(OutboundCallerTest, AReplayedRefusalKeepsItsMarkForAGuestThatMayHaveRetried) {
  const ByteView own = "Idempotency-Key: 17\r\n";
  may_have_been_sent = true;
  EXPECT_THAT(place({"POST", url + "/sold", own}).headers, HasSubstr("Replayed"));
  EXPECT_THAT(place({"POST", url + "/sold"}).headers, testing::Not(HasSubstr("Replayed")));
  EXPECT_THAT(place({"POST", url + "/again", own}).headers, testing::Not(HasSubstr("Replayed")));
}

TEST_F(OutboundCallerTest, AGuestsOwnKeyIsSentAsWrittenInPlaceOfOurs) {
  place({"POST", url, "idempotency-key: Order 17\r\n"}, 1);
  EXPECT_EQ(key_of(0), "Order 17");
  EXPECT_THAT(heard[0], testing::Not(HasSubstr("tercet-")));
}

TEST_F(OutboundCallerTest, AnotherSpellingOfAnOriginOpensNoNewConnection) {
  for (const std::string scheme : {"http", "Http", "hTTP"}) {
    EXPECT_EQ(place({"GET", scheme + "://" + issuer->address() + "/x"}).status, 201);
  }
  EXPECT_EQ(issuer->counters().accepted, 1);
}

TEST_F(OutboundCallerTest, TenantsShareNoConnection) {
  place({"GET", url});
  spec.tenant = "bob";
  place({"GET", url});
  EXPECT_EQ(issuer->counters().accepted, 2);
}

TEST_F(OutboundCallerTest, ACallIsSaidToBeUnsentOnlyIfNoSendingOfItCanHaveArrived) {
  const auto is_unsent = [&](const std::string& target, Duration timeout = 30s) {
    const http::OwnedResponse result = place({"POST", target}, 1, timeout);
    EXPECT_EQ(result.status, 0);
    return was_not_sent({result.status, result.headers});
  };
  const std::string without_tls = "https://" + issuer->address();
  spec.allowed_calls.push_back(without_tls);
  EXPECT_TRUE(is_unsent("http://127.0.0.1:1"));  // It is not allowed.
  EXPECT_TRUE(is_unsent(without_tls, 1s));
  EXPECT_THAT(heard, testing::IsEmpty());
  EXPECT_FALSE(is_unsent(url + "/never", 1s));

  issuer.reset();
  EXPECT_TRUE(is_unsent(url));
  may_have_been_sent = true;
  EXPECT_FALSE(is_unsent(url));
  EXPECT_FALSE(is_unsent("http://127.0.0.1:1"));
}

TEST_F(OutboundCallerTest, NothingGoesToAnOriginThatWasNotAllowed) {
  spec.allowed_calls = {"http://allowed.invalid", "https://" + issuer->address()};
  for (const std::string& target :
       {url, "http://allowed.invalid@" + issuer->address(),
        "http://allowed.invalid:80@" + issuer->address(), std::string("/")}) {
    EXPECT_EQ(place({"GET", target}).status, 0);
  }
  EXPECT_EQ(issuer->counters().accepted, 0);
}

TEST_F(OutboundCallerTest, AGuestCannotSmuggleARequestOrChooseTheHost) {
  EXPECT_EQ(place({"GET", url + "/ HTTP/1.1\r\n\r\nGET /"}).status, 0);
  EXPECT_EQ(place({"GET / HTTP/1.1\r\n\r\nGET", url}).status, 0);
  EXPECT_EQ(place({"POST", url, "Host: other\r\nTransfer-Encoding: chunked\r\n", "body"}).status,
            201);
  ASSERT_EQ(heard.size(), 1);
  EXPECT_THAT(heard[0], testing::Not(HasSubstr("other")));
}

TEST_F(OutboundCallerTest, ALateOrOversizedResponseEndsTheCallWithTheReason) {
  EXPECT_EQ(place({"GET", url + "/never"}, 1, 10ms).body, "no response in time");
  const http::OwnedResponse big = place({"GET", url + "/big"});
  EXPECT_EQ(big.status, 0);
  EXPECT_THAT(big.body, HasSubstr("too long"));
}

TEST_F(OutboundCallerTest, ALargeResponseWaitsUnreadUntilThereIsRoomForIt) {
  Task read_on;
  std::optional<size_t> size;
  const gateway::CallHandler handler{[&](const Response& response) { size = response.body.size(); },
                                     [&](size_t bytes, Task task) {
                                       if (bytes >= kMaxBody) return task();
                                       read_on = std::move(task);
                                     }};
  caller.place(spec, 1, {30s, {"GET", url + "/largest"}}, handler);
  ASSERT_TRUE(eventually([&] { return read_on != nullptr; }));
  for (uint64_t other = 2; other < 50; ++other) EXPECT_EQ(place({"GET", url}, other).status, 201);
  EXPECT_EQ(size, std::nullopt);
  read_on();
  EXPECT_TRUE(eventually([&] { return size == kMaxBody; }));
}

TEST_F(OutboundCallerTest, ALargeResponseThatFindsNoRoomTimesOut) {
  Bytes reason;
  caller.place(
      spec, 1, {100ms, {"GET", url + "/largest"}},
      {[&](const Response& response) { reason = response.body; }, [](size_t, const Task&) {}});
  EXPECT_TRUE(eventually([&] { return reason == "no response in time"; }));
}

TEST_F(OutboundCallerTest, OneGuestsStuckCallsLeaveRoomForAnothers) {
  place_stuck_calls();
  spec.id = {43};
  EXPECT_EQ(place({"GET", url}).status, 201);
}

TEST_F(OutboundCallerTest, HungCallsLeaveDescriptorsAndRoomForAnotherGuest) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{1024, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  OutboundCaller tight(loop);
  for (spec.id = {1}; spec.id.value <= 5; ++spec.id.value) {
    for (size_t number = 0; number < 256; ++number) {
      tight.place(spec, number, {60s, {"GET", url + "/never"}}, {[](const Response&) {}});
    }
    run_for(20ms);
  }
  for (uint64_t number = 0; number < 3; ++number) {
    std::optional<uint16_t> status;
    tight.place(spec, number, {5s, {"GET", url}},
                {[&](const Response& response) { status = response.status; }});
    EXPECT_TRUE(eventually([&] { return status.has_value(); }));
    EXPECT_EQ(status, 201);
  }
  EXPECT_LE(issuer->counters().accepted, 256u);
  setrlimit(RLIMIT_NOFILE, &usual);
}

TEST_F(OutboundCallerTest, AnothersResponsesThatLeaveTheLoopNoBreakRationNoCalls) {
  struct Endless final : net::Poller::Watcher {
    explicit Endless(net::Poller& poller) : watch(poller, descriptor.get(), *this) {
      watch.want(true, false);
    }
    void on_ready(bool, bool) override {
      watch.rearm();
      std::this_thread::sleep_for(500us);
    }
    net::Descriptor descriptor{eventfd(1, 0)};
    net::Poller::Watch watch;
  };
  run_for(10ms);
  Endless one(loop.poller()), other(loop.poller());
  run_for(50ms);
  // At the usual rate these would take twelve seconds.
  const size_t calls = 12 * CallTurns::kUsualRate;
  size_t ended = 0, answered = 0;
  std::function<void(uint64_t)> call = [&](uint64_t number) {
    if (number >= calls) return;
    caller.place(spec, number, {10s, {"GET", url}}, {[&, number](const Response& response) {
                   ++ended, answered += response.status == 201;
                   loop.defer([&, number] { call(number + 100); });
                 }});
  };
  for (uint64_t number = 0; number < 100; ++number) call(number);
  EXPECT_TRUE(loop.run_until([&] { return ended == calls; }, 11s));
  EXPECT_EQ(answered, calls);
}

TEST_F(OutboundCallerTest, CallsThatAnEarlierEpochLeftUnderWayFailNoNewOne) {
  place_stuck_calls();
  EXPECT_EQ(place({"GET", url}, 1000).status, 201);
}

TEST_F(OutboundCallerTest, AResponseDoesNotTimeOutWhileOtherOriginsHaveAllTheRoom) {
  const auto record = record_of(epoch);
  gateway::ResponseRoom& room = record->room();
  for (uint64_t stalled = 2; stalled < 100; ++stalled)
    room.await(stalled, std::to_string(stalled), 1, [] {});
  std::optional<uint16_t> status;
  caller.place(spec, 1, {1s, {"POST", url + "/largest"}},
               {.on_end = [&](const Response& response) { status = response.status; },
                .on_large = [&](size_t bytes,
                                Task read_on) { room.await(1, url, bytes, std::move(read_on)); },
                .record = record});
  const RealTime overdue = loop.now() + 1500ms;
  ASSERT_TRUE(eventually([&] { return loop.now() > overdue; }));
  for (uint64_t stalled = 2; stalled < 100; ++stalled) room.occupy(stalled, 0);
  ASSERT_TRUE(eventually([&] { return status.has_value(); }));
  EXPECT_EQ(status, 200);
}

}  // namespace
}  // namespace tercet::front
