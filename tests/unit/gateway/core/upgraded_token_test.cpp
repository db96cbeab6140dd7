#include <gtest/gtest-spi.h>

#include "common/base/format_rules.h"
#include "common/model/token_mark.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

// The token is set first, as `tercet upgrade` does. The gateway is never told how the upgrade
// ended, as while etcd is slow.
class AnUpgradeWithAToken : public Stage {
 protected:
  void order(bool force = true) {
    spec.caller_token_hash = hash;
    gateway->assign(spec, assignment);
    spec.first_revision = revision_of(spec);
    spec.upgrade = Upgrade{.to = revision_of(spec), .force = force};
    spec.upgrade->to.number = 1;
    spec.upgrade->terms.value.discards_memory = true;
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

TEST_F(AnUpgradeWithAToken, TurnsStrangersAwayAndServesItsCallersAllThrough) {
  order();
  while (report().upgrade.number == 0) {
    ASSERT_EQ(status_for(kNoToken), 401);
    ASSERT_EQ(status_for(mark_of_token("a former one")), 401);
    ASSERT_EQ(status_for(mark_of_token(hash)), 200);
    ASSERT_EQ(status_for(kNoToken, "Authorization: Bearer new\r\n"), 200);
  }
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

TEST_F(AnUpgradeWithAToken, ThatCannotBeginKeepsNobodyWaitingAtANewGateway) {
  order();
  kill_host(2);
  ASSERT_TRUE(reaches(GuestState::kPaused));
  const auto is_saved = [&](ByteView key) {
    Heard& heard = answers.emplace_back();
    gateway->submit(spec.id, {key, {"GET", "/", "Authorization: Bearer new\r\n"}}, Await::kSaved,
                    [&heard](const Answer& answer) { heard.verdict = answer.verdict; },
                    {.token = kNoToken});
    return is_answered(heard) && heard.verdict == Verdict::kSaved;
  };
  ASSERT_TRUE(is_saved("first"));
  start_gateway();
  world.scheduler.run_for(4s);
  EXPECT_TRUE(is_saved("second"));
}

class ASlowGuestsUpgradeWithAToken : public AnUpgradeWithAToken {
 protected:
  ASlowGuestsUpgradeWithAToken() {
    spec.mips = 1;
    spec.env = {"WORK=20000"};
  }
};

TEST_F(ASlowGuestsUpgradeWithAToken, GivesTheNewProgramNoStrangerWhoWasQueued) {
  if (!format_rules::awaits_rest(spec.format)) GTEST_SKIP();
  for (int stranger = 0; stranger < 60; ++stranger) send();
  order(/*force=*/false);
  const Heard& last = answers.back();
  ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.upgrade.number == 1; }));
  ASSERT_EQ(report().upgrade.failure, "");
  EXPECT_TRUE(last.verdict);
}

TEST_F(ASlowGuestsUpgradeWithAToken, OpenBugGivesTheNewProgramNoStrangerThoughItIsForced) {
  for (int stranger = 0; stranger < 60; ++stranger) send();
  order();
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
