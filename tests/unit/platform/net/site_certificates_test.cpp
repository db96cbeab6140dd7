#include "platform/tls/site_certificates.h"

#include <openssl/pem.h>

#include <deque>
#include <fstream>

#include "platform/net/acceptor.h"
#include "platform/streams/tls_stream.h"
#include "platform/tls/certificate.h"
#include "platform/tls/credentials.h"
#include "support/loop_test.h"
#include "support/temporary_folder.h"

namespace tercet::net {
namespace {

namespace fs = std::filesystem;

TlsFiles pair_in(const fs::path& folder, const std::string& name) {
  return {.certificate = folder / (name + ".crt"), .key = folder / (name + ".key")};
}

class SiteCertificatesTest : public test::LoopTest {
 protected:
  void SetUp() override {
    fs::create_directory(shown);
    install("usual", issue({"usual.test"}));
    sites = SiteCertificates::open(loop, {pair_in(folder.path(), "usual"), shown, 5ms}).value();
    acceptor = Acceptor::open(loop, test::kAnyPort, {.tls = sites->tls()}, [this](auto stream) {
                 accepted.emplace_back(std::move(stream)).stream->write("hello");
               }).value();
  }

  TlsFiles issue(const std::vector<std::string>& names) {
    return issue_certificate(folder.path() / "issued", std::to_string(++issued), names).value();
  }
  void install(const std::string& name, const TlsFiles& files) {
    const TlsFiles place = pair_in(folder.path(), name);
    fs::rename(files.certificate, place.certificate);
    fs::rename(files.key, place.key);
  }

  // Whether a client that asks for this name gets a certificate for it.
  bool is_certified(const std::string& name) {
    const auto trust = Tls::for_client({.authority = folder.path() / "issued/ca.crt"}).value();
    const test::RawPeer client(
        secure_as_client(loop, dial(loop, *parse_address(acceptor->address())), *trust, name));
    EXPECT_TRUE(eventually([&] { return client.closed || client.has_heard("hello"); }));
    return client.has_heard("hello");
  }
  bool comes_to_be(bool certified, const std::string& name) {
    for (const RealTime end = loop.now() + 30s; loop.now() < end; run_for(5ms)) {
      if (is_certified(name) == certified) return true;
    }
    return false;
  }

  test::TemporaryFolder folder;
  const fs::path shown = folder.path() / "shown";
  int issued = 0;
  std::unique_ptr<SiteCertificates> sites;
  std::unique_ptr<Acceptor> acceptor;
  std::deque<test::RawPeer> accepted;
};

TEST_F(SiteCertificatesTest, AClientGetsTheOneForTheNameThatItAsks) {
  install("shown/ann", issue({"*.ann.test", "ann.test"}));
  EXPECT_TRUE(comes_to_be(true, "ann.test"));
  EXPECT_TRUE(is_certified("Shop.Ann.test"));
  EXPECT_TRUE(is_certified("usual.test"));
  EXPECT_FALSE(is_certified("a.b.ann.test"));

  fs::remove(shown / "ann.crt");
  EXPECT_TRUE(comes_to_be(false, "ann.test"));
}

TEST_F(SiteCertificatesTest, OneThatIsNotYetValidDisplacesNone) {
  const TlsFiles early = issue({"usual.test", "shop.ann.test"});
  const Certificate certificate = std::move(read_certificates(early.certificate).value()[0]);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 24h / 1s);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 24h * 365 * 30 / 1s);
  i2d_re_X509_tbs(certificate.get(), nullptr);
  PEM_write_bio_X509(Owned<BIO, BIO_free_all>(BIO_new_file(early.certificate.c_str(), "w")).get(),
                     certificate.get());
  install("shown/early", early);
  install("shown/ann", issue({"*.ann.test"}));
  EXPECT_TRUE(comes_to_be(true, "other.ann.test"));
  EXPECT_TRUE(is_certified("usual.test"));
  EXPECT_TRUE(is_certified("shop.ann.test"));
}

TEST_F(SiteCertificatesTest, OneThatIsHalfReplacedLeavesTheOldOneInForce) {
  const TlsFiles renewed = issue({"renewed.test"});
  const TlsFiles usual = pair_in(folder.path(), "usual");
  fs::rename(renewed.certificate, usual.certificate);
  ASSERT_TRUE(eventually([&] { return sites->faults() == 1; }));
  EXPECT_TRUE(is_certified("usual.test"));

  fs::rename(renewed.key, usual.key);
  ASSERT_TRUE(eventually([&] { return sites->faults() == 0; }));
  EXPECT_TRUE(is_certified("renewed.test"));
  EXPECT_GT(sites->first_expiry(), loop.wall_time());
}

TEST_F(SiteCertificatesTest, OnlyTheUsualOneAndTheFolderAreNeededToStart) {
  const TlsFiles usual = pair_in(folder.path(), "usual");
  std::ofstream(shown / "bad.crt") << "nonsense";
  EXPECT_EQ(SiteCertificates::open(loop, {usual, shown}).value()->faults(), 1u);
  EXPECT_FALSE(SiteCertificates::open(loop, {usual, folder.path() / "missing"}));
  EXPECT_FALSE(SiteCertificates::open(loop, {pair_in(shown, "bad")}));
}

}  // namespace
}  // namespace tercet::net
