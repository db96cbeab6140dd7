// What a client that has shown nothing can make a server's TLS hold.
#include <openssl/ssl.h>

#include <atomic>
#include <deque>

#include "common/base/aes_gcm.h"
#include "platform/http/server.h"
#include "platform/net/tcp_network.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/credentials.h"
#include "platform/tls/openssl.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::http {
namespace {

using test::RawPeer;

// OpenSSL's client, whose bytes the test sends as it pleases.
struct HandClient {
  HandClient(net::EventLoop& loop, const Address& address) : line(loop, address) {
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(ssl.get());
  }

  // Takes in what has come, and returns what it would send.
  Bytes step() {
    const Bytes heard = std::exchange(line.heard, {});
    BIO_write(SSL_get_rbio(ssl.get()), heard.data(), static_cast<int>(heard.size()));
    SSL_do_handshake(ssl.get());
    Bytes part(4096, '\0');
    for (int size; (size = SSL_read(ssl.get(), part.data(), 4096)) > 0;) read.append(part, 0, size);
    Bytes out(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), out.data(), static_cast<int>(out.size()));
    return out;
  }
  Bytes seal(ByteView text) {
    SSL_write(ssl.get(), text.data(), static_cast<int>(text.size()));
    return step();
  }
  Bytes ask_for_new_key(int whether = SSL_KEY_UPDATE_REQUESTED) {
    SSL_key_update(ssl.get(), whether);
    return step();
  }

  RawPeer line;
  net::Owned<SSL_CTX, SSL_CTX_free> context{SSL_CTX_new(TLS_client_method())};
  net::Owned<SSL, SSL_free> ssl{SSL_new(context.get())};
  Bytes read;
};

// Each byte in a handshake record of its own.
Bytes crumble(ByteView message) {
  Bytes records;
  for (const char byte : message) records += Bytes{22, 3, 1, 0, 1, byte};
  return records;
}

constexpr ByteView kStartOfHugeHello{"\x01\x02\x01\x00\x03", 5};

class TlsLimits : public test::LoopTest {
 protected:
  void serve(Limits limits = {}) {
    server = *Server::listen(
        loop, test::kAnyPort,
        {.limits = limits, .tls = *net::Tls::for_server({{}, own.certificate, own.key})},
        [this](const Request&, const Responder& back) {
          back.send({.status = 200, .body = reply});
        });
  }
  HandClient& shake_hands(const std::function<void(SSL*)>& prepare = nullptr) {
    HandClient& client = clients.emplace_back(loop, server->address());
    if (prepare) prepare(client.ssl.get());
    EXPECT_TRUE(eventually([&] {
      client.line.stream->write(client.step());
      return SSL_is_init_finished(client.ssl.get());
    }));
    return client;
  }
  bool is_answered(HandClient& client) {
    client.read.clear();
    return eventually([&] {
             client.line.stream->write(client.step());
             return client.read.ends_with("done") || client.line.closed;
           }) &&
           !client.line.closed;
  }
  bool is_served(HandClient& client) {
    client.line.stream->write(client.seal("GET / HTTP/1.1\r\n\r\n"));
    return is_answered(client);
  }
  // Well before a client that has asked for nothing is closed anyway.
  bool soon(const std::function<bool()>& condition) { return loop.run_until(condition, 8s); }

  const test::TemporaryFolder folder;
  const net::TlsFiles own = *net::issue_certificate(folder.path(), "own", {"127.0.0.1"});
  Bytes reply = "done";
  std::unique_ptr<Server> server;
  std::deque<HandClient> clients;
};

// The parameter is the one cipher that the client offers, which decides who opens its records.
class TlsRecords : public TlsLimits, public testing::WithParamInterface<const char*> {
 protected:
  HandClient& shake_hands(uint8_t longest_record = TLSEXT_max_fragment_length_DISABLED) {
    return TlsLimits::shake_hands([&](SSL* session) {
      EXPECT_TRUE(SSL_set_ciphersuites(session, GetParam()));
      EXPECT_TRUE(SSL_set_tlsext_max_fragment_length(session, longest_record));
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Ciphers, TlsRecords,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"));

TEST_P(TlsRecords, AClientThatKeepsAskingForNewKeysAndNothingElseIsClosed) {
  serve();
  HandClient& client = shake_hands();
  for (int asked = 0; asked < 1000; ++asked) client.line.stream->write(client.ask_for_new_key());
  EXPECT_TRUE(soon([&] { return client.line.closed; }));
}

TEST_P(TlsRecords, SoIsOneThatKeepsChangingItsOwnKey) {
  serve();
  HandClient& client = shake_hands();
  for (int changed = 0; changed < 5000; ++changed) {
    client.line.stream->write(client.ask_for_new_key(SSL_KEY_UPDATE_NOT_REQUESTED));
  }
  EXPECT_TRUE(soon([&] { return client.line.closed; }));
}

TEST_P(TlsRecords, AClientMayAskForANewKeyWithEveryRequest) {
  serve();
  HandClient& client = shake_hands();
  for (int asked = 0; asked < 200; ++asked) {
    client.line.stream->write(client.ask_for_new_key());
    ASSERT_TRUE(is_served(client));
  }
}

TEST_P(TlsRecords, AClientThatAsksForANewKeyGetsOneAheadOfItsReply) {
  serve();
  HandClient& client = shake_hands();
  int new_keys = 0;
  SSL_set_msg_callback_arg(client.ssl.get(), &new_keys);
  SSL_set_msg_callback(client.ssl.get(), [](int is_sent, int, int type, const void* message, size_t,
                                            SSL*, void* count) {
    *static_cast<int*>(count) += !is_sent && type == SSL3_RT_HANDSHAKE &&
                                 *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE;
  });
  client.line.stream->write(client.ask_for_new_key(SSL_KEY_UPDATE_NOT_REQUESTED));
  ASSERT_TRUE(is_served(client));
  EXPECT_EQ(new_keys, 0);
  client.line.stream->write(client.ask_for_new_key());
  ASSERT_TRUE(is_served(client));
  ASSERT_TRUE(is_served(client));
  EXPECT_EQ(new_keys, 1);
}

TEST_P(TlsRecords, AClientThatAsksForShortRecordsGetsThem) {
  reply = Bytes(3000, 'x') + "done";
  serve();
  EXPECT_TRUE(is_served(shake_hands(TLSEXT_max_fragment_length_512)));
}

TEST_P(TlsRecords, AClientMayPadItsRecords) {
  serve();
  HandClient& client = shake_hands();
  ASSERT_TRUE(SSL_set_block_padding(client.ssl.get(), 16 << 10));
  EXPECT_TRUE(is_served(client));
}

TEST_F(TlsLimits, AHelloThatClaimsToBeHugeIsRefusedHoweverItIsCutUp) {
  serve();
  const auto links =
      *net::TcpNetwork(loop, {.tls = *net::Tls::for_peers(own)}).listen(test::kAnyPort, [](auto) {
        ADD_FAILURE();
      });
  for (const Address& port : {server->address(), links->address()}) {
    const Bytes whole = Bytes{22, 3, 1, 0, 5} + Bytes(kStartOfHugeHello);
    for (const Bytes& words : {whole, crumble(kStartOfHugeHello)}) {
      const RawPeer peer(loop, port, words);
      EXPECT_TRUE(soon([&] { return peer.closed; }));
    }
  }
}

TEST_F(TlsLimits, SoIsTheSecondHelloOfAClientThatWasToldToTryAgain) {
  serve();
  HandClient& client = clients.emplace_back(loop, server->address());
  // Its one key is made out to be of a group that the server does not know.
  ASSERT_TRUE(SSL_set1_groups_list(client.ssl.get(), "X25519:P-256"));
  Bytes hello = client.step();
  hello.at(hello.rfind(ByteView("\x00\x1d\x00\x17", 4))) = 9;
  hello.at(hello.rfind(ByteView("\x00\x1d\x00\x20", 4))) = 9;
  client.line.stream->write(hello);
  ASSERT_TRUE(eventually([&] { return !client.line.heard.empty(); }));
  ASSERT_EQ(client.line.heard[0], 22) << "It is no alert";
  client.line.stream->write(Bytes{20, 3, 3, 0, 1, 1, 22, 3, 3, 0, 5} + Bytes(kStartOfHugeHello));
  EXPECT_TRUE(soon([&] { return client.line.closed; }));
}

TEST_F(TlsLimits, AnHonestHelloMayComeInCrumbs) {
  serve();
  HandClient& client = clients.emplace_back(loop, server->address());
  for (const char byte : crumble(client.step().substr(5))) {
    client.line.stream->write(Bytes(1, byte));
    run_for(10us);
  }
  ASSERT_TRUE(eventually([&] {
    client.line.stream->write(client.step());
    return SSL_is_init_finished(client.ssl.get());
  }));
  EXPECT_TRUE(is_served(client));
}

TEST_F(TlsLimits, AClientThatSaysFarewellInTheHandshakeIsClosed) {
  serve();
  HandClient& client = clients.emplace_back(loop, server->address());
  SSL_set_max_proto_version(client.ssl.get(), TLS1_2_VERSION);
  client.line.stream->write(client.step() + Bytes{21, 3, 3, 0, 2, 1, 0});
  EXPECT_TRUE(soon([&] { return client.line.closed; }));
}

TEST_F(TlsLimits, HandshakesThatAreLeftHalfDoneCountAsBuffered) {
  constexpr size_t kBudget = 512 << 10;
  serve({.buffered_bytes = kBudget});
  for (int each = 0; each < 30; ++each) {
    HandClient& client = clients.emplace_back(loop, server->address());
    client.line.stream->write(client.step());
  }
  EXPECT_TRUE(soon([&] { return server->counters().evicted >= 20; }));
  EXPECT_LE(server->counters().buffered_bytes, kBudget);
  EXPECT_TRUE(is_served(shake_hands()));
}

TEST_F(TlsLimits, AServerHasASessionOfOpenSslOnlyWhileItNeedsOne) {
  static std::atomic<int> sessions;
  const int counter = SSL_get_ex_new_index(
      0, nullptr, [](void*, void*, CRYPTO_EX_DATA*, int, long, void*) { ++sessions; }, nullptr,
      [](void*, void*, CRYPTO_EX_DATA*, int, long, void*) { --sessions; });
  sessions = 0;
  serve();
  const RawPeer silent(loop, server->address());
  ASSERT_TRUE(eventually([&] { return server->counters().connections == 1; }));
  EXPECT_EQ(sessions, 0);
  EXPECT_TRUE(is_served(shake_hands()));
  EXPECT_EQ(sessions, AesGcm::can_be_fast() ? 1 : 2);  // One is the client's.
  CRYPTO_free_ex_index(CRYPTO_EX_INDEX_SSL, counter);
}

TEST_P(TlsRecords, ARecordThatHasComeInPartCountsAsBuffered) {
  serve();
  HandClient& client = shake_hands();
  ASSERT_TRUE(is_served(client));
  EXPECT_EQ(server->counters().buffered_bytes, 0u);
  const Bytes record = client.seal("GET / HTTP/1.1\r\n\r\n");
  client.line.stream->write(record.substr(0, 5));
  EXPECT_TRUE(soon([&] { return server->counters().buffered_bytes >= 16 << 10; }));
  client.line.stream->write(record.substr(5));
  EXPECT_TRUE(is_answered(client));
  EXPECT_EQ(server->counters().buffered_bytes, 0u);
}

TEST_F(TlsLimits, AClientGetsTheCheapestCipherThatItsProcessorSuits) {
  serve();
  const auto chosen_from = [&](const char* offered) {
    const HandClient& client =
        shake_hands([&](SSL* session) { EXPECT_TRUE(SSL_set_ciphersuites(session, offered)); });
    return Bytes(SSL_get_cipher_name(client.ssl.get()));
  };
  EXPECT_EQ(chosen_from("TLS_AES_256_GCM_SHA384:TLS_AES_128_GCM_SHA256"), "TLS_AES_128_GCM_SHA256");
  EXPECT_EQ(chosen_from("TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256"),
            "TLS_CHACHA20_POLY1305_SHA256");
}

TEST_F(TlsLimits, AStrangerCannotAskForADearKeyExchange) {
  serve();
  HandClient client(loop, server->address());
  ASSERT_EQ(SSL_set1_groups_list(client.ssl.get(), "ffdhe8192"), 1);
  ASSERT_EQ(SSL_set_min_proto_version(client.ssl.get(), TLS1_3_VERSION), 1);
  client.line.stream->write(client.step());
  ASSERT_TRUE(eventually([&] { return client.line.closed; }));
  EXPECT_LT(client.line.heard.size(), 100u);  // Only an alert.
}

TEST_F(TlsLimits, OurOwnClientsAskForTheCheapestKeyExchangeWhateverTheSystemPrefers) {
  serve();
  const std::shared_ptr<net::Tls> tls = *net::Tls::for_client({});
  const RawPeer peer(net::secure_as_client(
      loop, net::dial(loop, *net::parse_address(server->address())), *tls, "localhost"));
  ASSERT_TRUE(eventually([&] { return peer.closed; }));  // It does not trust the certificate.
  EXPECT_EQ(SSL_get_negotiated_group(peer.stream->tls_session()), NID_X25519);
}

}  // namespace
}  // namespace tercet::http
