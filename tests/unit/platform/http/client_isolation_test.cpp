// Nothing that happens beside a response may change it.
#include <openssl/err.h>
#include <openssl/sslerr.h>

#include "platform/http/client.h"
#include "platform/http/server.h"
#include "platform/tls/credentials.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::http {
namespace {

class ClientIsolationTest : public test::LoopTest {
 protected:
  std::string serve(
      std::shared_ptr<net::Tls> tls = nullptr, const Task& after_reply = [] {}) {
    server = *Server::listen(loop, test::kAnyPort, {.tls = tls},
                             [=, this](const Request&, const Responder& responder) {
                               responder.send({.status = 200, .body = receipt});
                               after_reply();
                             });
    return (tls ? "https://" : "http://") + server->address();
  }
  // Calls `meddle` before it looks at the response.
  bool gets_the_receipt(
      Client& client, const std::string& url, const Task& meddle = [] {}) {
    std::optional<bool> is_right;
    client.send({"POST", url}, 30s, [&](const Result<Response>& response) {
      meddle();
      const std::vector<Bytes> over_freed_memory(4096, Bytes(2000, '!'));
      is_right = response && response->body == receipt;
    });
    return eventually([&] { return is_right.has_value(); }) && is_right == true;
  }

  const Bytes receipt = loop.random_bytes(70'000);
  std::unique_ptr<Server> server;
};

TEST_F(ClientIsolationTest, AResponseOutlastsItsConnection) {
  Client client(loop);
  EXPECT_TRUE(gets_the_receipt(client, serve(), [&] { client.close_unused_connections(); }));
}

TEST_F(ClientIsolationTest, AResponseOutlastsItsClient) {
  auto client = std::make_unique<Client>(loop);
  EXPECT_TRUE(gets_the_receipt(*client, serve(), [&] { client.reset(); }));
}

TEST_F(ClientIsolationTest, AnErrorThatAnotherLeftInOpenSslFailsNoResponse) {
  const test::TemporaryFolder folder;
  const net::TlsFiles own = *net::issue_certificate(folder.path(), "own", {"127.0.0.1"});
  const std::string url = serve(*net::Tls::for_server(own),
                                [] { ERR_raise(ERR_LIB_SSL, SSL_R_SSL3_EXT_INVALID_SERVERNAME); });
  Client client(loop, {.tls = *net::Tls::for_client(own)});
  EXPECT_TRUE(gets_the_receipt(client, url));
}

TEST_F(ClientIsolationTest, AHostNameThatTheDnsCannotHoldIsNoOrigin) {
  EXPECT_TRUE(net::parse_origin("https://" + Bytes(253, 'a')));
  EXPECT_TRUE(net::parse_origin("https://" + Bytes(253, 'a') + "."));
  EXPECT_FALSE(net::parse_origin("https://" + Bytes(254, 'a')));
}

}  // namespace
}  // namespace tercet::http
