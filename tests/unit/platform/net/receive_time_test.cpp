#include <thread>

#include "platform/net/acceptor.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/credentials.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

// Notes when the last bytes that it heard had arrived.
struct Stamper final : Stream::Reader {
  Stamper(Loop& loop, std::unique_ptr<Stream> given) : loop(loop), stream(std::move(given)) {
    stream->start(*this);
  }
  void on_bytes(ByteView bytes) override {
    heard += bytes.size();
    received_at = loop.received_at();
  }
  void on_error(ByteView) override {}

  Loop& loop;
  std::unique_ptr<Stream> stream;
  size_t heard = 0;
  RealTime received_at;
};

class ReceiveTime : public test::LoopTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    const TlsFiles files = *issue_certificate(folder.path(), "node", {"127.0.0.1"});
    const std::shared_ptr<Tls> tls = GetParam() ? *Tls::for_peers(files) : nullptr;
    acceptor = *Acceptor::open(loop, test::kAnyPort, {tls},
                               [this](auto stream) { server.emplace(loop, std::move(stream)); });
    std::unique_ptr<Stream> stream = dial(loop, *parse_address(acceptor->address()));
    client.emplace(loop, tls ? secure_as_client(loop, std::move(stream), *tls, "127.0.0.1")
                             : std::move(stream));
    client->stream->write("!");
    ASSERT_TRUE(eventually([&] { return server && server->heard == 1; }));
    // The kernel begins to stamp a little after it is asked to.
    ASSERT_TRUE(eventually([&] { return is_stamped(); }));
    server->heard = 0;
  }

  bool is_stamped() {
    const size_t before = server->heard;
    client->stream->write("!");
    std::this_thread::sleep_for(1ms);
    const RealTime unread_at = loop.now();
    return eventually([&] { return server->heard > before; }) && server->received_at < unread_at;
  }

  test::TemporaryFolder folder;
  std::unique_ptr<Acceptor> acceptor;
  std::optional<Stamper> server, client;
};

TEST_P(ReceiveTime, IsTheKernelsHoweverLongTheLoopWasBusy) {
  for (const auto& [from, to] : {std::pair(&*client, &*server), {&*server, &*client}}) {
    const size_t expected = to->heard + 9;
    from->stream->write("first");
    std::this_thread::sleep_for(5ms);
    const RealTime before_last = loop.now();
    from->stream->write("last");
    std::this_thread::sleep_for(100ms);
    const RealTime free_again = loop.now();
    ASSERT_TRUE(eventually([&, reader = to] { return reader->heard == expected; }));
    EXPECT_GE(to->received_at, before_last);
    EXPECT_LT(to->received_at, free_again);
  }
  const RealTime outside_a_callback = loop.now();
  EXPECT_GE(loop.received_at(), outside_a_callback);
}

TEST_P(ReceiveTime, TheLoopSaysThatItHasReadAllOnlyOnceItHas) {
  // More than a new connection's first read, and than its next few.
  client->stream->write(Bytes(30'000, 'x'));
  std::this_thread::sleep_for(20ms);
  const RealTime time = loop.now();
  EXPECT_FALSE(loop.has_read_until(time));
  ASSERT_TRUE(eventually([&] { return loop.has_read_until(time); }));
  EXPECT_EQ(server->heard, 30'000u);
}

INSTANTIATE_TEST_SUITE_P(PlainAndTls, ReceiveTime, testing::Bool());

}  // namespace
}  // namespace tercet::net
