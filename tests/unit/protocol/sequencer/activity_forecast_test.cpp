#include "protocol/meters/activity_forecast.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(ActivityForecast, TheReplicaThatHasComeFurthestIsBelieved) {
  ActivityForecast forecast;
  EXPECT_EQ(forecast.next(), std::nullopt);
  forecast.hear(5, at(10ms));
  forecast.hear(6, at(90ms));
  EXPECT_EQ(forecast.next(), at(90ms));
  forecast.hear(7, std::nullopt);
  EXPECT_EQ(forecast.next(), std::nullopt);
}

TEST(ActivityForecast, ALaggardChangesNothing) {
  ActivityForecast forecast;
  forecast.hear(6, at(90ms));
  forecast.hear(5, at(10ms));
  EXPECT_EQ(forecast.next(), at(90ms));
}

TEST(ActivityForecast, AnotherReplicaAtTheSameEntryCanOnlyBringItForward) {
  ActivityForecast forecast;
  forecast.hear(6, std::nullopt);
  forecast.hear(6, at(50ms));
  EXPECT_EQ(forecast.next(), at(50ms));
  forecast.hear(6, at(90ms));
  forecast.hear(6, std::nullopt);
  EXPECT_EQ(forecast.next(), at(50ms));
  forecast.hear(6, at(20ms));
  EXPECT_EQ(forecast.next(), at(20ms));
}

}  // namespace
}  // namespace tercet::protocol
