// Holds the payments guest to guests/payments/README.md.
#include <nlohmann/json.hpp>
#include <random>

#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;

class Payments : public testing::Test {
 protected:
  // "STATUS FIELDS", without `seq` and the quotes.
  std::string ask(const std::string& method, const std::string& target, const std::string& body) {
    const Received reply = driver_.ask({target, body, "", method});
    const std::string start = fmt::format("{{\"seq\":{},", ++seq_);
    EXPECT_THAT(reply.body, testing::StartsWith(start));
    std::string fields = reply.body.substr(start.size(), reply.body.size() - start.size() - 1);
    std::erase(fields, '"');
    return fmt::format("{} {}", reply.status, fields);
  }
  std::string get(const std::string& target) { return ask("GET", target, ""); }
  std::string post(const std::string& target, const std::string& body) {
    return ask("POST", target, body);
  }
  std::string settle(const std::string& target, int payment) {
    return post(target, fmt::format("{{\"payment\":{}}}", payment));
  }
  std::string authorize(int amount) {
    return post("/authorize", fmt::format(R"({{"account":1,"merchant":2,"amount":{}}})", amount));
  }

  Driver driver_{"payments", usual_spec({"ACCOUNTS=10", "BALANCE=100"})};
  int seq_ = 0;
};

TEST_F(Payments, TransfersWhatIsThere) {
  EXPECT_EQ(post("/transfer", R"({"from":0,"to":9,"amount":100})"),
            "200 from_balance:0,to_balance:200");
  EXPECT_EQ(post("/transfer", R"({"from":0,"to":9,"amount":1})"), "402 error:insufficient_funds");
  EXPECT_EQ(post("/transfer?x", R"({"from":9,"to":9,"amount":200})"),
            "200 from_balance:200,to_balance:200");
  EXPECT_EQ(get("/total"), "200 total:1000");
}

TEST_F(Payments, CapturesAndRefundsOnce) {
  EXPECT_EQ(authorize(101), "402 error:insufficient_funds");
  EXPECT_EQ(authorize(30), "200 payment:1,balance:70");
  EXPECT_EQ(get("/balance/1"), "200 balance:70,held:30");
  EXPECT_EQ(get("/total"), "200 total:1000");
  EXPECT_EQ(settle("/refund", 1), "409 error:wrong_state");
  EXPECT_EQ(settle("/capture", 1), "200 balance:70,merchant_balance:130");
  EXPECT_EQ(settle("/capture", 1), "409 error:wrong_state");
  EXPECT_EQ(settle("/void", 1), "409 error:wrong_state");

  post("/transfer", R"({"from":2,"to":3,"amount":101})");
  EXPECT_EQ(settle("/refund", 1), "402 error:insufficient_funds");
  post("/transfer", R"({"from":3,"to":2,"amount":1})");
  EXPECT_EQ(settle("/refund", 1), "200 balance:100,merchant_balance:0");
  EXPECT_EQ(settle("/refund", 1), "409 error:wrong_state");
}

TEST_F(Payments, VoidsOnce) {
  authorize(30);
  EXPECT_EQ(settle("/void", 1), "200 balance:100,merchant_balance:100");
  EXPECT_EQ(settle("/capture", 1), "409 error:wrong_state");
  EXPECT_EQ(get("/balance/1"), "200 balance:100,held:0");
}

TEST_F(Payments, GivesTheFirstErrorThatApplies) {
  for (const char* target : {"/", "/transfers", "/transfe", "/authorise", "/balance", "/total/"}) {
    EXPECT_EQ(post(target, "{"), "404 error:unknown_path") << target;
  }
  EXPECT_EQ(get("/transfer"), "405 error:wrong_method");
  EXPECT_EQ(post("/total", "{"), "405 error:wrong_method");
  EXPECT_EQ(post("/transfer", R"({"from":10,"to":0,"amount":0})"), "400 error:malformed_body");
  EXPECT_EQ(post("/transfer", R"({"from":0,"to":10,"amount":999})"), "404 error:unknown_account");
  for (const std::string id : {"", "10", "1x", "-1", "4294967297", "18446744073709551617"}) {
    EXPECT_EQ(get("/balance/" + id), "404 error:unknown_account") << id;
  }
  EXPECT_EQ(settle("/void", 0), "404 error:unknown_payment");
  EXPECT_EQ(settle("/void", 1), "404 error:unknown_payment");
}

TEST_F(Payments, TakesOnlyPlainIntegersFromTheTopLevel) {
  for (const char* value : {"1.0", "1e0", "-1", "01", "\"1\"", "[1]", "null", "1000000000000000000",
                            "1,\"payment\":true", "1,\"work\":10000000001"}) {
    EXPECT_EQ(post("/void", fmt::format("{{\"payment\":{}}}", value)), "400 error:malformed_body")
        << value;
  }
  EXPECT_EQ(post("/void", R"({"a":{"payment":1},"payments":1})"), "400 error:malformed_body");
  EXPECT_EQ(post("/void", R"( { "payment":[], "p\u0061yment" : 1 , "amount":"x" } )"),
            "404 error:unknown_payment");
}

TEST_F(Payments, LimitsNesting) {
  const auto nested = [](int depth) {
    return R"({"payment":1,"a":)" + std::string(depth - 1, '[') + std::string(depth - 1, ']') + "}";
  };
  EXPECT_EQ(post("/void", nested(128)), "404 error:unknown_payment");
  EXPECT_EQ(post("/void", nested(129)), "400 error:malformed_body");
}

TEST_F(Payments, AgreesWithAnotherParserOnDamagedBodies) {
  const std::string whole =
      R"({"a":[1,-2.5e+1,0,true,false,null,{},[ ],{"b" : "c"}], "long text":"plain words, \"\\\/\n)"
      "\\u00e9 \u00e9 \u20ac \ud7ff \U0001F600 \U0010FFFF\",\t\"payment\":70 }";
  const std::string alphabet =
      "\"\\{}[],: 01-+.eEtu\x01\x1f\x7f\x80\x8f\xa0\xbf\xc0\xdc\xe0\xed\xf4";
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  int accepted = 0;
  for (int i = 0; i < 3000; ++i) {
    std::string body = whole;
    body.replace(random() % body.size(), random() % 3, random() % 2,
                 alphabet[random() % alphabet.size()]);
    const auto json = nlohmann::json::parse(body, nullptr, false);
    // That parser refuses a number that overflows a double, which the grammar allows.
    if (body.find("e+1") != body.find("e+1,")) continue;
    const bool valid =
        json.is_object() && json.contains("payment") && json["payment"].is_number_unsigned();
    accepted += valid;
    ASSERT_EQ(post("/void", body), valid ? "404 error:unknown_payment" : "400 error:malformed_body")
        << body;
  }
  EXPECT_GT(accepted, 500);
  EXPECT_EQ(post("/void", whole + '\0'), "400 error:malformed_body");
}

TEST(PaymentsSettings, PrintsNumbersOfEveryLength) {
  for (int64_t balance = 1; balance <= 100'000'000'000; balance *= 10) {
    Driver driver("payments", usual_spec({"ACCOUNTS=999", fmt::format("BALANCE={}", balance)}));
    EXPECT_EQ(driver.ask({"/total", "", "", "GET"}).body,
              fmt::format("{{\"seq\":1,\"total\":{}}}", 999 * balance));
  }
}

TEST(PaymentsSettings, DropsTheOldestPaymentAndReleasesItsMoney) {
  Driver driver("payments");
  const Sent authorize{"/authorize", R"({"account":1,"merchant":2,"amount":1})"};
  for (int i = 0; i < 65'537; ++i) driver.send(authorize);
  driver.run_for(10s);
  EXPECT_EQ(driver.ask({"/void", R"({"payment":1})"}).status, 404);
  EXPECT_EQ(driver.ask({"/void", R"({"payment":2})"}).status, 200);
  EXPECT_THAT(driver.ask({"/balance/1", "", "", "GET"}).body,
              HasSubstr("\"balance\":934465,\"held\":65535"));
}

TEST(PaymentsSettings, ExitsOnABadOneAndSaysWhich) {
  for (const char* setting : {"STATE_MIB=lots", "STATE_MIB=200"}) {
    Driver driver("payments", usual_spec({setting}));
    EXPECT_EQ(driver.ask_and_dismiss({"/total"}).status, 503);
    EXPECT_THAT(driver.log(), HasSubstr("STATE_MIB"));
  }
}

}  // namespace
}  // namespace tercet::replica
