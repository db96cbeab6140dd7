#include "gateway/front/call_target.h"

#include <gmock/gmock.h>

#include "platform/os/origin_pattern.h"

namespace tercet::front {
namespace {

Result<CallTarget> target(const GuestSpec& spec, ByteView url, ByteView headers = "",
                          std::optional<VirtualTime> inherited = {}) {
  return target_of(spec, AllowedOrigins(spec), {"POST", url, headers}, inherited);
}

TEST(CallTarget, IsAllowedJustIfAPatternCoversIt) {
  for (const char* pattern :
       {"https://*", "http://*:*", "https://*.b.test", "https://*.test:8", "https://A.b.test:0443",
        "http://a.b.test:*", "http://[::1]:8", "https://b.test"}) {
    for (const char* url :
         {"https://a.b.test", "https://a.b.test:8", "http://a.b.test:8", "https://b.test",
          "https://ab.test", "https://c.a.B.test:443", "http://[::1]:8", "https://.b.test"}) {
      EXPECT_EQ(target({.allowed_calls = {pattern}}, url).has_value(),
                net::OriginPattern::parse(pattern).value().covers(net::parse_origin(url).value()))
          << pattern << " " << url;
    }
  }
}

TEST(CallTarget, IsAFormerOriginOnlyForACallThatIsInheritedFromThen) {
  GuestSpec spec{};
  spec.former_calls.value = {{"http://old.test", VirtualTime(5s), {true}}};
  EXPECT_FALSE(target(spec, "http://old.test"));
  EXPECT_FALSE(target(spec, "http://old.test", "", VirtualTime(5s)));
  EXPECT_TRUE(target(spec, "http://old.test", "", VirtualTime(4s)).value().path.is_public_only);
}

TEST(CallTarget, ThatAStrangerMayHaveChosenIsShownNoIdentity) {
  GuestSpec spec{.format = Format::kSixth,
                 .allowed_calls = {"http://*.tercet", "https://bank.test", "https://shop.test"}};
  spec.secrets.value = {{GuestSecret::Kind::kClientCertificate, "https://bank.test", "key"}};
  const auto reaches = [&](ByteView headers) {
    EXPECT_TRUE(target(spec, "https://shop.test/hook", headers));
    const bool reaches_bank = target(spec, "https://BANK.test:443/refund", headers).has_value();
    EXPECT_EQ(target(spec, "http://books.tercet/credit", headers).has_value(), reaches_bank);
    return reaches_bank;
  };
  const Bytes of_webhook = "tercet-untrusted-url: auto\r\n";
  EXPECT_TRUE(reaches(of_webhook));
  EXPECT_FALSE(reaches("Tercet-Untrusted-Url: true\r\n" + of_webhook));
  spec.allowed_calls.emplace_back("https://*");
  EXPECT_FALSE(reaches(of_webhook));
  EXPECT_TRUE(reaches("Tercet-Untrusted-Url: false\r\n" + of_webhook));
  EXPECT_TRUE(reaches(""));
}

TEST(KnownOrigins, AreParsedOnceForEachChangeOfTheSettings) {
  KnownOrigins known;
  GuestSpec spec{.id = {1}, .allowed_calls = {"http://a.test"}};
  const auto allows = [&](ByteView url) {
    return target_of(spec, known.of(spec, false, RealTime{}), {"GET", url}).has_value();
  };
  for (int call = 0; call < 100; ++call) EXPECT_TRUE(allows("http://a.test"));
  EXPECT_EQ(known.times_parsed(), 1u);
  spec.allowed_calls = {"http://b.test"};
  EXPECT_FALSE(allows("http://a.test"));
  EXPECT_TRUE(allows("http://b.test"));
  EXPECT_EQ(known.times_parsed(), 2u);
}

}  // namespace
}  // namespace tercet::front
