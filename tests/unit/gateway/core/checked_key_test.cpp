#include "common/model/checked_key.h"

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

}  // namespace
}  // namespace tercet::gateway
