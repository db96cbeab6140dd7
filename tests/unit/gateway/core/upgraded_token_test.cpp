#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "common/model/token_mark.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

// The gateway is never told how the upgrade ended, as while etcd is slow.
class AnUpgradeWithAToken : public Stage {
 protected:
  void order(bool force = true) {
    spec.first_revision = revision_of(spec);
    spec.upgrade = Upgrade{.to = revision_of(spec), .force = force};
    spec.upgrade->to.number = 1;
    spec.upgrade->to.caller_token_hash = hash;
    for (size_t host = 0; host < 3; ++host) {
      machines[host].host->set_replica_configs({{spec, assignment.epoch}});
    }
    gateway->assign(spec, assignment);
  }
  void upgrade() {
    order();
    ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.upgrade.number == 1; }));
    ASSERT_EQ(report().upgrade.failure, "");
  }

  uint16_t status_for(uint64_t mark, ByteView headers = "") {
    uint16_t status = 0;
    Heard& heard = answers.emplace_back();
    gateway->submit(spec.id, {"", {"GET", "/", headers}}, Await::kReply,
                    [&](const Answer& answer) {
                      status = status_of(answer);
                      heard.verdict = answer.verdict;
                    },
                    {.token = mark});
    TERCET_CHECK(is_answered(heard, 5s));
    return status;
  }

  // Sends a request with each mark every millisecond until the upgrade has ended. Returns for each
  // mark the statuses that came after that.
  std::map<uint64_t, std::set<uint16_t>> statuses_at_the_end(ByteView headers = "") {
    std::map<uint64_t, std::set<uint16_t>> statuses;
    size_t open = 0;
    for (; report().upgrade.number == 0; world.scheduler.run_for(1ms)) {
      for (const uint64_t mark : {kNoToken, mark_of_token(former), mark_of_token(hash)}) {
        ++open;
        gateway->submit(spec.id, {"", {"GET", "/", headers}}, Await::kReply,
                        [&, mark](const Answer& answer) {
                          --open;
                          if (report().upgrade.number == 1)
                            statuses[mark].insert(status_of(answer));
                        },
                        {.token = mark});
      }
    }
    TERCET_CHECK(world.scheduler.run_until([&] { return open == 0; }, 5s));
    return statuses;
  }

  const std::string former = to_hex(sha256("former"));
  const std::string hash = to_hex(sha256("new"));
};

TEST_F(AnUpgradeWithAToken, LetsNoOtherCallerInOnceItHasTakenOver) {
  EXPECT_EQ(status_for(kNoToken), 200);
  ASSERT_NO_FATAL_FAILURE(upgrade());
  EXPECT_EQ(status_for(kNoToken), 401);
  EXPECT_EQ(status_for(mark_of_token("a former one")), 401);
  EXPECT_EQ(status_for(mark_of_token(hash)), 200);
  EXPECT_EQ(status_for(kNoToken, "Authorization: Bearer old\r\n"), 401);
  EXPECT_EQ(status_for(kNoToken, "Authorization: Basic new\r\n"), 401);
  EXPECT_EQ(status_for(kNoToken, "Accept: */*\r\nauthorization: bearer new\r\n"), 200);
  EXPECT_EQ(status_for(kSiblingToken), 200);
}

using Statuses = std::set<uint16_t>;

TEST_F(AnUpgradeWithAToken, GivesTheNewProgramNoStrangerWhoCameMeanwhile) {
  order();
  EXPECT_EQ(statuses_at_the_end()[kNoToken], Statuses{401});
}

TEST_F(AnUpgradeWithAToken, ServesThoseWhoShowedItMeanwhile) {
  order();
  EXPECT_EQ(statuses_at_the_end("Authorization: Bearer new\r\n")[kNoToken], Statuses{200});
}

TEST_F(AnUpgradeWithAToken, JudgesThoseWhoWaitedByItsOwn) {
  spec.caller_token_hash = former;
  order();
  auto statuses = statuses_at_the_end();
  EXPECT_EQ(statuses[mark_of_token(former)], Statuses{401});
  EXPECT_EQ(statuses[mark_of_token(hash)], Statuses{200});
}

TEST_F(AnUpgradeWithAToken, ThatFailsServesThoseWhoWaitedWithTheFormerOne) {
  if (spec.format == Format::kThird) GTEST_SKIP() << "that format does not refuse this upgrade";
  EXPECT_EQ(status_for(kNoToken), 200);
  spec.caller_token_hash = former;
  order(/*force=*/false);
  auto statuses = statuses_at_the_end();
  ASSERT_NE(report().upgrade.failure, "");
  EXPECT_EQ(statuses[mark_of_token(former)], Statuses{200});
  EXPECT_EQ(statuses[mark_of_token(hash)], Statuses{401});
}

TEST_F(AnUpgradeWithAToken, LetsNoStrangerInByAGatewayThatHasYetToHearOfItsEnd) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  pass_a_checkpoint();
  start_gateway();
  EXPECT_EQ(status_for(kNoToken), 401);
}

TEST_F(AnUpgradeWithAToken, TakesOneThatIsSetBeforeEtcdKnowsOfItsEnd) {
  ASSERT_NO_FATAL_FAILURE(upgrade());
  const std::string third = spec.upgrade->to.caller_token_hash = to_hex(sha256("third"));
  change([](Assignment&) {});
  EXPECT_EQ(status_for(mark_of_token(third)), 200);
  EXPECT_EQ(status_for(mark_of_token(hash)), 401);
}

TEST_F(AnUpgradeWithAToken, OpenBugThatCannotBeginKeepsNobodyWaitingAtANewGateway) {
  order();
  kill_host(2);
  ASSERT_TRUE(reaches(GuestState::kPaused));
  ASSERT_TRUE(is_answered(send("first", Await::kSaved)));
  start_gateway();
  world.scheduler.run_for(4s);
  Heard& heard = answers.emplace_back();
  gateway->submit(spec.id, {"second", {"GET", "/"}}, Await::kSaved,
                  [&heard](const Answer& answer) { heard.verdict = answer.verdict; },
                  {.token = kNoToken});
  const bool was_saved = is_answered(heard) && heard.verdict == Verdict::kSaved;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_saved), "was_saved");
}

// Its open call holds the upgrade up for seconds.
class ALongUpgradeWithAToken : public AnUpgradeWithAToken {
 protected:
  ALongUpgradeWithAToken() {
    spec.mips = 20;
    spec.env = {"WORK=20000", "CALL_URL=http://bank/", "CALL_FOR=/"};
  }
};

TEST_F(ALongUpgradeWithAToken, RefusesNoneOfThoseWhoWaitedAsABurst) {
  std::map<uint16_t, int> statuses;
  for (int request = 0; report().upgrade.number == 0; ++request) {
    if (request == 1000) {
      send();
      order(/*force=*/false);
    }
    gateway->submit(spec.id, {"", {"GET", "/work", "Authorization: Bearer new\r\n"}}, Await::kReply,
                    [&](const Answer& answer) { ++statuses[status_of(answer)]; },
                    {.token = kNoToken});
    world.scheduler.run_for(3ms);
  }
  world.scheduler.run_for(11s);
  EXPECT_GT(statuses[200], 2000);
  EXPECT_EQ(statuses[503], 0);
}

class ASlowGuestsUpgradeWithAToken : public AnUpgradeWithAToken {
 protected:
  ASlowGuestsUpgradeWithAToken() {
    spec.mips = 1;
    spec.env = {"WORK=20000"};
  }
};

TEST_F(ASlowGuestsUpgradeWithAToken, OpenBugGivesTheNewProgramNoStrangerWhoWasQueued) {
  order();
  for (int stranger = 0; stranger < 60; ++stranger) send();
  ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.upgrade.number == 1; }));
  ASSERT_EQ(report().upgrade.failure, "");
  const Heard& last = answers.back();
  ASSERT_FALSE(last.verdict);
  ASSERT_TRUE(is_answered(last, 20s));
  const bool was_served = last.body.find("now_ns") != std::string::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_served), "was_served");
}

}  // namespace
}  // namespace tercet::gateway
