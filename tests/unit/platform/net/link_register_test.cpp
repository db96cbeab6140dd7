#include "platform/net/link_register.h"

#include "common/base/files.h"
#include "link_test.h"
#include "platform/streams/tcp_stream.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/credentials.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class LinkRegisterTest : public LinkTest {
 protected:
  struct Peer {
    std::string id;
    std::shared_ptr<Tls> tls;
    std::shared_ptr<LinkRegister> links;

    TcpNetwork::Options options() const { return {.name = id, .tls = tls, .links = links}; }
  };

  LinkRegisterTest() {
    EXPECT_TRUE(make_authority(former));
    EXPECT_TRUE(make_authority(next));
    EXPECT_TRUE(write_private_file(both / "ca.crt",
                                   *read_file(former / "ca.crt") + *read_file(next / "ca.crt")));
  }

  std::shared_ptr<Tls> tls_of(const std::string& id, const fs::path& signer,
                              const fs::path& trusted) {
    const TlsFiles files = certificate_files(signer, id);
    if (!fs::exists(files.certificate)) {
      EXPECT_TRUE(
          certify_node(signer, {id[0] == 'h' ? Role::kHost : Role::kGateway, id, "m1"}, {}, files));
    }
    return *Tls::for_peers({trusted / "ca.crt", files.certificate, files.key});
  }
  Peer make_peer(const std::string& id, bool knows_revoked = true) {
    const auto tls = tls_of(id, former, both);
    const Peer peer{id, tls, std::make_shared<LinkRegister>(loop, tls)};
    if (knows_revoked) peer.links->set_revoked({});
    return peer;
  }
  void change(const Peer& peer, const std::shared_ptr<Tls>& tls) {
    peer.tls->replace(*tls);
    peer.links->review_all();
    ASSERT_TRUE(eventually([&] { return !peer.links->is_reviewing(); }));
  }
  // All that either has sent before has arrived then too.
  [[nodiscard]] bool talk(LinkEnd& one, LinkEnd& other) {
    one.heard.clear();
    other.heard.clear();
    one.link->send("ping");
    other.link->send("pong");
    return await_heard(one, 1) && await_heard(other, 1) && one.heard[0] == "pong" &&
           other.heard[0] == "ping";
  }

  const test::TemporaryFolder folder;
  const fs::path former = folder.path() / "former";
  const fs::path next = folder.path() / "next";
  const fs::path both = folder.path();
};

TEST_F(LinkRegisterTest, ALinkOutlastsTheAuthorityOnlyIfBothEndsHaveShownNewCertificates) {
  const Peer server = make_peer("g1"), follows = make_peer("g2"), stays = make_peer("g3");
  listen(server.options());
  LinkEnd follower(connect(follows.options()));
  ASSERT_TRUE(await_accepted(1));
  LinkEnd laggard(connect(stays.options()));
  ASSERT_TRUE(await_accepted(2));

  for (const Peer& peer : {server, follows}) change(peer, tls_of(peer.id, next, both));
  ASSERT_TRUE(talk(follower, accepted[0]));
  ASSERT_TRUE(talk(laggard, accepted[1]));
  for (const Peer& peer : {server, follows}) change(peer, tls_of(peer.id, next, next));
  EXPECT_TRUE(talk(follower, accepted[0]));
  EXPECT_TRUE(accepted[1].closed);
  EXPECT_TRUE(eventually([&] { return laggard.closed; }));

  LinkEnd again(connect(stays.options()));
  EXPECT_TRUE(eventually([&] { return again.closed; }));
  EXPECT_EQ(accepted.size(), 2);
}

TEST_F(LinkRegisterTest, AnotherNodesCertificateProvesNothing) {
  const Peer server = make_peer("g1"), thief = make_peer("g2");
  listen(server.options());
  LinkEnd dialler(connect(thief.options()));
  ASSERT_TRUE(await_accepted());
  change(thief, tls_of("g3", next, both));
  ASSERT_TRUE(talk(dialler, accepted[0]));
  change(server, tls_of("g1", next, next));
  EXPECT_TRUE(accepted[0].closed);
}

TEST_F(LinkRegisterTest, AProofHoldsOnlyOnItsOwnLink) {
  const Peer server = make_peer("g1");
  listen(server.options());
  const auto old_tls = tls_of("g2", former, both);
  std::optional<CertifiedPeer> met;
  std::deque<test::RawPeer> diallers;
  for (const size_t count : {1, 2}) {
    const auto keep = [&](ssl_st* session) {
      return (met = CertifiedPeer::of(session)).has_value();
    };
    diallers.emplace_back(secure_as_client(loop, dial(loop, *parse_address(listener->address())),
                                           *old_tls, "", {}, keep));
    diallers.back().stream->write("tercet-link 1 g2\n");
    ASSERT_TRUE(await_accepted(count));
  }
  const Bytes proof = met->prove_self(*tls_of("g2", next, both)).value();
  const Bytes length{static_cast<char>(proof.size()), static_cast<char>(proof.size() >> 8), 0,
                     '\x80'};
  for (const size_t at : {0, 1}) {
    diallers[at].stream->write(length + proof, Bytes(4, '\0'));
    ASSERT_TRUE(await_heard(accepted[at], 1));
  }
  change(server, tls_of("g1", next, next));
  EXPECT_TRUE(accepted[0].closed);
  EXPECT_FALSE(accepted[1].closed);
}

TEST_F(LinkRegisterTest, ALinkThatWasBeingMadeDuringTheChangeIsCheckedToo) {
  const Peer server = make_peer("g1"), client = make_peer("g2");
  listen(server.options());
  LinkEnd dialler(connect(client.options()));
  client.tls->replace(*tls_of("g2", next, next));
  EXPECT_TRUE(eventually([&] { return dialler.closed; }));
}

TEST_F(LinkRegisterTest, ARevokedNodeLosesItsLinksAndGetsNoneWhicheverEndDials) {
  for (const bool server_is_revoked : {false, true}) {
    const Peer server = make_peer("g1"), client = make_peer("g2");
    accepted.clear();
    listen(server.options());
    LinkEnd dialler(connect(client.options()));
    ASSERT_TRUE(await_accepted());
    server_is_revoked ? client.links->set_revoked({"g1"}) : server.links->set_revoked({"g2"});
    EXPECT_TRUE(server_is_revoked ? dialler.closed : accepted[0].closed);

    LinkEnd again(connect(client.options()));
    EXPECT_TRUE(eventually([&] { return again.closed; }));
    EXPECT_EQ(accepted.size(), 1);
  }
}

TEST_F(LinkRegisterTest, NobodyIsHeardUntilItIsKnownWhoIsRevoked) {
  const Peer server = make_peer("g1", /*knows_revoked=*/false);
  listen(server.options());
  std::deque<LinkEnd> diallers;
  for (const char* id : {"g2", "g3"}) {
    diallers.emplace_back(connect(make_peer(id).options())).link->send("early");
    ASSERT_TRUE(await_accepted(diallers.size()));
    diallers.back().link->send("later");
    accepted.back().link->send("hello");
    ASSERT_TRUE(await_heard(diallers.back(), 1));
  }
  server.links->set_revoked({"g2"});
  ASSERT_TRUE(await_heard(accepted[1], 2));
  EXPECT_THAT(accepted[1].heard, ElementsAre("early", "later"));
  EXPECT_THAT(accepted[0].heard, ElementsAre());
  EXPECT_TRUE(accepted[0].closed);
}

TEST_F(LinkRegisterTest, AHostGetsOnlySoManyLinks) {
  const Peer server = make_peer("g1"), broken = make_peer("h1"), sound = make_peer("h2");
  listen(server.options());
  std::deque<LinkEnd> dialled;
  while (dialled.size() < LinkRegister::kMostLinksOfAHost) {
    dialled.emplace_back(connect(broken.options()));
    ASSERT_TRUE(await_accepted(dialled.size()));
  }
  const LinkEnd one_more(connect(broken.options()));
  ASSERT_TRUE(eventually([&] { return one_more.closed; }));
  const LinkEnd of_another(connect(sound.options()));
  ASSERT_TRUE(await_accepted(dialled.size() + 1));
  accepted.front().link.reset();
  const LinkEnd in_its_place(connect(broken.options()));
  EXPECT_TRUE(await_accepted(dialled.size() + 2));
}

TEST_F(LinkRegisterTest, AHostThatReadsNoAnswersLosesItsLink) {
  const Peer server = make_peer("g1"), broken = make_peer("h1");
  listen(server.options());
  const LinkEnd dialled(connect(broken.options()));
  ASSERT_TRUE(await_accepted());
  Link& link = *accepted[0].link;
  for (int i = 0; i < 6; ++i) link.send(Bytes(Link::kMaxMessage, 'x'));
  EXPECT_EQ(link.backlog(), 0u);
  EXPECT_TRUE(eventually([&] { return accepted[0].closed; }));
}

TEST_F(LinkRegisterTest, AHostCanLeaveOnlySoMuchUnfinished) {
  struct Raw final : Stream::Reader {
    void on_bytes(ByteView) override {}
    void on_error(ByteView) override { has_failed = true; }

    std::unique_ptr<Stream> stream;
    bool has_failed = false;
  };
  const Peer server = make_peer("g1"), broken = make_peer("h1");
  listen(server.options());
  const HostPort where = parse_address(listener->address()).value();
  const Bytes mebibyte(1 << 20, 'x');
  std::array<Raw, 5> links;
  for (Raw& raw : links) {
    raw.stream = secure_as_client(loop, dial(loop, where, Priority::kUrgent), *broken.tls,
                                  where.host, {}, [](ssl_st*) { return true; });
    raw.stream->start(raw);
    raw.stream->write("tercet-link 1 h1\n", ByteView("\0\0\0\4", 4));
    for (int i = 0; i < 60 && !raw.has_failed; ++i) {
      raw.stream->write(mebibyte);
      ASSERT_TRUE(eventually([&] { return raw.has_failed || raw.stream->backlog() == 0; }));
    }
  }
  EXPECT_TRUE(
      eventually([&] { return std::ranges::count(accepted, true, &LinkEnd::closed) == 1; }));
}

}  // namespace
}  // namespace tercet::net
