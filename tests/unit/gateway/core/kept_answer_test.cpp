#include <gtest/gtest.h>

#include "gateway/requests/answer.h"

namespace tercet::gateway {
namespace {

TEST(KeptAnswer, NamesTheOwnerOfItsBodyEvenAfterAMove) {
  const SharedBytes body(Bytes(1000, 'x'));
  KeptAnswer first({.reply = {.response = {200, "", body.view()}}, .owner = &body});
  const KeptAnswer kept = std::exchange(first, {});
  const Answer answer = kept.answer();
  ASSERT_NE(answer.owner, nullptr);
  EXPECT_EQ(answer.owner->slice(answer.reply.response.body).view().data(), body.view().data());
}

}  // namespace
}  // namespace tercet::gateway
