#include "common/model/token_mark.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

// The gateway is never told how the upgrade ended, as while etcd is slow.
class AnUpgradeWithAToken : public Stage {
 protected:
  void upgrade() {
    spec.first_revision = revision_of(spec);
    spec.upgrade = Upgrade{.to = revision_of(spec), .force = true};
    spec.upgrade->to.number = 1;
    spec.upgrade->to.caller_token_hash = hash;
    for (size_t host = 0; host < 3; ++host) {
      machines[host].host->set_replica_configs({{spec, assignment.epoch}});
    }
    gateway->assign(spec, assignment);
    ASSERT_TRUE(comes_to([](const GuestReport& now) { return now.upgrade.number == 1; }));
    ASSERT_EQ(report().upgrade.failure, "");
  }

  std::optional<Verdict> verdict_for(uint64_t mark) {
    Heard& heard = answers.emplace_back();
    gateway->submit(spec.id, {"", {"GET", "/"}}, Await::kReply,
                    [&heard](const Answer& answer) { heard.verdict = answer.verdict; },
                    {.token = mark});
    is_answered(heard, 5s);
    return heard.verdict;
  }

  const std::string hash = to_hex(sha256("new"));
};

TEST_F(AnUpgradeWithAToken, LetsNoOtherCallerInOnceItHasTakenOver) {
  EXPECT_EQ(verdict_for(kNoToken), Verdict::kReplied);
  ASSERT_NO_FATAL_FAILURE(upgrade());
  EXPECT_EQ(verdict_for(kNoToken), Verdict::kUnavailable);
  EXPECT_EQ(verdict_for(mark_of_token("a former one")), Verdict::kUnavailable);
  EXPECT_EQ(verdict_for(mark_of_token(hash)), Verdict::kReplied);
  EXPECT_EQ(verdict_for(kSiblingToken), Verdict::kReplied);
}

}  // namespace
}  // namespace tercet::gateway
