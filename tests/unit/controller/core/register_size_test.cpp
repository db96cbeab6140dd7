#include "cluster/records/past_page.h"
#include "controller/past/successions.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using AFullRegister = Stage;

TEST_F(AFullRegister, RefusesNewGuestsButNoStop) {
  past_limits.most_undroppable_bytes = 32 << 20;
  start_cluster(6, 1, 1);
  ASSERT_TRUE(deploy("shop"));
  kill("c1");
  const Bytes record = print_record(cluster::TenantRecord{std::string(1 << 20, 'a')});
  for (size_t count = 0; count < past_limits.most_undroppable_bytes >> 20; ++count)
    world.etcd.commit({.writes = {{fmt::format("{}t{}", cluster::keys::kTenants, count), record}}});
  start_controller("c1");
  wait(5s);

  const Outcome<GuestStatus> refused = deploy("another");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("takes no new guest"));
  EXPECT_TRUE(stop("shop"));
}

using TheRegister = Stage;

TEST_F(TheRegister, ForgetsStopsInTheirOrderHoweverLongTheirGuestsLived) {
  past_limits = {.recent = 0, .batch = 1};
  start_cluster(6, 1, 1);
  const auto is_recorded = [&](GuestId guest) {
    return !world.etcd.list(cluster::keys::succession(guest)).items.empty() ||
           std::ranges::any_of(world.etcd.list(cluster::keys::kPastStops).items, [&](auto& page) {
             return cluster::page_has_key(*page.value, guest.value);
           });
  };
  const GuestId ledger = deploy("ledger").value().spec.id;
  std::vector<GuestId> jobs;
  const auto run_jobs = [&](size_t count) {
    for (; count > 0; --count) {
      jobs.push_back(deploy("job").value().spec.id);
      ASSERT_TRUE(stop("job"));
    }
  };
  run_jobs(Successions::kMostEnded);
  ASSERT_TRUE(stop("ledger"));
  run_jobs(Successions::kMostEnded - 1);
  EXPECT_TRUE(is_recorded(ledger));
  EXPECT_FALSE(is_recorded(jobs.front()));
}

}  // namespace
}  // namespace tercet::controller
