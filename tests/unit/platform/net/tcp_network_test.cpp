#include <random>

#include "link_test.h"
#include "platform/tls/credentials.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

using testing::ElementsAre;

NodeIdentity identity_of(const std::string& name) {
  return {name.starts_with('h') ? Role::kHost : Role::kGateway, name, "m1", {7, 4096, 0, 2}};
}

TlsFiles certify(const test::TemporaryFolder& cluster, const std::string& name) {
  TlsFiles files = certificate_files(cluster.path(), name);
  EXPECT_TRUE(certify_node(cluster.path(), identity_of(name), {}, files));
  return files;
}

std::shared_ptr<Tls> peer_of(const test::TemporaryFolder& cluster, const std::string& name) {
  return *Tls::for_peers(certify(cluster, name));
}

class EitherLinkTest : public LinkTest, public testing::WithParamInterface<bool> {
 protected:
  TcpNetwork::Options node(const std::string& name) {
    return {name, GetParam() ? peer_of(cluster, name) : nullptr};
  }
  test::TemporaryFolder cluster;
};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, EitherLinkTest, testing::Bool());

TEST_P(EitherLinkTest, MessagesOfEverySizeArriveWholeAndInOrder) {
  std::mt19937 random(1);
  std::vector<Bytes> messages = {"", loop.random_bytes(9 << 20), ""};
  while (messages.size() < 500)
    messages.push_back(loop.random_bytes(random() % (2 << random() % 17)));

  listen(node("h1"));
  LinkEnd dialler(connect(node("g1")));
  for (const Bytes& message : messages) dialler.link->send(message);
  ASSERT_TRUE(await_accepted());
  for (const Bytes& message : messages) accepted[0].link->send(message);

  ASSERT_TRUE(await_heard(accepted[0], messages.size()));
  ASSERT_TRUE(await_heard(dialler, messages.size()));
  EXPECT_TRUE(accepted[0].heard == messages);
  EXPECT_TRUE(dialler.heard == messages);
  EXPECT_EQ(dialler.link->backlog(), 0);
}

TEST_P(EitherLinkTest, ALinkIsAcknowledgedOnceThePeersKernelHasAllThatWasSent) {
  listen(node("h1"));
  LinkEnd dialler(connect(node("g1")));
  dialler.link->send("unanswered");
  EXPECT_FALSE(dialler.link->is_acknowledged());
  EXPECT_TRUE(eventually([&] { return dialler.link->is_acknowledged(); }));
  dialler.link->send(Bytes(8 << 20, 'x'));
  EXPECT_TRUE(dialler.link->is_acknowledged()) << "What was only just sent is not overdue.";
}

TEST_P(EitherLinkTest, AMessageThatIsTooLongCostsItsLinkAndNoMore) {
  listen(node("h1"));
  LinkEnd dialler(connect(node("g1")));
  ASSERT_TRUE(await_accepted());
  dialler.link->send(Bytes(Link::kMaxMessage + 1, 'x'));
  dialler.link->send("after the gap");
  EXPECT_FALSE(dialler.closed);
  ASSERT_TRUE(eventually([&] { return dialler.closed && accepted[0].closed; }));
  EXPECT_THAT(accepted[0].heard, ElementsAre());
}

TEST_P(EitherLinkTest, ThePeerHearsTheLastMessageAndThenTheClose) {
  listen(node("h1"));
  LinkEnd dialler(connect(node("g1")));
  ASSERT_TRUE(await_accepted());
  accepted[0].link->send("goodbye");
  accepted[0].link.reset();
  for (int unheard = 0; unheard < 3; ++unheard) dialler.link->send("too late");
  ASSERT_TRUE(eventually([&] { return dialler.closed; }));
  EXPECT_THAT(dialler.heard, ElementsAre("goodbye"));
  EXPECT_FALSE(accepted[0].closed);
}

TEST_P(EitherLinkTest, OfMessagesThatAreReadTogetherOnlyTheNewestIsDatedExactly) {
  listen(node("h1"));
  std::unique_ptr<Link> link = connect(node("g1"));
  std::vector<std::optional<RealTime>> after;
  link->start({[&](SharedBytes) { after.push_back(loop.received_after()); }, [] {}});
  ASSERT_TRUE(await_accepted());
  const RealTime looked = loop.now();
  ASSERT_TRUE(eventually([&] { return loop.has_read_until(looked); }));

  const RealTime sent = loop.now();
  for (const char* message : {"older", "newest"}) accepted[0].link->send(message);
  ASSERT_TRUE(eventually([&] { return after.size() == 2; }));
  EXPECT_THAT(after,
              ElementsAre(testing::Optional(testing::AllOf(testing::Ge(looked), testing::Le(sent))),
                          std::nullopt));
  EXPECT_FALSE(loop.received_after());
}

TEST_P(EitherLinkTest, ALinkMayBeDestroyedInsideItsOwnCallback) {
  listen(node("h1"));
  std::unique_ptr<Link> link = connect(node("g1"));
  int heard = 0;
  link->start({[&](SharedBytes) {
                 link.reset();
                 ++heard;
               },
               [] { ADD_FAILURE(); }});
  ASSERT_TRUE(await_accepted());
  accepted[0].link->send("one");
  accepted[0].link->send("two");
  ASSERT_TRUE(eventually([&] { return accepted[0].closed; }));
  EXPECT_EQ(heard, 1);
}

TEST_F(LinkTest, AFailureToConnectIsAClose) {
  for (const Address& address : {Address(test::kClosedPort), Address("not an address")}) {
    LinkEnd dialler(TcpNetwork(loop, {}).connect(address, anybody));
    dialler.link->send("hello");
    EXPECT_FALSE(dialler.closed);
    EXPECT_TRUE(eventually([&] { return dialler.closed; })) << address;
  }
}

TEST_F(LinkTest, AHostMayBeDialledByName) {
  listen();
  const HostPort named{"localhost", parse_address(listener->address())->port};
  LinkEnd dialler(TcpNetwork(loop, {}).connect(named.address(), anybody));
  EXPECT_TRUE(await_accepted());
}

TEST_F(LinkTest, APortThatIsTakenIsRefused) {
  listen();
  EXPECT_FALSE(TcpNetwork(loop, {}).listen(listener->address(), nullptr));
}

TEST_F(LinkTest, StrangersAndOtherVersionsAreNeverHandedOver) {
  listen();
  for (const Bytes& words :
       {Bytes("GET / HTTP/1.1\r\n"), Bytes("tercet-link 2 g1\n"), Bytes(999, 'x')}) {
    test::RawPeer stranger(loop, listener->address(), words);
    EXPECT_TRUE(eventually([&] { return stranger.closed; }));
  }
  EXPECT_TRUE(accepted.empty());
}

TEST_F(LinkTest, AnAbsurdLengthClosesTheLink) {
  listen();
  test::RawPeer liar(loop, listener->address(), "tercet-link 1 g1\n\xff\xff\xff\xff");
  ASSERT_TRUE(eventually([&] { return liar.closed; }));
  EXPECT_TRUE(accepted.at(0).closed);
}

TEST_F(LinkTest, OnlyTheClustersOwnCertificatesAreLetIn) {
  const test::TemporaryFolder ours, theirs;
  listen({.tls = peer_of(ours, "h1")});
  const TlsFiles foreign = certify(theirs, "g1");
  const std::filesystem::path authority = certificate_files(ours.path(), "h1").authority;

  const std::shared_ptr<Tls> impostors[] = {
      nullptr, *Tls::for_peers(*issue_certificate(ours.path(), "no-node", {})),
      *Tls::for_peers({authority, foreign.certificate, foreign.key}), [&] {
        const std::shared_ptr<Tls> anonymous = *Tls::for_client({authority});
        return std::make_shared<Tls>(std::shared_ptr<ssl_ctx_st>(anonymous, anonymous->context()),
                                     false);
      }()};
  for (const auto& tls : impostors) {
    LinkEnd impostor(connect({.tls = tls}));
    impostor.link->send("let me in");
    EXPECT_TRUE(eventually([&] { return impostor.closed; }));
  }
  EXPECT_TRUE(accepted.empty());
}

TEST_F(LinkTest, ADiallerSaysNothingToAListenerOfAnotherCluster) {
  const test::TemporaryFolder ours, theirs;
  const TlsFiles own = certify(ours, "g1");
  const TlsFiles foreign = certify(theirs, "h1");
  listen({.tls = *Tls::for_peers({own.authority, foreign.certificate, foreign.key})});
  LinkEnd dialler(connect({.tls = *Tls::for_peers(own)}));
  EXPECT_TRUE(eventually([&] { return dialler.closed; }));
  EXPECT_TRUE(accepted.empty());
}

TEST_F(LinkTest, EachEndKnowsWhoTheOtherIs) {
  const test::TemporaryFolder ours;
  listen({.tls = peer_of(ours, "g1")});
  LinkEnd dialler(connect({.name = "g2", .tls = peer_of(ours, "h1")}));
  ASSERT_TRUE(await_accepted());
  EXPECT_THAT(accepted[0].link->peer(), testing::Pointee(identity_of("h1")));
  EXPECT_THAT(dialler.link->peer(), testing::Pointee(identity_of("g1")));
}

TEST_F(LinkTest, ADiallerSaysNothingToAnotherNodeThanItMeant) {
  const test::TemporaryFolder ours;
  listen({.tls = peer_of(ours, "h1")});
  for (const PeerCheck& meant : {the_node(Role::kHost, "h2"), any_node(Role::kGateway)}) {
    LinkEnd dialler(connect({.tls = peer_of(ours, "g1")}, meant));
    dialler.link->send("a secret");
    EXPECT_TRUE(eventually([&] { return dialler.closed; }));
  }
  EXPECT_TRUE(accepted.empty());
}

TEST(CredentialsTest, OnlyTheirOwnerMayReadThem) {
  using std::filesystem::perms;
  const test::TemporaryFolder parent;
  ASSERT_TRUE(issue_certificate(parent.path() / "tls", "h1", {"127.0.0.1", "::1", "example.org"}));
  int entries = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(parent.path())) {
    EXPECT_EQ(entry.status().permissions() & (perms::group_all | perms::others_all), perms::none);
    ++entries;
  }
  EXPECT_EQ(entries, 5);
}

TEST(AddressTest, OnlyLoopbackIsLoopback) {
  for (const char* address : {"127.0.0.1:1", "127.9.9.9:0", "[::1]:80", "localhost:80"}) {
    EXPECT_TRUE(is_loopback(address)) << address;
  }
  for (const char* address : {"0.0.0.0:1", "[::]:1", "127.example.org:1", "127.0.0.1", ":1"}) {
    EXPECT_FALSE(is_loopback(address)) << address;
  }
}

TEST(AddressTest, OriginsAreEqualHoweverTheyAreSpelt) {
  EXPECT_EQ(*parse_origin("HTTPS://Bank.example"), *parse_origin("https://bank.example:443"));
  EXPECT_EQ(parse_origin("http://[::1]")->server.address(), "[::1]:80");
  for (const char* text :
       {"ftp://a", "http://", "http://a@b", "http://a:99999", "http://a:1/x", "a:1"}) {
    EXPECT_FALSE(parse_origin(text)) << text;
  }
}

}  // namespace
}  // namespace tercet::net
