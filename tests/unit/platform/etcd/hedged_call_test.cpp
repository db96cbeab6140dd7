#include "platform/etcd/hedged_call.h"

#include "platform/http/server.h"
#include "support/loop_test.h"

namespace tercet::etcd {
namespace {

// Three members, of which the first to be asked has frozen.
class HedgedCallTest : public test::LoopTest {
 protected:
  HedgedCallTest() {
    EtcdOptions options;
    for (Members::Member member = 0; member < 3; ++member) {
      servers.push_back(*http::Server::listen(loop, test::kAnyPort, {},
                                              [=, this](const Request&, http::Responder responder) {
                                                serve(member, std::move(responder));
                                              }));
      options.endpoints.push_back("http://" + servers.back()->address());
    }
    members.emplace(loop, options);
    members->note_success(0);
  }

  void serve(Members::Member member, http::Responder responder) {
    if (member == 0) return frozen.push_back(std::move(responder));
    if (refusals_left-- > 0) return responder.send({refusal, {}, "no leader"});
    responder.send({200, {}, "answer"});
  }

  int refusals_left = 0;
  uint16_t refusal = 503;
  std::vector<std::unique_ptr<http::Server>> servers;
  std::vector<http::Responder> frozen;
  std::optional<Members> members;
};

TEST_F(HedgedCallTest, ACallOutlastsAnElectionWithoutWaitingForTheFrozenMemberOrAskingItTwice) {
  refusals_left = 5;
  std::optional<Bytes> answer;
  HedgedCall::start(loop, *members, {"/", "", /*max_copies=*/2, /*spacing=*/1ms, /*timeout=*/1h},
                    [&](const Result<ByteView>& body, bool) { answer = body.value_or("none"); });
  ASSERT_TRUE(eventually([&] { return answer && !frozen.empty(); }));
  EXPECT_EQ(answer, "answer");
  EXPECT_EQ(frozen.size(), 1u);
}

// From release 3.6 on, that is how a learner refuses every read and write.
TEST_F(HedgedCallTest, TheNextMemberIsAskedAfterA400Too) {
  refusal = 400;
  refusals_left = 1;
  members->note_success(1);
  std::optional<bool> has_succeeded;
  HedgedCall::start(loop, *members, {.path = "/", .timeout = 1h},
                    [&](const Result<ByteView>& body, bool) { has_succeeded = body.has_value(); });
  ASSERT_TRUE(eventually([&] { return has_succeeded == false; }));
  EXPECT_EQ(members->current(), 2u);
}

}  // namespace
}  // namespace tercet::etcd
