#include "cluster/membership/report_filter.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

namespace tercet::cluster {
namespace {

class IdleReports : public testing::Test {
 protected:
  IdleReports() {
    for (uint64_t id = 1; id <= 80; ++id)
      all.push_back({.guest = {id}, .state = GuestState::kServing});
  }

  bool sends_the_first() {
    return std::ranges::count(filter.keep_news(all), all[0].guest, &GuestReport::guest) == 1;
  }

  std::vector<GuestReport> all;
  ReportFilter filter;
};

TEST_F(IdleReports, AreAllSentToANewLeaderAndThenOnceInEightRounds) {
  EXPECT_EQ(filter.keep_news(all).size(), 80u);
  std::multiset<GuestId> sent;
  for (int round = 0; round < 8; ++round) {
    for (GuestReport& report : all) report.counters.counted_for += 1s;
    for (const GuestReport& report : filter.keep_news(all)) sent.insert(report.guest);
  }
  for (const GuestReport& report : all) EXPECT_EQ(sent.count(report.guest), 1u);
  filter.forget();
  EXPECT_EQ(filter.keep_news(all).size(), 80u);
}

TEST_F(IdleReports, DoNotIncludeThoseOfBusyOrTroubledGuests) {
  for (int round = 0; round < 3; ++round) {
    ++all[0].counters.requests;
    EXPECT_TRUE(sends_the_first());
    filter.forget(all[0].guest);
    EXPECT_TRUE(sends_the_first());
  }
  all[0].replicas = {{HostId{"h1"}, ReplicaState::kSlow}};
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(sends_the_first());
}

}  // namespace
}  // namespace tercet::cluster
