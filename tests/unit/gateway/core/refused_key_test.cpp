#include "stage.h"

namespace tercet::gateway {
namespace {

class AClientThatAwaitsA202 : public Stage {
 protected:
  const Heard& post(ByteView key, ByteView path) {
    Heard& heard = answers.emplace_back();
    gateway->submit(spec.id, {key, {"POST", path}}, Await::kSaved,
                    [this, &heard](const Answer& answer) {
                      heard.verdict = answer.verdict;
                      statuses.push_back(status_of(answer));
                    },
                    {});
    return heard;
  }

  std::vector<int> statuses;
};

TEST_F(AClientThatAwaitsA202, HearsInsteadThatItsKeyIsRefused) {
  ASSERT_TRUE(is_answered(post("one", "/pay")));
  ASSERT_TRUE(is_answered(post("one", "/refund")));
  post("one", "/refund");
  ASSERT_TRUE(is_answered(post("two", "/refund")));
  ASSERT_TRUE(is_answered(post("one", "/pay")));
  EXPECT_EQ(statuses, (std::vector{202, 422, 422, 202, 202}));
}

}  // namespace
}  // namespace tercet::gateway
