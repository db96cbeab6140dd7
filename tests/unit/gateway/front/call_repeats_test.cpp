#include "gateway/front/call_repeats.h"

#include <gtest/gtest.h>

#include "platform/http/headers.h"
#include "platform/http/idempotent_origin.h"

namespace tercet::front {
namespace {

TEST(CallRepeats, AreSafeByMethodByTheGuestsKeyOrByDeclaration) {
  const GuestSpec spec{.idempotent_origins = {{"HTTPS://Keyed.test:443=Request-Id"}}};
  for (const char* method : {"GET", "HEAD", "OPTIONS", "PUT", "DELETE"})
    EXPECT_TRUE(may_send_again(spec, AllowedOrigins(spec), {method, "https://bank.test/"}))
        << method;
  for (const char* method : {"POST", "PATCH", "get", "CHARGE"}) {
    EXPECT_FALSE(may_send_again(spec, AllowedOrigins(spec),
                                {method, "https://bank.test/", "Request-Id: 1\r\n"}));
    EXPECT_FALSE(may_send_again(spec, AllowedOrigins(spec), {method, "http://keyed.test/"}));
    EXPECT_TRUE(may_send_again(spec, AllowedOrigins(spec), {method, "https://keyed.test/pay"}));
    EXPECT_TRUE(may_send_again(spec, AllowedOrigins(spec),
                               {method, "https://bank.test/", "idempotency-key: 1\r\n"}));
  }
}

TEST(CallRepeats, HaveExactlyOneKeyInTheDeclaredHeader) {
  const GuestSpec spec{.idempotent_origins = {{"https://bank.test=Request-Id"}}};
  for (Bytes headers : {"Request-Id: \r\n", "request-id:\r\nRequest-Id: \r\n"}) {
    const Bytes given = headers;
    const Call call{1s, {"POST", "https://bank.test/", given}, {1, 2}};
    EXPECT_TRUE(may_send_again(spec, AllowedOrigins(spec), call.request));
    add_call_keys(AllowedOrigins(spec), call, headers);
    EXPECT_EQ(http::find_header(headers, "request-id"), "00000000-0000-4002-8000-000000000001");
  }
  EXPECT_FALSE(
      may_send_again(spec, AllowedOrigins(spec),
                     {"POST", "https://bank.test/", "Request-Id: 1\r\nRequest-Id: 2\r\n"}));
}

TEST(CallRepeats, AreNotSafeByADeclarationThatCameAfterTheCall) {
  GuestSpec spec{.format = Format::kFourth};
  Revision next = revision_of(spec);
  next.idempotent_origins = {{"https://bank.test=Request-Id"}};
  spec = upgraded(upgraded(spec, next, VirtualTime(5s)), next, VirtualTime(9s));
  for (const char* headers : {"", "Idempotency-Key: 1\r\n"}) {
    EXPECT_FALSE(may_send_again(spec, AllowedOrigins(spec), {"POST", "https://bank.test/", headers},
                                VirtualTime(4s)));
    EXPECT_TRUE(may_send_again(spec, AllowedOrigins(spec), {"POST", "https://bank.test/", headers},
                               VirtualTime(5s)));
  }
  EXPECT_TRUE(
      may_send_again(spec, AllowedOrigins(spec), {"GET", "https://bank.test/"}, VirtualTime(4s)));
}

TEST(CallRepeats, AFailureIsTheOutcomeOnlyOfAReadOrAsAReplay) {
  for (uint16_t status = 400; status < 600; ++status) {
    EXPECT_NE(judge_repeat("POST", {status}), RepeatVerdict::kOutcome);
    EXPECT_NE(judge_repeat("DELETE", {status}), RepeatVerdict::kOutcome);
    EXPECT_EQ(judge_repeat("POST", {status, "Idempotent-Replayed: True\r\n"}),
              RepeatVerdict::kOutcome);
  }
  EXPECT_EQ(judge_repeat("GET", {404}), RepeatVerdict::kOutcome);
  EXPECT_EQ(judge_repeat("POST", {402}), RepeatVerdict::kUnknown);
}

TEST(CallRepeats, RetryAfterIsReadInSecondsAndInEachFormOfDate) {
  const WallTime now{784111777s - 6s};
  for (const char* value : {"6", "Sun, 06 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT",
                            "Sun Nov  6 08:49:37 1994"})
    EXPECT_EQ(retry_after(fmt::format("Retry-After: {}\r\n", value), now), 6s) << value;
  for (const char* value : {"", "soon", "-4", "Sat, 05 Nov 1994 08:49:37 GMT"})
    EXPECT_EQ(retry_after(fmt::format("Retry-After: {}\r\n", value), now), 0s) << value;
  EXPECT_EQ(retry_after("Retry-After: 99999999999999999999999\r\n", now), 24h);
  EXPECT_EQ(
      retry_after(
          "Date: Sat, 05 Nov 1994 08:49:30 GMT\r\nRetry-After: Sat, 05 Nov 1994 08:49:37 GMT\r\n",
          now),
      7s);
}

TEST(CallRepeats, ADeclarationMustNameAnAllowedOriginOnceAndAUsableHeader) {
  const auto is_taken = [](const std::vector<std::string>& declared) {
    return http::check_idempotent_origins(declared, {"https://a.test"}).has_value();
  };
  EXPECT_TRUE(is_taken({"https://a.test:443=PayPal-Request-Id"}));
  for (const char* bad : {"", "a.test", "https://b.test", "https://a.test=", "https://a.test=a b",
                          "https://a.test=Host", "https://a.test=Content-Length"})
    EXPECT_FALSE(is_taken({bad})) << bad;
  EXPECT_FALSE(is_taken({"https://a.test", "https://a.test=Id"}));
}

}  // namespace
}  // namespace tercet::front
