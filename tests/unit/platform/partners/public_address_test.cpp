// Nothing here opens a connection, or asks a name server.
#include "platform/partners/public_address.h"

#include <gtest/gtest.h>

#include "platform/os/origin_pattern.h"

namespace tercet::net {
namespace {

Endpoint endpoint_at(const char* numbers) {
  return resolve_numbers({numbers, 443}).value().front();
}

TEST(PublicAddress, IsNoneOfTheSpecialOnes) {
  for (const char* numbers : {"0.0.0.0",
                              "10.0.0.0",
                              "10.255.255.255",
                              "100.64.0.0",
                              "100.127.255.255",
                              "127.0.0.1",
                              "0x7f.1",
                              "2130706433",
                              "169.254.0.7",
                              "172.16.0.0",
                              "172.31.255.255",
                              "192.0.0.8",
                              "192.0.2.1",
                              "192.168.255.255",
                              "198.19.0.1",
                              "198.51.100.1",
                              "203.0.113.1",
                              "224.0.0.1",
                              "255.255.255.255",
                              "::",
                              "::1",
                              "::10.0.0.1",
                              "::ffff:127.0.0.1",
                              "64:ff9b::10.0.0.1",
                              "64:ff9b:1::1",
                              "100::1",
                              "2001::1",
                              "2001:db8::1",
                              "2002:a00:1::",
                              "3fff::1",
                              "fc00::1",
                              "fd12::1",
                              "fe80::1",
                              "fec0::1",
                              "ff02::1"})
    EXPECT_FALSE(is_public(endpoint_at(numbers))) << numbers;
  for (const char* numbers : {"9.255.255.255", "11.0.0.0", "100.63.255.255", "100.128.0.0",
                              "172.15.255.255", "172.32.0.0", "192.169.0.0", "223.255.255.255",
                              "2001:200::1", "2a00::1", "64:ff9b::11.0.0.0"})
    EXPECT_TRUE(is_public(endpoint_at(numbers))) << numbers;
}

class PublicNames : public testing::Test {
 protected:
  void ask(const std::string& tenant, const std::string& host) {
    resolver.resolve(tenant, {host, 443},
                     [this](const Endpoints& found) { answers.push_back(found); });
  }
  void answer(const std::string& host, const Endpoints& found) {
    asked.extract(host).mapped()(found);
  }

  std::map<std::string, Resolver::Done> asked;
  std::vector<Endpoints> answers;
  PublicResolver resolver{
      [this](const HostPort& where, Resolver::Done done) { asked[where.host] = std::move(done); }};
};

TEST_F(PublicNames, LeadOnlyToPublicAddressesEachTimeThatTheyAreResolved) {
  ask("ann", "shop.test");
  answer("shop.test", std::vector{endpoint_at("127.0.0.1"), endpoint_at("11.0.0.0")});
  ASSERT_EQ(answers.at(0).value().size(), 1);
  EXPECT_TRUE(is_public(answers[0]->front()));

  ask("ann", "shop.test");
  answer("shop.test", std::vector{endpoint_at("10.0.0.1")});
  ask("ann", "shop.test");
  answer("shop.test", fail("no such name"));
  ASSERT_FALSE(answers.at(1) || answers.at(2));
  EXPECT_EQ(answers[1].error().message, answers[2].error().message);

  ask("ann", "127.0.0.1");
  EXPECT_FALSE(answers.at(3));
}

TEST_F(PublicNames, OfTenantsWithDeadNameServersLeaveAnotherItsTurn) {
  for (int name = 0; name < 100; ++name) ask("ann", fmt::format("ann{}.test", name));
  EXPECT_EQ(asked.size(), PublicResolver::kMostOfATenant);
  for (int name = 0; name < 1000; ++name)
    ask(std::to_string(name % 5), fmt::format("other{}.test", name));
  EXPECT_EQ(asked.size(), PublicResolver::kMostAtOnce);
  ask("bob", "bob.test");
  answer("ann0.test", fail("timed out"));
  EXPECT_TRUE(asked.contains("bob.test"));
}

TEST_F(PublicNames, ThatAreNewDoNotWaitBehindDozensOfSilentOnes) {
  for (int name = 0; name < 80; ++name) ask("ann", fmt::format("merchant{}.test", name));
  ask("ann", "bank.test");
  EXPECT_TRUE(asked.contains("bank.test"));
}

TEST(OriginPattern, CoversOnlyWhatItsStarsStandFor) {
  const auto covers = [](ByteView wide, ByteView narrow) {
    return OriginPattern::parse(wide).value().covers(OriginPattern::parse(narrow).value());
  };
  for (const auto& [wide, narrow] : {std::pair("https://*", "https://Shop.test:443"),
                                     {"https://*", "https://*.shop.test"},
                                     {"https://*:*", "https://*"},
                                     {"https://*:*", "https://[::1]:8"},
                                     {"https://*.shop.test", "https://a.b.shop.test"},
                                     {"http://[::1]:*", "http://[::1]"}}) {
    EXPECT_TRUE(covers(wide, narrow) && covers(wide, wide)) << wide << ' ' << narrow;
    EXPECT_FALSE(covers(narrow, wide)) << wide << ' ' << narrow;
  }
  for (const char* other : {"https://shop.test", "https://myshop.test", "http://a.shop.test:443",
                            "https://a.shop.test:8443", "https://a.shop.test.other"})
    EXPECT_FALSE(covers("https://*.shop.test", other)) << other;
  for (const char* bad : {"*", "*://a", "https://*a.test", "https://*.", "https://a.*",
                          "https://*.*.a", "https://*/", "https://a:8*"})
    EXPECT_FALSE(OriginPattern::parse(bad)) << bad;
}

TEST(PublicResolver, ANameThatHasAnsweredDoesNotWaitBehindSilentOnes) {
  PublicResolver resolver([](const HostPort& where, const Resolver::Done& done) {
    if (where.host == "bank.test") done(resolve_numbers({"11.0.0.1", 80}));
  });
  size_t answers = 0;
  const auto count = [&](const Endpoints& found) { answers += found.has_value(); };
  resolver.resolve("ann", {"bank.test", 80}, count);
  for (size_t each = 0; each < 3 * PublicResolver::kMostOfATenant; ++each)
    resolver.resolve("ann", {fmt::format("{}.test", each), 80}, count);
  resolver.resolve("ann", {"bank.test", 80}, count);
  EXPECT_EQ(answers, 2u);
}

}  // namespace
}  // namespace tercet::net
