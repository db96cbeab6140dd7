#include "platform/http/client.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "platform/http/server.h"
#include "platform/net/acceptor.h"
#include "platform/streams/tcp_stream.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/credentials.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::http {
namespace {

using testing::HasSubstr;

class ClientTest : public test::LoopTest {
 protected:
  // Echoes bodies, and never answers /never.
  std::string echo_server(std::shared_ptr<net::Tls> tls = nullptr) {
    server = *Server::listen(loop, test::kAnyPort, {.tls = tls},
                             [](const Request& request, Responder responder) {
                               if (request.target != "/never")
                                 responder.send({.status = 200, .body = request.body});
                             });
    return (tls ? "https://" : "http://") + server->address();
  }

  // Says `words` to whoever connects.
  std::string scripted_server(Bytes words, bool then_close) {
    acceptor = *net::Acceptor::open(loop, test::kAnyPort, {}, [=, this](auto stream) {
      peers.emplace_back(std::move(stream)).stream->write(words);
      if (then_close) peers.back().stream->finish();
    });
    return "http://" + acceptor->address();
  }

  // The body, or "error: " and the reason.
  Bytes ask(Client& client, const Request& request, Duration timeout = 30s) {
    std::optional<Bytes> outcome;
    client.send(request, timeout, [&](const Result<Response>& response) {
      outcome = response ? Bytes(response->body) : "error: " + response.error().message;
    });
    EXPECT_FALSE(outcome);
    EXPECT_TRUE(eventually([&] { return outcome.has_value(); }));
    return outcome.value_or("");
  }

  std::unique_ptr<Server> server;
  std::unique_ptr<net::Acceptor> acceptor;
  std::deque<test::RawPeer> peers;
};

TEST_F(ClientTest, EachOfManyRequestsGetsItsOwnResponseOverFewConnections) {
  const std::string url = echo_server();
  Client client(loop, {.connections = 3, .pipeline = 4});
  int answered = 0;
  for (int number = 0; number < 1000; ++number) {
    const Bytes body = loop.random_bytes(number % 100 == 0 ? 500'000 : number);
    const bool head = number % 7 == 0;
    client.send({head ? "HEAD" : "POST", url, {}, body}, 30s,
                [&, body, head](const auto& response) {
                  EXPECT_TRUE(response && response->body == (head ? "" : body));
                  ++answered;
                });
  }
  ASSERT_TRUE(eventually([&] { return answered == 1000; }));
  EXPECT_EQ(server->counters().accepted, 3);
}

TEST_F(ClientTest, ATimeoutFreesTheConnectionForTheNextRequest) {
  const std::string url = echo_server();
  Client client(loop, {.connections = 1});
  EXPECT_EQ(ask(client, {"GET", url + "/never"}, 20ms), "error: no response in time");
  EXPECT_EQ(ask(client, {"POST", url, {}, "next"}), "next");
}

TEST_F(ClientTest, ARequestThatWaitedForItsConnectionMayBeGivenItsWholeTimeoutAgain) {
  const std::string url = echo_server() + "/never";
  Client client(loop, {.connections = 1, .excuses_waiting = true});
  const RealTime began = loop.now();
  client.send({"GET", url}, 100ms, [](const auto&) {});
  EXPECT_THAT(ask(client, {"GET", url}, 200ms), HasSubstr("in time"));
  EXPECT_GE(loop.now() - began, 300ms);
}

TEST_F(ClientTest, ARequestMayWaitBeyondItsTimeoutWhileThoseAheadAreAnswered) {
  std::deque<Responder> held;
  server = *Server::listen(loop, test::kAnyPort, {}, [&](const Request&, Responder responder) {
    held.push_back(std::move(responder));
  });
  const std::string url = "http://" + server->address();
  Client client(loop, {.connections = 1, .excuses_waiting = true});
  constexpr int kAhead = 30;
  for (int sent = 0; sent < kAhead; ++sent) client.send({"GET", url}, 60s, [](const auto&) {});
  std::optional<bool> answered;
  client.send({"GET", url}, 1s, [&](const auto& response) { answered = response.has_value(); });

  for (int served = 0; served <= kAhead && !answered; ++served) {
    ASSERT_TRUE(eventually([&] { return !held.empty(); }));
    run_for(50ms);
    held.front().send({.status = 200});
    held.pop_front();
  }
  ASSERT_TRUE(eventually([&] { return answered.has_value(); }));
  EXPECT_TRUE(*answered);
}

TEST_F(ClientTest, AWaitingRequestStillTimesOutIfTheServerFallsSilent) {
  const std::string url = echo_server();
  Client client(loop, {.connections = 1, .excuses_waiting = true});
  client.send({"GET", url}, 60s, [](const auto&) {});
  client.send({"GET", url + "/never"}, 60s, [](const auto&) {});
  EXPECT_THAT(ask(client, {"GET", url}, 100ms), HasSubstr("in time"));
}

// A turn of the loop reads only some of the responses.
TEST_F(ClientTest, AClientThatWasStalledDoesNotGiveUpOnResponsesThatLieUnread) {
  constexpr size_t kConnections = 200;
  std::deque<Responder> held;
  bool holds = true;
  server = *Server::listen(loop, test::kAnyPort, {}, [&](const Request&, Responder responder) {
    holds ? void(held.push_back(std::move(responder))) : responder.send({.status = 200});
  });
  const std::string url = "http://" + server->address();
  Client client(loop, {.connections = kConnections, .excuses_waiting = true});
  size_t ended = 0, answered = 0;
  for (size_t sent = 0; sent < 2 * kConnections; ++sent) {
    client.send({"GET", url}, 2s, [&](const auto& response) {
      answered += response.has_value();
      if (++ended == 1) std::this_thread::sleep_for(2100ms);
    });
  }
  ASSERT_TRUE(eventually([&] { return held.size() == kConnections; }));
  holds = false;
  for (Responder& responder : held) responder.send({.status = 200});
  ASSERT_TRUE(eventually([&] { return ended == 2 * kConnections; }));
  EXPECT_EQ(answered, ended);
}

TEST_F(ClientTest, AllOfALongQueueTimeOutIfTheServerIsSilent) {
  const std::string url = echo_server() + "/never";
  Client client(loop, {.connections = 1, .excuses_waiting = true});
  client.send({"GET", url}, 60s, [](const auto&) {});
  int failed = 0;
  for (int sent = 0; sent < 1000; ++sent) {
    client.send({"GET", url}, sent % 3 ? 50ms : 100ms,
                [&](const auto& response) { failed += !response; });
  }
  EXPECT_TRUE(eventually([&] { return failed == 1000; }));
}

TEST_F(ClientTest, OnlySoManyHandshakesAreUnderWayAndOneThatFailsMakesRoom) {
  const std::string url = "https" + scripted_server("", false).substr(4);
  Client client(loop, {.handshakes = 3});
  for (int sent = 0; sent < 20; ++sent) client.send({"GET", url}, 60s, [](const auto&) {});
  ASSERT_TRUE(eventually([&] { return peers.size() >= 3; }));
  run_for(50ms);
  ASSERT_EQ(peers.size(), 3u);
  peers.pop_front();
  EXPECT_TRUE(eventually([&] { return peers.size() == 3; }));
}

TEST_F(ClientTest, ABurstWithoutTlsDoesNotFloodTheServersListenQueue) {
  const std::string url = echo_server();
  size_t connections = 0, answered = 0;
  Client client(loop, {.handshakes = 3, .connection_count = &connections});
  for (int sent = 0; sent < 200; ++sent) {
    client.send(
        {"POST", url}, 60s, [&](const auto& response) { answered += response.has_value(); }, {},
        Client::Reuse::kCautious);
  }
  EXPECT_EQ(connections, 3u);
  EXPECT_TRUE(eventually([&] { return answered == 200; }));
}

TEST_F(ClientTest, AHandshakeThatEndsMakesRoomAlthoughNothingIsAnswered) {
  const test::TemporaryFolder folder;
  const net::TlsFiles own = *net::issue_certificate(folder.path(), "own", {"127.0.0.1"});
  std::deque<Responder> held;
  server = *Server::listen(
      loop, test::kAnyPort, {.tls = *net::Tls::for_server(own)},
      [&](const Request&, Responder responder) { held.push_back(std::move(responder)); });
  const std::string url = "https://" + server->address();
  Client client(loop, {.tls = *net::Tls::for_client(own), .handshakes = 1});
  for (int sent = 0; sent < 20; ++sent) client.send({"GET", url}, 60s, [](const auto&) {});
  EXPECT_TRUE(eventually([&] { return held.size() == 20; }));
}

TEST_F(ClientTest, ConnectionsThatAreOpenedAheadAreNewAlthoughOthersAreFree) {
  const std::string url = scripted_server("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok", false);
  Client client(loop);
  client.open_ahead(url, 3);
  for (int sent = 0; sent < 3; ++sent) EXPECT_EQ(ask(client, {"GET", url}), "ok");
  EXPECT_THAT(ask(client, {"GET", url}, 50ms), HasSubstr("in time")) << "each answers only once";
  EXPECT_EQ(peers.size(), 3u);
}

TEST_F(ClientTest, OnlySoManyRequestsMayWait) {
  const std::string url = echo_server() + "/never";
  Client client(loop, {.connections = 1, .waiting = 1});
  for (int held = 0; held < 2; ++held)
    client.send({"GET", url}, 60s, [](const auto&) { ADD_FAILURE(); });
  EXPECT_THAT(ask(client, {"GET", url}), HasSubstr("too many"));
}

TEST_F(ClientTest, EveryWayOfEndingABodyIsUnderstood) {
  for (const char* words :
       {"HTTP/1.0 200 OK\r\n\r\nbody",
        "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nb\r\n3\r\nody\r\n0\r\n\r\n"}) {
    Client client(loop);
    EXPECT_EQ(ask(client, {"GET", scripted_server(words, true)}), "body");
  }
}

TEST_F(ClientTest, AStatusThatHasNoBodyHasNoneWhateverItsHeadersSay) {
  for (const char* status : {"204 No Content", "304 Not Modified"}) {
    for (const char* header : {"Content-Length: 99999999999", "Transfer-Encoding: chunked"}) {
      Client client(loop);
      const Bytes words = fmt::format("HTTP/1.1 {}\r\n{}\r\n\r\n", status, header);
      EXPECT_EQ(ask(client, {"GET", scripted_server(words, false)}, 5s), "") << words;
    }
  }
}

TEST_F(ClientTest, NoRequestFollowsOneWhoseResponseAnnouncedABodyThatItMayNotHave) {
  for (const char* header : {"Content-Length: 2", "Transfer-Encoding: chunked"}) {
    Client client(loop);
    const std::string url =
        scripted_server(fmt::format("HTTP/1.1 204 No Content\r\n{}\r\n\r\n", header), false);
    for (int sent = 0; sent < 2; ++sent) EXPECT_EQ(ask(client, {"POST", url}, 5s), "") << header;
  }
}

TEST_F(ClientTest, NoTransferCodingIsTakenForTheBody) {
  const auto ask_with = [&](ByteView coding) {
    Client client(loop);
    const Bytes words = fmt::format(
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: {}\r\n\r\n4\r\nbody\r\n0\r\n\r\n", coding);
    return ask(client, {"GET", scripted_server(words, true)});
  };
  for (const char* coding : {"chunked\t", "Chunked ", "\tchunked"})
    EXPECT_EQ(ask_with(coding), "body");
  for (const char* coding : {"gzip", "gzip, chunked"})
    EXPECT_THAT(ask_with(coding), HasSubstr("error: "));
}

TEST_F(ClientTest, ABrokenOrOversizedResponseIsAnError) {
  for (const char* words : {"", "nonsense", "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbo",
                            "HTTP/1.0 200 OK\r\n\r\nfar too long"}) {
    Client client(loop, {.body = 8});
    EXPECT_THAT(ask(client, {"GET", scripted_server(words, true)}), HasSubstr("error: ")) << words;
  }
  Client client(loop);
  EXPECT_THAT(ask(client, {"GET", "gopher://x"}), HasSubstr("not an origin"));
}

TEST_F(ClientTest, AServerThatPadsItsResponseWithoutEndIsGivenUp) {
  const auto times = [](int count, ByteView text) {
    Bytes all;
    while (count-- > 0) all += text;
    return all;
  };
  const Bytes chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const Bytes& words :
       {times(1000, "HTTP/1.1 102 Processing\r\n\r\n"), chunked + "1" + times(20'000, ";a"),
        times(20'000, "\r\n"), "HTTP/1.1 200 " + times(20'000, "OK"),
        "HTTP/1.1 200 OK\r\nA:" + times(40'000, " "), chunked + times(40'000, "0")}) {
    Client client(loop);
    EXPECT_THAT(ask(client, {"GET", scripted_server(words, false)}, 5s), HasSubstr("neither head"))
        << words.substr(0, 60);
  }
  Client client(loop);
  const Bytes streamed = chunked + times(250'000, "1\r\nx\r\n") + "0\r\n\r\n";
  EXPECT_EQ(ask(client, {"GET", scripted_server(streamed, false)}).size(), 250'000u);
}

TEST_F(ClientTest, ABodyThatEndsWithItsConnectionIsWholeOnlyIfTlsSaysSo) {
  const test::TemporaryFolder folder;
  const net::TlsFiles own = *net::issue_certificate(folder.path(), "own", {"127.0.0.1"});
  const auto tls = *net::Tls::for_server(own);
  net::Stream* plain = nullptr;
  acceptor = *net::Acceptor::open(loop, test::kAnyPort, {}, [&](auto stream) {
    plain = stream.get();
    peers.emplace_back(net::secure_as_server(loop, std::move(stream), *tls, nullptr));
  });
  for (const bool is_cut : {false, true}) {
    Client client(loop, {.tls = *net::Tls::for_client(own)});
    std::optional<Bytes> outcome;
    client.send({"GET", "https://" + acceptor->address()}, 30s,
                [&](const auto& response) { outcome = response ? response->body : "error"; });
    ASSERT_TRUE(eventually([&] { return !peers.empty() && peers[0].has_heard("GET"); }));
    peers[0].stream->write("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\napproved=10");
    // Anybody on the way can end the TCP stream.
    is_cut ? plain->finish() : peers[0].stream->finish();
    ASSERT_TRUE(eventually([&] { return outcome.has_value(); }));
    EXPECT_EQ(*outcome, is_cut ? "error" : "approved=10");
    peers.clear();
  }
}

TEST_F(ClientTest, AClientMayBeDestroyedInsideItsCallback) {
  const std::string url = echo_server();
  auto client = std::make_unique<Client>(loop, Client::Options{.connections = 1, .pipeline = 8});
  int calls = 0;
  for (int request = 0; request < 3; ++request) {
    client->send({"GET", url}, 30s, [&](const auto&) {
      client.reset();
      ++calls;
    });
  }
  ASSERT_TRUE(eventually([&] { return !client && server->counters().connections == 0; }));
  EXPECT_EQ(calls, 1);
}

TEST_F(ClientTest, ADownloadYieldsPiecesAsTheyCome) {
  const std::string url =
      scripted_server("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n", false);
  Client client(loop);
  Bytes story;
  const auto download = client.download(
      {"GET", url}, {[&](uint16_t status, ByteView) { story += std::to_string(status); },
                     [&](ByteView piece) { story += piece; },
                     [&](const Result<>& end) { story += end ? "." : "!"; }});
  ASSERT_TRUE(eventually([&] { return story == "200one"; }));
  peers[0].stream->write("3\r\ntwo\r\n0\r\n\r\n");
  EXPECT_TRUE(eventually([&] { return story == "200onetwo."; }));
}

TEST_F(ClientTest, TlsChecksTheAuthorityTheHostAndTheClient) {
  const test::TemporaryFolder folder;
  const net::TlsFiles own = *net::issue_certificate(folder.path(), "own", {"127.0.0.1"});
  const std::string url = echo_server(*net::Tls::for_server(own));
  const Bytes body = loop.random_bytes(1 << 20);

  Client known(loop, {.tls = *net::Tls::for_client(own)});
  EXPECT_TRUE(ask(known, {"POST", url, {}, body}) == body);
  EXPECT_THAT(ask(known, {"GET", "https://localhost" + url.substr(url.rfind(':'))}),
              HasSubstr("mismatch"));
  Client anonymous(loop, {.tls = *net::Tls::for_client({own.authority})});
  EXPECT_THAT(ask(anonymous, {"GET", url}), HasSubstr("error: "));
  Client untrusting(loop);
  EXPECT_THAT(ask(untrusting, {"GET", url}), HasSubstr("certificate"));

  const net::TlsFiles other = *net::issue_certificate(folder.path(), "other", {"127.0.0.2"});
  EXPECT_THAT(ask(known, {"GET", echo_server(*net::Tls::for_server(other))}),
              HasSubstr("mismatch"));
}

TEST(Fetch, FailsCleanlyWhenOtherSocketsHaveTakenAllThatTheyMay) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{512, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  std::vector<net::Descriptor> sockets;
  while (sockets.emplace_back(net::open_socket(AF_INET))) continue;
  // A loop raises the limit again, but only once it has its own descriptors.
  EXPECT_FALSE(fetch({"GET", "http://127.0.0.1:1"}, 10s));
  setrlimit(RLIMIT_NOFILE, &usual);
}

}  // namespace
}  // namespace tercet::http
