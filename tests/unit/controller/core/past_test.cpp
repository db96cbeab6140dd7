// The register's records of past guests: packing loses none, and their number costs nothing.
#include <gtest/gtest-spi.h>

#include "archiver/core/missed_stops.h"
#include "cluster/records/past_page.h"
#include "cluster/records/pruned_stops.h"
#include "controller/past/successions.h"
#include "controller/policy/timings.h"
#include "controller/state/register_choice.h"
#include "unit/controller/core/aged_stage.h"

namespace tercet::controller {
namespace {

using testing::HasSubstr;
namespace keys = cluster::keys;

// At 100 stops a minute.
constexpr int kTenants = 200;
constexpr size_t kStopsOfADay = 144'000 / kTenants, kStopsOfAMonth = 30 * kStopsOfADay;

class PackedRecords : public AgedStage {
 protected:
  PackedRecords() { past_limits = {.recent = 0, .batch = 1}; }

  // Then the next leader has only pages to go by.
  void pack_all() {
    churn(1, "somebody");
    ASSERT_TRUE(eventually([&] {
      return count_keys(keys::kHeldNames) + count_keys(keys::kWithdrawn) == 0 &&
             count_keys(keys::kSuccessions) == 1;
    }));
    change_leader();
  }
  bool knows_file(const std::string& state, const Tenant& tenant) {
    return ask([&](auto done) { leader().find_final_backup(state, tenant, done); }).has_value();
  }
  // As from a backup that has that token.
  std::string token_after_restore(const std::string& name, const std::string& token) {
    Deployment restore{.spec = spec_of(name, "ann", token), .file = BackupSource{"ann", name}};
    restore.spec.archive.value.restored_as = RestoredAs::kFork;
    return start(restore).value().spec.caller_token_hash;
  }
};

TEST_F(PackedRecords, ANameIsHeldForADayOrUntilItsTenantTakesItAgain) {
  start_cluster(6);
  for (const char* name : {"shop", "till"}) start_and_stop(spec_of(name, "ann"));
  pack_all();
  EXPECT_THAT(refusal_of(spec_of("shop", "bob")), HasSubstr("given up"));

  ASSERT_TRUE(deploy("till"));
  start_and_stop(spec_of("shop", "ann"));
  ASSERT_TRUE(stop("till"));
  pack_all();
  EXPECT_THAT(refusal_of(spec_of("till", "ann")), HasSubstr("given up"));

  const auto pass = [&, chief = leader_id()](Duration time) {
    controllers.at(chief).process.loop.leap(time);
    wait(10s);
  };
  kill(leader_id() == "c1" ? "c2" : "c1");
  pass(timings::kNameHold - 1h);
  EXPECT_THAT(refusal_of(spec_of("shop", "bob")), HasSubstr("given up"));
  pass(1h);
  EXPECT_EQ(refusal_of(spec_of("shop", "bob")), "");
  EXPECT_EQ(count_keys(keys::kPastNames), 0u);
}

TEST_F(PackedRecords, ATokenThatALaterNamesakeReplacedStaysWithdrawn) {
  start_cluster(6);
  start_and_stop(spec_of("shop", "ann", "stolen"));
  start_and_stop(spec_of("till", "ann", "sound"));
  pack_all();
  start_and_stop(spec_of("shop", "ann", "fresh"));
  pack_all();
  EXPECT_EQ(token_after_restore("shop", "stolen"), "fresh");
  EXPECT_EQ(token_after_restore("till", "sound"), "sound");
}

TEST_F(PackedRecords, AFinalBackupOutlastsTheRestOfItsStop) {
  start_cluster(3);
  const std::string state(64, 'a');
  start_and_stop(spec_of("ledger", "ann"), state);
  pack_all();
  EXPECT_TRUE(knows_file(state, "ann"));
  EXPECT_FALSE(knows_file(state, "bob"));

  churn(Successions::kMostEnded + 200, "ann");
  pack_all();
  EXPECT_EQ(count_keys(keys::kPastFiles), 1u);
  EXPECT_TRUE(knows_file(state, "ann"));
}

TEST_F(PackedRecords, ARegisterThatMayBeBehindLetsNoFileInAPageBeContinued) {
  const cluster::SuccessionRecord stopped{.stage = cluster::SuccessionRecord::Stage::kEnded,
                                          .final_backup = cluster::FinalBackup{"state"}};
  const SharedBytes page(cluster::print_page({cluster::pack_succession({7}, stopped)}));
  archive::RegisterCopy copy{.entries = {{keys::kPastFiles + "ann/1", page}}};
  void_grants(copy);
  const cluster::PastEntry entry = cluster::parse_page(copy.entries[0].value->view()).value().at(0);
  EXPECT_FALSE(entry.alias);
  EXPECT_TRUE(cluster::unpack_succession(entry).value().final_backup.value().has_moved);
}

TEST_F(PackedRecords, ALeaderTakesNoCommandBeforeItHasThePages) {
  start_cluster(3, 1, 1);
  start_and_stop(spec_of("shop", "ann"));
  wait(1s);
  kill("c1");
  world.etcd.unlistable = keys::kPast;
  start_controller("c1");
  EXPECT_THAT(refusal_of(spec_of("shop", "bob")), HasSubstr("still reading"));
  world.etcd.unlistable.reset();
  await_register();
  EXPECT_THAT(refusal_of(spec_of("shop", "bob")), HasSubstr("given up"));
}

TEST_F(PackedRecords, APageThatIsDamagedInEtcdIsWrittenAgain) {
  start_cluster(3);
  start_archivers();
  start_and_stop(spec_of("shop", "ann"));
  pack_all();
  const auto stored = [&] { return world.etcd.list(keys::kPastNames + "ann/").items.at(0); };
  const Store::Item sound = stored();
  world.etcd.commit({.writes = {{sound.key, "damaged"}}});
  EXPECT_TRUE(eventually([&] { return stored().value == sound.value; }));

  await_register();
  kill(leader_id());
  world.etcd.commit({.writes = {{sound.key, "damaged"}}});
  await_register();
  EXPECT_THAT(refusal_of(spec_of("shop", "bob")), HasSubstr("given up"));
}

TEST_F(PackedRecords, AtTheClustersBoundTheTenantWithMostGivesWay) {
  past_limits.most_bytes = 200 << 10;
  fill_register(1, kStopsOfAMonth);
  start_cluster(3);
  start_and_stop(spec_of("shop", "ann", "stolen"));
  pack_all();
  const size_t with_keys = past_limits.most_bytes * 21 / 20;
  EXPECT_TRUE(eventually([&] { return bytes_under(keys::kPages) < with_keys; }));
  start_and_stop(spec_of("shop", "ann", "fresh"));
  EXPECT_EQ(token_after_restore("shop", "stolen"), "fresh");
}

class AnArchiverThatWasAway : public PackedRecords {
 protected:
  // It runs on, but hears nothing from the leader.
  void leave() {
    start_cluster(9, 1, 1);
    start_archivers();
    shop = start({spec_of("shop", "ann")}).value().spec.id;
    till = start({spec_of("till", "ann")}).value().spec.id;
    await_register();
    world.fabric.cut("c1", "a3");
    ASSERT_TRUE(ask([&](auto done) { leader().stop("shop", {}, done, {}, {.is_forced = true}); }));
  }
  void return_and_expect_one_stop() {
    wait(1s);
    archive::ArchiveStore& store = archivers.at("a3").archiver->store();
    for (const GuestId id : {shop, till}) store.record(archive::AskSeal{.succession = id});
    world.fabric.reset_links("a3");  // Or the stop's own record would still arrive.
    world.fabric.mend("c1", "a3");
    await_register();
    EXPECT_EQ(store.catalog().find(shop)->notes.stopped, shop);
    EXPECT_EQ(store.catalog().find(till)->notes.stopped, GuestId{});
  }

  GuestId shop, till;
};

TEST_F(AnArchiverThatWasAway, LearnsOfAStopFromItsPage) {
  leave();
  churn(1, "ann");
  return_and_expect_one_stop();
}

TEST_F(AnArchiverThatWasAway, LearnsOfAStopThatTheRegisterHasForgotten) {
  leave();
  churn(Successions::kMostEnded + 200, "ann");
  return_and_expect_one_stop();
}

class AForgottenStop : public PackedRecords {
 protected:
  static constexpr int kStopsToForget = Successions::kMostEnded + 200;

  // No gateway of this stage feeds an archiver, so the test gives them the guest's log.
  GuestId archive_and_stop(const GuestSpec& spec, const std::string& final_state = {}) {
    const auto deploy_as_operator = [&](auto done) { leader().deploy({spec, "module"}, done); };
    const GuestSpec started = ask<GuestStatus>(deploy_as_operator).value().spec;
    for (auto& [id, keeper] : archivers)
      keeper.archiver->store().record(archive::BeginRun{1, started, Checkpoint{}.index});
    stop_by_force(spec.name, final_state);
    return started.id;
  }
  void stop_by_force(const std::string& name, const std::string& final_state = {}) {
    const StopTerms terms{.is_forced = true, .final_state = final_state};
    EXPECT_TRUE(ask([&](auto done) { leader().stop(name, std::nullopt, done, {}, terms); }));
  }
  // Whether the operator's restore of that name asks the archivers for the log of `guest`.
  bool restore_chooses(const std::string& name, GuestId guest) {
    wait(1s);
    bool is_asked_for = false;
    world.fabric.tap = [&, question = encode(archive::AskStanding{guest, {}})](
                           const std::string& from, const std::string& to, ByteView message) {
      is_asked_for |= from[0] == 'c' && to[0] == 'a' && message.find(question) != ByteView::npos;
    };
    EXPECT_FALSE(ask<GuestStatus>([&](auto done) { leader().restore_from_archive({name}, done); }));
    world.fabric.tap = {};
    return is_asked_for;
  }

  void start_till_in_a_roll() {
    formats_of_hosts.newest = number_of(Format::kFifth);
    start_cluster(6, 1, 1);
    for (const char* id : {"a1", "a2", "a3"}) start_archiver(id);
    wait(5s);
    ASSERT_TRUE(start({spec_of("till", "ann")}));
    wait(5s);
  }
  void finish_roll() {
    formats_of_hosts = known_formats();
    for (const char* id : {"h1", "h2", "h3", "h4", "h5", "h6"}) {
      kill(id);
      start_host(id);
    }
    await_register();
  }
  // Its hosts are down, so only the archivers can tell that it was stopped.
  bool is_till_listed_under(const sim::Etcd::Copy& copy) {
    wait(5s);
    for (const char* id : {"c1", "g1", "h1", "h2", "h3", "h4", "h5", "h6"}) kill(id);
    for (const char* id : {"a1", "a2", "a3"}) kill_archiver(id);
    world.etcd.restore(copy);
    for (const char* id : {"a1", "a2", "a3"}) start_archiver(id);
    start_controller("c1");
    wait(30s);
    return count_keys(keys::kGuests + "till") > 0;
  }
  bool is_revived_after(int later_stops, bool finishes_roll) {
    start_till_in_a_roll();
    const sim::Etcd::Copy copy = world.etcd.copy();
    if (finishes_roll) finish_roll();
    stop_by_force("till");
    churn(later_stops, "ann");
    return is_till_listed_under(copy);
  }
};

TEST_F(AForgottenStop, IsNotTakenForEarlierThanAnotherTenantsNamesake) {
  start_cluster(6);
  start_archivers();
  archive_and_stop(spec_of("shop", "bob"));
  const GuestId last = archive_and_stop(spec_of("shop", "ann"));
  churn(kStopsToForget, "ann");
  EXPECT_TRUE(restore_chooses("shop", last));
}

TEST_F(AForgottenStop, IsNotTakenForEarlierThoughItsFinalBackupIsRemembered) {
  start_cluster(6);
  start_archivers();
  archive_and_stop(spec_of("shop", "bob"));
  const GuestId last = archive_and_stop(spec_of("shop", "ann"), std::string(64, 'a'));
  churn(kStopsToForget, "ann");
  EXPECT_TRUE(restore_chooses("shop", last));
}

using AnEtcdOfFormat5 = AForgottenStop;

TEST_F(AnEtcdOfFormat5, RevivesNoGuestWhoseStopWasPackedAfterTheRoll) {
  EXPECT_FALSE(is_revived_after(3, /*finishes_roll=*/true));
}

TEST_F(AnEtcdOfFormat5, RevivesNoGuestThatWasLatelyStoppedInTheRoll) {
  EXPECT_FALSE(is_revived_after(3, /*finishes_roll=*/false));
}

TEST_F(AnEtcdOfFormat5, RevivesNoGuestWhoseStopWasForgottenAfterTheRoll) {
  EXPECT_FALSE(is_revived_after(kStopsToForget, /*finishes_roll=*/true));
}

TEST_F(AnEtcdOfFormat5, RevivesNoGuestWhoseStopWasForgottenInTheRoll) {
  EXPECT_FALSE(is_revived_after(kStopsToForget, /*finishes_roll=*/false));
}

TEST_F(AnEtcdOfFormat5, KeepsAGuestThatRunsThoughManyWereStoppedAroundIt) {
  start_till_in_a_roll();
  const sim::Etcd::Copy copy = world.etcd.copy();
  churn(kStopsToForget, "ann");
  finish_roll();
  churn(kStopsToForget, "ann");
  EXPECT_TRUE(is_till_listed_under(copy));
}

TEST(PrunedStops, TakeOneRangeForEachRunOfIds) {
  cluster::format5::PrunedStops stops;
  for (const uint64_t id : {3, 5, 9, 4, 2}) stops.add({id}, 0);
  stops.add({6}, 1);
  EXPECT_EQ(stops.ranges.size(), 3u);
  for (const uint64_t id : {2, 3, 4, 5, 9}) EXPECT_EQ(stops.forced_recoveries_of({id}), 0u);
  for (const uint64_t id : {1, 7, 8, 10}) EXPECT_FALSE(stops.forced_recoveries_of({id}));
  EXPECT_EQ(stops.forced_recoveries_of({6}), 1u);
}

// Only its record tells a restore that the archive has every reply of a stopped guest. This is an
// open bug, so the promise is expected to fail.
TEST_F(AForgottenStop, OpenBugHasItsRecordForAsLongAsItsArchive) {
  start_cluster(6);
  start_archivers();
  const GuestId shop = archive_and_stop(spec_of("shop", "ann"));
  const auto can_be_judged = [&] {
    return archivers.at("a1").archiver->store().catalog().find_named("shop").empty() ||
           std::ranges::any_of(world.etcd.list(keys::kPastStops).items, [&](const auto& page) {
             return cluster::page_has_key(*page.value, shop.value);
           });
  };
  churn(3, "ann");
  ASSERT_TRUE(eventually(can_be_judged));
  churn(kStopsToForget, "ann");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(can_be_judged()), "can_be_judged");
}

TEST(MissedStops, ARecordThatWasLostOrDamagedIsNoStop) {
  using cluster::SuccessionRecord;
  const SharedBytes live(print_record(SuccessionRecord{.tenant = "ann", .number = 5}));
  const archive::RegisterCopy before{.origins = {"one"},
                                     .entries = {{keys::succession({7}), live}}};
  const auto count_stops = [&](std::vector<std::string> origins, uint64_t oldest_stop) {
    const SharedBytes page(
        cluster::print_page({cluster::pack_succession({8}, {.end_number = oldest_stop})}));
    const archive::RegisterCopy after{.origins = std::move(origins),
                                      .entries = {{keys::kPastStops + "ann/1", page}}};
    return archive::find_missed_stops(before, after).size();
  };
  EXPECT_EQ(count_stops({"one"}, 9), 1u);
  EXPECT_EQ(count_stops({"one", "after a loss"}, 9), 0u);
  EXPECT_EQ(count_stops({"one"}, 4), 0u);
}

class AnAgedRegister : public AgedStage {
 protected:
  AnAgedRegister() {
    world.etcd.on_revision = [this, check = world.etcd.on_revision](const auto& changes) {
      for (const Store::Item& item : changes)
        work.to_etcd += item.key.size() + item.value.value_or("").size();
      check(changes);
    };
    world.fabric.tap = [this](const std::string& from, const std::string& to, ByteView message) {
      if (from[0] != 'a' && to[0] != 'a') return;
      work.with_archivers += message.size();
      work.longest_message = std::max(work.longest_message, message.size());
    };
  }

  struct Work {
    size_t to_etcd = 0;
    size_t with_archivers = 0;
    size_t longest_message = 0;
  };
  Work work_of(const Task& task) {
    work = {};
    task();
    return work;
  }
  void end_cluster() {
    while (!controllers.empty()) kill(std::string(controllers.begin()->first));
    while (!archivers.empty()) kill_archiver(std::string(archivers.begin()->first));
  }
  void resume_cluster() {
    for (const char* id : {"c1", "c2"}) start_controller(id);
    start_archivers();
  }

  Work work;
};

TEST_F(AnAgedRegister, AStopAndAnElectionTakeNoMoreThanTwiceTheBytesOfTheFirst) {
  start_cluster(3);
  start_archivers();
  const Work first_stops = work_of([&] { churn(64, "merchant-0"); });
  churn(static_cast<int>(past_limits.recent), "merchant-0");
  const Work first_election = work_of([&] { change_leader(); });

  end_cluster();
  fill_register(kTenants, kStopsOfAMonth);
  resume_cluster();
  const Work stops = work_of([&] { churn(64, "merchant-1"); });
  const Work election = work_of([&] { change_leader(); });

  EXPECT_LT(stops.to_etcd, 2 * first_stops.to_etcd);
  EXPECT_LT(stops.with_archivers, 2 * first_stops.with_archivers);
  EXPECT_LT(election.to_etcd, 2 * first_election.to_etcd);
  EXPECT_LT(election.with_archivers, 2 * first_election.with_archivers);
}

TEST_F(AnAgedRegister, ItHasStoppedGrowingAfterAMonth) {
  fill_register(1, kStopsOfAMonth);
  start_cluster(3);
  churn(400, "merchant-0");
  const size_t listed = count_keys(keys::kState), bytes = bytes_under(keys::kPages);
  churn(800, "merchant-0");
  EXPECT_LT(count_keys(keys::kState), listed + 3 * past_limits.batch);
  // Each queue may be anywhere between two drops. With none, these stops would add 50 KiB.
  EXPECT_LT(bytes_under(keys::kPages), bytes + 3 * past_limits.page_bytes);
  EXPECT_GE(bytes_under(keys::kPastSettings), size_t{256} << 10);
}

// More than any link takes in one message.
TEST_F(AnAgedRegister, ItComesBackInPiecesToAnEmptyArchiverAndToANewEtcd) {
  const sim::Etcd::Copy empty = world.etcd.copy();
  fill_register(kTenants + 50, kStopsOfAMonth);
  const size_t bytes = bytes_under(keys::kPages);
  ASSERT_GT(bytes, Link::kMaxMessage);
  start_cluster(3);
  start_archivers();
  ASSERT_TRUE(ask([&](auto done) { leader().revoke("h3", done); }));
  await_register();

  kill("c1");
  kill("c2");
  kill_archiver("a1");
  disks.erase("a1");
  start_archiver("a1");
  const auto& refilled = archivers.at("a1").archiver->store().catalog().kept_register().copy;
  ASSERT_TRUE(eventually([&] { return refilled.vouches(); }, 60s));
  EXPECT_EQ(refilled.entries.size(), count_keys(keys::kPages) + count_keys(keys::kRevoked));

  end_cluster();
  for (const char* id : {"h1", "h2", "h3", "g1", "g2"}) kill(id);
  world.etcd.restore(empty);
  resume_cluster();
  EXPECT_EQ(bytes_under(keys::kPages), bytes);
  EXPECT_LE(world.etcd.list(keys::kRevoked).items.at(0).modified,
            world.etcd.list(keys::kPages).items.at(0).modified);
  EXPECT_LT(work.longest_message, archive::kRegisterPatchBytes * 9 / 8);
}

}  // namespace
}  // namespace tercet::controller
