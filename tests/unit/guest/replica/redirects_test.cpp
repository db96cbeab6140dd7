// Clients follow a redirect under the key of their first request.
#include "guest/keys/redirects.h"

#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

class KeysAfterRedirects : public testing::Test {
 protected:
  void SetUp() override {
    if (test::tested_format() < Format::kSixth) GTEST_SKIP() << "earlier formats give 422";
  }
  Received redirect(int status, const std::string& key, const std::string& location = "/count") {
    return driver.ask({fmt::format("/headers/{}", status), "Location: " + location + "\r\n", key});
  }

  Driver driver{"puppet"};
};

TEST_F(KeysAfterRedirects, LetAReadThroughAndStillReplayTheFirstRequest) {
  for (const int status : {301, 302, 303, 307, 308}) {
    for (const std::string& key : {std::to_string(status), uuid_at(driver.now(), status)}) {
      ASSERT_EQ(redirect(status, key).status, status);
      // The redirect may have set a cookie.
      EXPECT_EQ(driver.ask({"/count", "", key, "GET", "Cookie: new\r\n"}).status, 200) << key;
      EXPECT_TRUE(redirect(status, key).replayed);
      EXPECT_EQ(driver.ask({"/count", "", key, "GET"}).status, 200) << key;
    }
  }
}

TEST_F(KeysAfterRedirects, CarryARequestOutOnceAtItsNewPlace) {
  for (const int status : {301, 307, 308}) {
    const std::string key = std::to_string(status);
    redirect(status, key);
    const Received first = driver.ask({"/count", "order", key});
    ASSERT_EQ(first.status, 200);
    driver.restore();
    EXPECT_TRUE(redirect(status, key).replayed);
    const Received again = driver.ask({"/count", "order", key});
    EXPECT_TRUE(again.replayed);
    EXPECT_EQ(again.body, first.body);
    EXPECT_EQ(driver.ask({"/count", "another order", key}).status, 422);
    EXPECT_EQ(driver.ask({"/count", "order", key, "POST", "X-User: bob\r\n"}).status, 422);
  }
}

TEST_F(KeysAfterRedirects, LetNoPaymentThatRedirectsToItselfBeMadeAgainWithNoBody) {
  for (const int status : {302, 303}) {
    const std::string target = fmt::format("/headers/{}", status);
    ASSERT_EQ(redirect(status, target, target).status, status);
    EXPECT_EQ(driver.ask({target, "", target}).status, 422);
  }
}

TEST_F(KeysAfterRedirects, CarryARequestOutOnceAfterTwoMoves) {
  for (const bool is_repeat : {false, true}) {
    EXPECT_EQ(redirect(308, "key", "/headers/307").replayed, is_repeat);
    EXPECT_EQ(redirect(307, "key").replayed, is_repeat);
    const Received paid = driver.ask({"/count", "order", "key"});
    EXPECT_EQ(paid.status, 200);
    EXPECT_EQ(paid.replayed, is_repeat);
  }
  EXPECT_EQ(driver.ask({"/count", "another order", "key"}).status, 422);
  EXPECT_EQ(driver.ask({"/count?elsewhere", "order", "key"}).status, 422);
}

TEST_F(KeysAfterRedirects, FollowAChain) {
  redirect(308, "key", "/headers/303");
  ASSERT_EQ(redirect(303, "key").status, 303);
  EXPECT_EQ(driver.ask({"/count", "", "key", "GET"}).status, 200);
  EXPECT_TRUE(redirect(303, "key").replayed);
}

TEST_F(KeysAfterRedirects, LetNoOtherRequestThrough) {
  redirect(303, "paid");
  EXPECT_EQ(driver.ask({"/count", "the form again", "paid"}).status, 422);
  redirect(307, "moved");
  EXPECT_EQ(redirect(307, "moved", "/another-body").status, 422);
  driver.ask({"/count", "", "answered"});
  EXPECT_EQ(driver.ask({"/count", "", "answered", "GET"}).status, 422);
}

TEST(Locations, LeadToATargetInAnyOfTheirForms) {
  for (const ByteView location :
       {"/pay/?a=1", "pay/?a=1", "./pay/?a=1", "../../pay/?a=1#b", "?a=1", "/g/shop/pay/?a=1",
        "https://shop.test/pay/?a=1", "//shop.test:8/g/shop/pay/?a=1"})
    EXPECT_TRUE(may_lead_to(location, "/pay/?a=1")) << location;
  for (const ByteView location : {"", "/", "/pay/", "/v2/pay", "http://pay", "/g/pay", "?//pay"})
    EXPECT_FALSE(may_lead_to(location, "/pay")) << location;
}

}  // namespace
}  // namespace tercet::replica
