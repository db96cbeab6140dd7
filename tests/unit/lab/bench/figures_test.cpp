#include <gtest/gtest.h>

#include <numeric>

#include "common/base/json.h"
#include "lab/bench/bodies.h"
#include "lab/bench/summary.h"
#include "lab/bench/verifier.h"
#include "lab/load/arrivals.h"

namespace tercet::bench {
namespace {

Observations thousand_replies_in(Duration latency) {
  Observations observed{.seeds = {1}, .duration = 10s, .cost = {.host_cpu_seconds = 2}};
  observed.figures.counts.replies = 1000;
  for (int reply = 0; reply < 1000; ++reply) observed.figures.latency.add(latency);
  return json::parse<Summary>(json::print(Summary(observed))).value().observed;
}

TEST(Figures, OfSeveralMachinesAddRepliesButCountTheClustersCostOnce) {
  const Summary all(
      merge(std::vector{thousand_replies_in(5ms), thousand_replies_in(40ms)}).value());
  EXPECT_EQ(all.replies_per_second, 200);
  EXPECT_EQ(all.replies_per_cpu_second, 1000);
  EXPECT_NEAR(all.p50_ms, 5, 0.05);
  EXPECT_NEAR(all.p99_ms, 40, 0.4);
}

TEST(Figures, OfRunsAtDifferentTimesDoNotMerge) {
  std::vector runs(2, thousand_replies_in(5ms));
  runs[1].measured_from += 5s;
  EXPECT_FALSE(merge(runs));
}

TEST(Verifier, TakesRepliesInAnyOrderButNotAnOrderThatContradictsRealTime) {
  for (const bool sent_after_the_other_reply : {false, true}) {
    Figures figures;
    Verifier verifier(PaymentsModel({.accounts = 1, .balance = 5}), figures);
    verifier.add({Verb::kTotal}, 0, {200, R"({"seq":2,"total":5})"});
    verifier.add({Verb::kTotal}, sent_after_the_other_reply ? verifier.highest_seq() : 0,
                 {200, R"({"seq":1,"total":5})"});
    EXPECT_EQ(figures.counts.wrong, sent_after_the_other_reply);
  }
}

TEST(Meter, CountsAProcessThatDiedAndTheOneThatTookItsPlace) {
  Meter meter;
  meter.sample({{.id = "h1", .role = "host", .incarnation = 1, .cpu_seconds = 100}});
  meter.sample({{.id = "h1", .role = "host", .incarnation = 1, .cpu_seconds = 103}});
  meter.sample({{.id = "h1", .role = "host", .incarnation = 2, .cpu_seconds = 4}});
  EXPECT_EQ(meter.cost().cpu_seconds(), 7);
}

TEST(Traffic, IsSharedUnevenlyUnderTheCap) {
  const std::vector<double> shares = load::share_out(100'000, 200, 1, 5000);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), 100'000, 1e-3);
  EXPECT_EQ(shares.front(), 5000);
  EXPECT_LT(shares.back(), 150);
}

TEST(Traffic, KeepsItsMeanWhenItBursts) {
  load::Arrivals arrivals({100, 800}, RealTime{}, 1);
  double count = 0;
  while (arrivals.next() < RealTime(5000s)) ++count;
  EXPECT_NEAR(count / 5000, 100, 4);
}

TEST(Bodies, AreJsonOfTheLengthsPromised) {
  const Bodies bodies(BodyProfile::kFixed, 1);
  load::Random random(1);
  for (int made = 0; made < 200; ++made) {
    Bytes body = R"({"payment":1,)";
    bodies.finish(body, random);
    EXPECT_NEAR(body.size(), 500, 50);
    EXPECT_TRUE(json::parse_value(body)) << body;
  }
}

TEST(Arrivals, JumpToTheRateOfASaleForItsLength) {
  load::Arrivals arrivals({20, 160, load::Sale{2s, 3s, 5000}}, RealTime{}, 1);
  int within = 0;
  int outside = 0;
  for (RealTime time = arrivals.next(); time < RealTime(10s); time = arrivals.next()) {
    ++(time >= RealTime(2s) && time <= RealTime(5s) ? within : outside);
  }
  EXPECT_NEAR(within, 15'000, 500);
  EXPECT_NEAR(outside, 140, 100);
}

}  // namespace
}  // namespace tercet::bench
