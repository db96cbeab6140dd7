// What a Client does for servers that are not ours.
#include <netinet/in.h>

#include <deque>
#include <thread>

#include "platform/http/client.h"
#include "platform/http/parser.h"
#include "platform/net/acceptor.h"
#include "platform/partners/content_coding.h"
#include "platform/partners/proxy_tunnel.h"
#include "platform/streams/address_race.h"
#include "platform/streams/tcp_stream.h"
#include "support/loop_test.h"

namespace tercet::http {
namespace {

// The status and the body, or "error". It must not matter how the bytes are cut.
Bytes parse_laxly(ByteView words, size_t piece_size) {
  Parser parser(Parser::Side::kLaxResponses, 64 << 10, 1000);
  for (; !words.empty(); words.remove_prefix(std::min(piece_size, words.size()))) {
    ByteView piece = words.substr(0, piece_size);
    Parser::Step step;
    while ((step = parser.advance(piece)) != Parser::Step::kNeedsMore) {
      if (step == Parser::Step::kError) return "error";
      if (step == Parser::Step::kMessage && parser.status() >= 200)
        return fmt::format("{} {}", parser.status(), parser.body());
    }
  }
  return "unfinished";
}

TEST(LaxResponses, AreTakenIfTheyCanMeanOnlyOneThing) {
  const Bytes ok = "HTTP/1.1 200 OK\r\n", sized = "Content-Length: 2\r\n\r\nok";
  const Bytes chunked = "Transfer-Encoding: chunked\r\n\r\n";
  for (const Bytes& words : std::vector<Bytes>{
           ok + sized, "\r\n" + ok + sized, "HTTP/1.1 200\r\n" + sized,
           "http/1.1  200  OK\r\n" + sized, "HTTP/1.1 100 Continue\n\n" + ok + sized,
           "HTTP/1.1 200 OK\nContent-Length: 2\n\nok", ok + "Set-Cookie: a=\x01z\r\n" + sized,
           ok + "A: b\r\n c\r\n" + sized, ok + "no header\r\n" + sized, ok + "A b: c\r\n" + sized,
           ok + "Content-Length : 2 \r\n\r\nok", ok + "Content-Length: 2, 2\r\n" + sized,
           ok + chunked + "2; a=b\r\nok\r\n0\r\n\r\n",
           ok + chunked + "02  \r\nok\r\n000 \r\nA b\r\n\r\n", ok + chunked + "1\no\n1\nk\n0\n\n",
           ok + "Content-Length: 7\r\n" + chunked + "2\r\nok\r\n0\r\n\r\n"}) {
    for (const size_t size : {1, 7, 1000}) EXPECT_EQ(parse_laxly(words, size), "200 ok") << words;
  }
  for (const Bytes& words : std::vector<Bytes>{
           ok + "Content-Length: 3\r\n" + sized, ok + "Content-Length: -2\r\n\r\nok",
           ok + "Content-Length:\r\n\r\nok", "HTTP/1.1 OK\r\n" + sized,
           ok + chunked + "1 1\r\nok\r\n0\r\n\r\n", ok + chunked + "1\r\nok\r\n0\r\n\r\n",
           ok + chunked + "1\r\no;k\r\n0\r\n\r\n", Bytes(70'000, '\n'), ok + Bytes(70'000, 'a')}) {
    for (const size_t size : {1, 7, 1000})
      EXPECT_EQ(parse_laxly(words, size), "error") << words.substr(0, 99);
  }
}

TEST(ContentCodings, AreUndoneWithinALimit) {
  const auto decoded = [](ByteView coding, ByteView hex, size_t most = 8) {
    return decode_content(fmt::format("Content-Encoding: {}\r\n", coding), from_hex(hex), most);
  };
  const std::pair<ByteView, Bytes> bodies[] = {
      {"GZIP", "1f8b08000000000002034b2c2828ca2f4b4d01001dd8577c08000000"},
      {"deflate", "789c4b2c2828ca2f4b4d01000f460362"},
      {"identity, deflate", "4b2c2828ca2f4b4d0100"},
      {"br", "1b0700f82500c290c86500"},
      {"gzip",
       "1f8b08000000000002034b2c280000cf706ec903000000"
       "1f8b08000000000002032bca2f4b4d0100a68d5c2405000000"}};
  for (const auto& [coding, hex] : bodies) {
    EXPECT_EQ(decoded(coding, hex).value_or("failed"), "approved") << coding;
    EXPECT_EQ(decoded(coding, hex, 7).error(), CodingFault::kTooLong) << coding;
    EXPECT_EQ(decoded(coding, hex.substr(0, hex.size() - 4)).error(), CodingFault::kDamaged)
        << coding;
  }
  EXPECT_EQ(decoded("deflate, gzip",
                    "1f8b0800000000000203ab98e3ada3a1714adfdb979181df8d390900bb24be0610000000", 99)
                .value_or("failed"),
            "approved");
  EXPECT_EQ(decoded("utf-8", "00").error(), CodingFault::kUnknown);
}

TEST(ContentCodings, ABodyThatIsFarLongerThanItsContentMayBeIsNotRead) {
  Bytes padded;
  for (int block = 0; block < 1000; ++block) padded += from_hex("000000ffff");
  padded += from_hex("4b2c2828ca2f4b4d0100");
  constexpr ByteView kHeaders = "Content-Encoding: deflate\r\n";
  EXPECT_EQ(decode_content(kHeaders, padded, 5000).value_or("failed"), "approved");
  EXPECT_FALSE(decode_content(kHeaders, padded, 8));
}

class PartnerClient : public test::LoopTest {
 protected:
  void send(Client::Reuse reuse, Duration timeout = 30s) {
    outcome.reset();
    const Bytes mark = fmt::format("request-{}", ++sent);
    client.send(
        {"POST", "http://" + acceptor->address(), "", mark}, timeout,
        [this](const Result<Response>& response) {
          outcome = response ? Bytes(response->body) : response.error().message;
        },
        {}, reuse);
  }
  void await_request() {
    ASSERT_TRUE(eventually(
        [&] { return !peers.empty() && peers.back().has_heard(fmt::format("request-{}", sent)); }));
  }
  void answer(ByteView headers = "") {
    await_request();
    peers.back().stream->write(
        fmt::format("HTTP/1.1 200 OK\r\n{}Content-Length: 2\r\n\r\nok", headers));
  }
  Bytes await_outcome() {
    EXPECT_TRUE(eventually([&] { return outcome.has_value(); }));
    return outcome.value_or("");
  }
  void exchange(ByteView headers = "") {
    send(Client::Reuse::kCautious);
    answer(headers);
    EXPECT_EQ(await_outcome(), "ok");
  }

  std::deque<test::RawPeer> peers;
  std::unique_ptr<net::Acceptor> acceptor = *net::Acceptor::open(
      loop, test::kAnyPort, {}, [this](auto stream) { peers.emplace_back(std::move(stream)); });
  RunningClock clock{loop};
  Client client{loop, {.clock = &clock}};
  int sent = 0;
  std::optional<Bytes> outcome;
};

TEST_F(PartnerClient, DoesNotUseAConnectionWhoseEndIsStillUnread) {
  exchange();
  peers.clear();
  std::this_thread::sleep_for(50ms);
  exchange();
}

TEST_F(PartnerClient, KeepsAConnectionButNotForAsLongAsItsServerSaysThatItWill) {
  exchange();
  run_for(20ms);
  exchange("Keep-Alive: timeout=1, max=9\r\n");
  EXPECT_EQ(peers.size(), 1u);
  run_for(600ms);
  exchange();
  EXPECT_EQ(peers.size(), 2u);
}

TEST_F(PartnerClient, SaysWhenAKeptConnectionClosedInPlaceOfAnAnswer) {
  exchange();
  for (const bool is_kept : {true, false}) {
    send(Client::Reuse::kAnyConnection);
    await_request();
    peers.clear();
    EXPECT_EQ(await_outcome() == Client::kClosedOnReuse, is_kept);
  }
}

TEST_F(PartnerClient, ReadsAnAnswerThatCameWhileItWasFrozen) {
  send(Client::Reuse::kCautious, 1s);
  answer();
  std::this_thread::sleep_for(1100ms);
  EXPECT_EQ(await_outcome(), "ok");
}

TEST_F(PartnerClient, DoesNotCountAFreezeBeforeTheRequestLeft) {
  send(Client::Reuse::kCautious, 1s);
  std::this_thread::sleep_for(1100ms);
  answer();
  EXPECT_EQ(await_outcome(), "ok");
}

TEST_F(PartnerClient, ConnectsPastAnAddressThatIsSilent) {
  // A listener whose queue is full drops every SYN.
  net::Endpoint silent = net::resolve_numbers({"127.0.0.1", 0}).value().front();
  const net::Descriptor listener = net::open_socket(AF_INET);
  ASSERT_EQ(::bind(listener.get(), silent.get(), silent.size), 0);
  ::listen(listener.get(), 0);
  ::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&silent.storage), &silent.size);
  std::vector<net::Descriptor> fillers(4);
  for (net::Descriptor& filler : fillers) {
    filler = net::open_socket(AF_INET);
    std::ignore = ::connect(filler.get(), silent.get(), silent.size);
  }
  run_for(20ms);

  const net::HostPort server = net::parse_address(acceptor->address()).value();
  net::Descriptor connected;
  const net::AddressRace race(
      loop, {silent, net::resolve_numbers(server).value().front()}, net::Party::kOrdinary,
      {[&](net::Descriptor socket, const net::Endpoint&) { connected = std::move(socket); },
       [](int) { ADD_FAILURE(); }});
  EXPECT_TRUE(eventually([&] { return connected && peers.size() == 1; }));
}

TEST_F(PartnerClient, TakesNoSurplusByteForTheNextResponse) {
  Client lenient(loop, {.connections = 1, .is_lenient = true});
  const auto get = [&] {
    lenient.send(
        {"GET", fmt::format("http://{}/request-{}", acceptor->address(), ++sent)}, 30s,
        [this](const Result<Response>& response) {
          outcome = response ? Bytes(response->body) : response.error().message;
        },
        {}, Client::Reuse::kAnyConnection);
  };
  const Bytes first = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nno";
  for (const ByteView when : {"while the next waits", "with the response", "later"}) {
    for (const Bytes& surplus : {Bytes("}"), Bytes("\r"), first, Bytes("\r\n")}) {
      SCOPED_TRACE(fmt::format("{}: {}", when, surplus));
      outcome.reset();
      get();
      await_request();
      const size_t connections = peers.size();
      if (when == "while the next waits") get();
      peers.back().stream->write(when == "later" ? first : first + surplus);
      EXPECT_EQ(await_outcome(), "no");
      outcome.reset();
      if (when == "later") {
        peers.back().stream->write(surplus);
        ASSERT_TRUE(eventually([&] { return peers.back().closed || surplus == "\r\n"; }));
      }
      if (when != "while the next waits") get();
      answer();
      ASSERT_EQ(await_outcome(), "ok");
      if (when == "later") continue;
      EXPECT_EQ(peers.size() == connections, surplus == "\r\n");
    }
  }
}

// The acceptor stands for the proxy, so none of the partner's addresses is dialled.
class ProxyTunnel : public PartnerClient {
 protected:
  test::RawPeer& await_connect(const std::string& host) {
    const auto names_it = [&](const auto& peer) { return peer.has_heard("CONNECT " + host); };
    EXPECT_TRUE(eventually([&] { return std::ranges::any_of(peers, names_it); }));
    return peers.at(std::ranges::find_if(peers, names_it) - peers.begin());
  }

  static void find_three(const net::HostPort& where, const net::Resolver::Done& done) {
    std::vector<net::Endpoint> all;
    for (const char* host : {"127.0.0.11", "127.0.0.12", "127.0.0.13"})
      all.push_back(net::resolve_numbers({host, where.port}).value().front());
    done(all);
  }

  test::RawPeer caller{net::dial_through(loop, {*net::parse_address(acceptor->address())},
                                         {"shop.test", 80}, find_three)};
};

TEST_F(ProxyTunnel, GoesOnPastAddressesThatAreRefusedOrSilentAndSendsOnlyOnce) {
  caller.stream->write("payment");
  await_connect("127.0.0.11:80").stream->write("HTTP/1.1 503 Unreachable\r\n\r\n");
  const test::RawPeer& silent = await_connect("127.0.0.12:80");
  test::RawPeer& open = await_connect("127.0.0.13:80");
  open.stream->write("HTTP/1.1 200 Established\r\n\r\nhello");
  EXPECT_TRUE(eventually(
      [&] { return open.has_heard("payment") && caller.heard == "hello" && silent.closed; }));
  EXPECT_EQ(std::ranges::count_if(peers, [](auto& peer) { return peer.has_heard("payment"); }), 1);
}

TEST_F(ProxyTunnel, FailsAsNeverOpenedOnceEveryAddressHas) {
  for (const char* host : {"127.0.0.11", "127.0.0.12", "127.0.0.13"})
    await_connect(host).stream->write("HTTP/1.1 403 Forbidden\r\n\r\n");
  EXPECT_TRUE(eventually([&] { return caller.closed; }));
  EXPECT_TRUE(caller.stream->has_never_opened());
}

}  // namespace
}  // namespace tercet::http
