#include "cluster/records/keys.h"
#include "controller/state/register.h"
#include "controller/state/successions.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

using AFullRegister = Stage;

TEST_F(AFullRegister, RefusesNewGuestsButNoStop) {
  start_cluster(6, 1, 1);
  ASSERT_TRUE(deploy("shop"));
  kill("c1");
  const Bytes record = print_record(cluster::TenantRecord{std::string(1 << 20, 'a')});
  for (size_t count = 0; count < Register::kMostBytesForNewGuests >> 20; ++count)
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
  start_cluster(6, 1, 1);
  const auto is_recorded = [&](GuestId guest) {
    return !world.etcd.list(cluster::keys::succession(guest)).items.empty();
  };
  const GuestId ledger = deploy("ledger").value().spec.id;
  std::vector<GuestId> jobs;
  while (jobs.size() < Successions::kMostEnded) {
    jobs.push_back(deploy("job").value().spec.id);
    ASSERT_TRUE(stop("job"));
  }
  ASSERT_TRUE(stop("ledger"));
  EXPECT_TRUE(is_recorded(ledger));
  EXPECT_FALSE(is_recorded(jobs.front()));
}

}  // namespace
}  // namespace tercet::controller
