#include "platform/tls/record_layer.h"

#include <openssl/ssl.h>

#include "platform/net/acceptor.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/credentials.h"
#include "support/hand_sealer.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

Bytes pattern(size_t size) {
  Bytes bytes(size, '\0');
  for (size_t at = 0; at < size; at += 3) bytes[at] = static_cast<char>(at / 3);
  return bytes;
}

class RecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!AesGcm::can_be_fast()) GTEST_SKIP() << "OpenSSL keeps the records on this machine";
    sender.emplace(kOne, kOther);
    restart_receiver();
  }
  void restart_receiver() { receiver.emplace(kOther, kOne); }
  Bytes seal(ByteView head, ByteView body = {}) {
    Bytes out;
    sender->seal(head, body, out);
    return out;
  }
  RecordLayer::Opened open(ByteView bytes) { return receiver->open(bytes, room); }

  const Bytes kOne = Bytes(32, '1');
  const Bytes kOther = Bytes(32, '2');
  std::optional<RecordLayer> sender;
  std::optional<RecordLayer> receiver;
  Bytes room;
};

TEST_F(RecordLayerTest, OpensRecordsHoweverTheyAreCut) {
  const Bytes body = pattern(40'000);
  Bytes wire = seal("head", body);
  wire += seal(Bytes(3, '\0'));
  sender->seal_farewell(wire);
  for (const size_t piece : {1, 4, 5, 6, 1000, 16'406, 100'000}) {
    restart_receiver();
    Bytes heard;
    RecordLayer::Opened opened;
    for (size_t at = 0; at < wire.size(); at += piece) {
      ASSERT_FALSE(opened.ended);
      opened = open(ByteView(wire).substr(at, piece));
      ASSERT_EQ(opened.failure, "");
      heard += opened.plaintext;
    }
    EXPECT_TRUE(opened.ended);
    EXPECT_TRUE(heard == "head" + body + Bytes(3, '\0')) << piece;
  }
}

TEST_F(RecordLayerTest, GivesNothingOfARecordWithAnyBitFlipped) {
  const Bytes first = seal("first");
  const Bytes second = seal("second");
  for (size_t bit = 0; bit < 8 * second.size(); ++bit) {
    restart_receiver();
    Bytes damaged = second;
    damaged[bit / 8] ^= 1 << bit % 8;
    // A record that claims to be longer is refused only once that much has come.
    const RecordLayer::Opened opened = open(first + damaged + Bytes(20'000, 'x'));
    EXPECT_EQ(opened.plaintext, "first");
    EXPECT_NE(opened.failure, "");
  }
}

TEST_F(RecordLayerTest, RefusesARecordThatIsRepeatedSkippedOrReflected) {
  const Bytes first = seal("first");
  const Bytes second = seal("second");
  EXPECT_NE(open(first + first).failure, "");
  restart_receiver();
  EXPECT_NE(open(second).failure, "");
  EXPECT_NE(sender->open(first, room).failure, "");
}

TEST_F(RecordLayerTest, TakesANewKeyBeforeTheOldOneWearsOut) {
  const size_t usual_size = seal("x").size();
  sender.emplace(kOne, kOther);
  for (uint64_t record = 0; record <= 2 * RecordLayer::kRecordsPerKey; ++record) {
    const Bytes wire = seal("x");
    const bool has_new_key = record > 0 && record % RecordLayer::kRecordsPerKey == 0;
    ASSERT_EQ(wire.size() > usual_size, has_new_key) << record;
    ASSERT_EQ(open(wire).plaintext, "x") << record;
  }
}

using test::HandSealer;

constexpr char kAlert = 21, kHandshake = 22, kData = 23;
constexpr ByteView kAsksForNewKey{"\x18\x00\x00\x01\x01", 5};

TEST_F(RecordLayerTest, ARequestForANewKeyMayComeInPiecesAndIsAnsweredOnce) {
  HandSealer client(kOne);
  for (int asked = 0; asked < 3; ++asked) {
    for (const char byte : kAsksForNewKey)
      ASSERT_EQ(open(client.seal({&byte, 1}, kHandshake)).failure, "");
    client.renew();
  }
  EXPECT_EQ(open(client.seal("request", kData)).plaintext, "request");

  Bytes wire;
  receiver->seal("reply", {}, wire);
  HandSealer server(kOther);
  Bytes expected = server.seal({"\x18\x00\x00\x01\x00", 5}, kHandshake);
  server.renew();
  EXPECT_EQ(wire, expected + server.seal("reply", kData));
}

TEST_F(RecordLayerTest, RefusesWhatTlsForbidsAfterAHandshake) {
  const Bytes asks(kAsksForNewKey);
  const std::vector<std::vector<std::pair<Bytes, char>>> cases = {
      {{asks + asks, kHandshake}},
      {{asks.substr(0, 2), kHandshake}, {"data", kData}},
      {{asks.substr(0, 4) + '\2', kHandshake}},
      {{"", kHandshake}},
      {{Bytes{4, 0, 0, 0}, kHandshake}},
      {{"\1", 20}},
      {{"", 0}},
      {{Bytes{2, 40}, kAlert}},
      {{Bytes{1, 90}, kAlert}, {Bytes{1, 90}, kAlert}},
      {{asks.substr(0, 2), kHandshake}, {Bytes{1, 0}, kAlert}},
      {{Bytes{1, 0, 1, 0}, kAlert}},
      {{Bytes((16 << 10) + 1, 'x'), kData}}};
  for (const auto& records : cases) {
    restart_receiver();
    HandSealer client(kOne);
    Bytes wire;
    for (const auto& [text, content] : records) wire += client.seal(text, content);
    const RecordLayer::Opened opened = open(wire);
    EXPECT_NE(opened.failure, "") << &records - cases.data();
    EXPECT_EQ(opened.plaintext, "");
  }
}

TEST_F(RecordLayerTest, AllowsOnlyAFewRecordsInARowWithoutData) {
  HandSealer client(kOne);
  const auto send_empty_ones = [&] {
    for (unsigned sent = 0; sent < RecordLayer::kMostRecordsWithoutData; ++sent)
      ASSERT_EQ(open(client.seal("", kData)).failure, "");
  };
  send_empty_ones();
  EXPECT_EQ(open(client.seal("x", kData)).plaintext, "x");
  send_empty_ones();
  EXPECT_NE(open(client.seal("", kData)).failure, "");
}

TEST_F(RecordLayerTest, TakesJavasFarewell) {
  HandSealer client(kOne);
  Bytes wire = client.seal(Bytes{1, 90}, kAlert);
  wire += client.seal(Bytes{1, 0}, kAlert);
  const RecordLayer::Opened opened = open(wire);
  EXPECT_TRUE(opened.ended);
  EXPECT_EQ(opened.failure, "");
}

// The parameter says whether the client's records are ours. The other end's are OpenSSL's.
class BesideOpenSsl : public test::LoopTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AsServerAndAsClient, BesideOpenSsl, testing::Bool());

TEST_P(BesideOpenSsl, EachUnderstandsTheOthersRecordsNewKeysAndFarewell) {
  const test::TemporaryFolder folder;
  const TlsFiles files = *issue_certificate(folder.path(), "node", {"127.0.0.1"});
  const auto for_client = *(GetParam() ? Tls::for_peers(files) : Tls::for_client(files));
  const auto for_server = *Tls::for_server(files);
  // With no log of the keys, OpenSSL keeps the records.
  if (GetParam()) SSL_CTX_set_keylog_callback(for_server->context(), nullptr);
  std::optional<test::RawPeer> server;
  const auto acceptor = *Acceptor::open(loop, test::kAnyPort, {for_server},
                                        [&](auto stream) { server.emplace(std::move(stream)); });
  test::RawPeer client(secure_as_client(loop, dial(loop, *parse_address(acceptor->address())),
                                        *for_client, "127.0.0.1"));

  const Bytes text = pattern(300'000);
  client.stream->write("early", text);
  ASSERT_TRUE(eventually([&] { return server && server->heard == "early" + text; }));
  test::RawPeer& ours = GetParam() ? client : *server;
  test::RawPeer& theirs = GetParam() ? *server : client;
  theirs.heard.clear();
  for (uint64_t record = 0; record < RecordLayer::kRecordsPerKey; ++record) ours.stream->write("x");
  ASSERT_TRUE(eventually([&] { return theirs.heard.size() == RecordLayer::kRecordsPerKey; }));

  client.heard.clear();
  server->stream->write(text);
  server->stream->finish();
  ASSERT_TRUE(eventually([&] { return client.closed; }));
  EXPECT_TRUE(client.heard == text);
}

}  // namespace
}  // namespace tercet::net
