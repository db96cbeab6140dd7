#include "common/model/format3_checked_key.h"

#include "common/model/token_mark.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class CheckedKeys : public Stage {
 protected:
  CheckedKeys() {
    spec.format = assignment.format = Format::kThird;
    spec.caller_token_hash = to_hex(sha256("ours"));
  }
};

TEST_F(CheckedKeys, TheOwnerMarksARepeatThatAGatewayWithOlderSettingsHasNot) {
  call(CheckedKey::join("key", "ours"));
  bool is_replayed = false;
  gateway->submit(spec.id, {"key", {"GET", "/"}}, Await::kReply,
                  [&](const Answer& answer) { is_replayed = answer.reply.replayed; },
                  {.token = mark_of_token(spec.caller_token_hash)});
  world.scheduler.run_for(1s);
  EXPECT_TRUE(is_replayed);
}

// It was deployed in the second format, and has had no upgrade since.
class CheckedKeysOfAnOldGuest : public CheckedKeys {
 protected:
  CheckedKeysOfAnOldGuest() { spec.format = Format::kSecond; }

  bool is_replayed(ByteView headers, uint64_t token) {
    bool replayed = false;
    gateway->submit(spec.id, {"key", {"GET", "/", headers}}, Await::kReply,
                    [&](const Answer& answer) { replayed = answer.reply.replayed; },
                    {.token = token});
    world.scheduler.run_for(1s);
    return replayed;
  }
};

TEST_F(CheckedKeysOfAnOldGuest, TheOwnerMarksARepeatThoughAGatewayHasNotHeardOfTheFormat) {
  pass_a_checkpoint();
  call(CheckedKey::join("key", "ours"));
  EXPECT_TRUE(is_replayed({}, mark_of_token(spec.caller_token_hash)));
  EXPECT_FALSE(is_replayed({}, /*token=*/0));
  EXPECT_FALSE(is_replayed("AUTHORIZATION: Bearer theirs\r\n", /*token=*/0));
  EXPECT_FALSE(is_replayed({}, kNewerToken));
}

// A rebuild, or an old copy of etcd, has left only the log to say that it has the third format.
class CheckedKeysOfARebuiltGuest : public CheckedKeysOfAnOldGuest {
 protected:
  // The new gateway has yet to recover the log.
  void answer_and_rebuild() {
    pass_a_checkpoint();
    call(CheckedKey::join("key", "ours"));
    assignment.format = Format::kFirst;
    start_gateway();
  }
  const Heard& repeat(uint64_t token) {
    Heard& heard = answers.emplace_back();
    gateway->submit(spec.id, {"key", {"GET", "/"}}, Await::kReply,
                    [&heard](const Answer& answer) {
                      heard = {.verdict = answer.verdict, .replayed = answer.reply.replayed};
                    },
                    {.token = token});
    return heard;
  }
};

TEST_F(CheckedKeysOfARebuiltGuest, ARepeatThatWaitsForTheRecoveryGetsItsReply) {
  answer_and_rebuild();
  const Heard& heard = repeat(mark_of_token(spec.caller_token_hash));
  ASSERT_TRUE(is_answered(heard));
  EXPECT_TRUE(heard.replayed);
}

TEST_F(CheckedKeysOfARebuiltGuest, OneWhoseTokenIsNotNamedOrNoLongerKnownIsToBeSentAgain) {
  answer_and_rebuild();
  for (const char* when : {"during the recovery", "after it"}) {
    for (const Heard* heard : {&repeat(0), &repeat(mark_of_token("a former one"))}) {
      ASSERT_TRUE(is_answered(*heard));
      EXPECT_EQ(heard->verdict, Verdict::kUnavailable) << when;
    }
  }
}

}  // namespace
}  // namespace tercet::gateway
