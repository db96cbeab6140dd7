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

}  // namespace
}  // namespace tercet::gateway
