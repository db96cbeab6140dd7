#include "platform/net/accept_queue.h"

#include <fcntl.h>

#include <deque>

#include "platform/net/acceptor.h"
#include "platform/net/dial_filter.h"
#include "support/loop_test.h"

namespace tercet::net {
namespace {

TEST(AcceptQueue, IsLeftAloneWhileItsConnectionsHardlyWaitOrAreFew) {
  EXPECT_EQ((AcceptQueue{.length = 3000}).limit_after(200ms), std::nullopt);
  EXPECT_EQ((AcceptQueue{.length = 5}).limit_after(10s), std::nullopt);
}

TEST(AcceptQueue, IsCutToWhatIsTakenInTheAimedWait) {
  EXPECT_EQ((AcceptQueue{.length = 3000}).limit_after(600ms), 500u);
  EXPECT_EQ((AcceptQueue{.length = 100}).limit_after(10s), AcceptQueue::kShortest);
}

TEST(AcceptQueue, AShortOneThatIsFullFollowsTheAcceptorsPace) {
  const AcceptQueue full{.length = 40, .limit = 40};
  EXPECT_EQ(full.limit_after(200ms), 20u);
  EXPECT_EQ(full.limit_after(8ms), 500u);
  EXPECT_EQ(full.limit_after(0ms), 4000u);
}

class ListeningSocket : public test::LoopTest {
 protected:
  AcceptQueue queue() const { return AcceptQueue::of(port.socket); }
  void dial(size_t count) {
    while (count-- > 0) clients.emplace_back(loop, port.address);
  }

  Acceptor::Port port = *Acceptor::listen(test::kAnyPort, 0);
  std::vector<std::unique_ptr<Stream>> accepted;
  Acceptor acceptor{loop,
                    Descriptor(::fcntl(port.socket.get(), F_DUPFD_CLOEXEC, 0)),
                    port.address,
                    {},
                    [this](std::unique_ptr<Stream> stream) {
                      stream->set_reading(false);
                      accepted.push_back(std::move(stream));
                    }};
  std::deque<test::RawPeer> clients;
};

TEST_F(ListeningSocket, AQueueThatAStallLeftIsCutAndLaterRestored) {
  const uint32_t usual = queue().limit;
  acceptor.set_accepting(false);
  dial(90);
  ASSERT_TRUE(eventually([&] { return queue().length == 90; }));
  run_for(AcceptQueue::kLongestWait + 50ms);
  acceptor.set_accepting(true);
  ASSERT_TRUE(eventually([&] { return !accepted.empty(); }));
  EXPECT_LE(queue().limit, 32u);
  ASSERT_TRUE(eventually([&] { return accepted.size() == 90; }));
  EXPECT_TRUE(eventually([&] { return queue().limit == usual; }));
}

TEST_F(ListeningSocket, DialsAreIgnoredOnlyFromTheSourcesNamedAndOnlyForAsLong) {
  const auto source_at = [](uint32_t address) {
    return ClientSource{uint64_t{htonl(address)} << 32};
  };
  ignore_dials(port.socket, {source_at(INADDR_LOOPBACK + 1)});
  dial(1);
  ASSERT_TRUE(eventually([&] { return accepted.size() == 1; }));
  ASSERT_EQ(accepted[0]->source, source_at(INADDR_LOOPBACK));

  ignore_dials(port.socket, {source_at(INADDR_LOOPBACK + 1), accepted[0]->source});
  dial(1);
  ASSERT_TRUE(eventually([&] { return queue().dropped > 0; }));
  EXPECT_EQ(accepted.size() + queue().length, 1u);

  ignore_dials(port.socket, {});
  EXPECT_TRUE(eventually([&] { return accepted.size() == 2; }));
}

TEST_F(ListeningSocket, TooManySourcesToNameHaveNoOtherIgnored) {
  const ClientSource own{uint64_t{htonl(INADDR_LOOPBACK)} << 32};
  std::set<ClientSource> sources;
  for (uint64_t each = 0; each < 10 * kMostIgnoredSources; ++each)
    sources.insert(ClientSource{static_cast<uint64_t>(own) + 1 + each});
  ignore_dials(port.socket, sources);
  dial(1);
  ASSERT_TRUE(eventually([&] { return accepted.size() == 1; }));
  sources.insert(own);
  ignore_dials(port.socket, sources);
  dial(1);
  EXPECT_TRUE(eventually([&] { return queue().dropped > 0; }));
}

TEST_F(ListeningSocket, DialsThatFindTheQueueFullAreCounted) {
  acceptor.set_accepting(false);
  ::listen(port.socket.get(), 4);
  dial(20);
  EXPECT_TRUE(eventually([&] { return queue().dropped >= 15; }));
}

}  // namespace
}  // namespace tercet::net
