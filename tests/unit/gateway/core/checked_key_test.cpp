#include "common/model/format3_checked_key.h"

#include "common/model/token_mark.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class CheckedKeys : public Stage {
 protected:
  CheckedKeys() { spec.caller_token_hash = to_hex(sha256("ours")); }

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

TEST_F(CheckedKeys, OneThatLacksItsTokenIsToBeSentAgain) {
  pass_a_checkpoint();
  call(CheckedKey::join("key", "ours"));
  start_gateway();
  for (const char* when : {"during the recovery", "after it"}) {
    for (const Heard* heard : {&repeat(0), &repeat(mark_of_token(spec.caller_token_hash)),
                               &repeat(mark_of_token("a former one"))}) {
      ASSERT_TRUE(is_answered(*heard));
      EXPECT_EQ(heard->verdict, Verdict::kUnavailable) << when;
    }
  }
  EXPECT_TRUE(call(CheckedKey::join("key", "ours")).replayed) << "sent again, with its token";
}

}  // namespace
}  // namespace tercet::gateway
