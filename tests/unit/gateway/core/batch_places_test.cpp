#include "common/base/codec.h"
#include "gateway/requests/pending_requests.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class BatchPlacesTest : public testing::Test {
 protected:
  void add(const Bytes& name, ByteView body = "", RealTime arrived = {}) {
    pending.add({.request = {"POST", "/", "", body}}, Await::kReply,
                [this, name](const Answer& answer) { heard.emplace_back(name, status_of(answer)); },
                {.time = arrived});
  }
  static Bytes last_piece_of_a_result() {
    InputCutter cutter(7, SharedBytes(Bytes(2 * kMaxBody, 'x')));
    cutter.cut(kMaxBody);
    return cutter.cut(kMaxBody);
  }
  void seal(SharedBytes inputs) {
    protocol::Entry entry;
    entry.index = 1;
    entry.inputs = std::move(inputs);
    pending.sealed_as(entry, tick);
  }
  void reply_to(size_t place, uint16_t status) {
    if (!pending.awaits_reply(input_id(1, place))) return;
    pending.take(input_id(1, place)).value().respond({Verdict::kReplied, {.response = {status}}});
  }

  using Heard = std::vector<std::pair<Bytes, int>>;
  sim::World world;
  const std::unique_ptr<sim::Process> process = std::make_unique<sim::Process>(world, "g");
  UsageMeter usage{process->loop};
  GuestSpec spec{};
  PendingRequests pending{spec, usage};
  const RealTime tick{4ms};
  Heard heard;
};

TEST_F(BatchPlacesTest, ThoseWhoHaveHardlyWaitedStayWhenAnOlderOneIsRefused) {
  add("ann");
  add("bob", "", RealTime(1s));
  pending.refuse_unsealed(tick, "not now", tick + 64ms);
  ASSERT_EQ(heard, (Heard{{"ann", 503}}));
  seal(pending.take_batch(RealTime(2s), {}, 0).bytes);
  reply_to(0, 200);
  EXPECT_EQ(heard, (Heard{{"ann", 503}, {"bob", 200}}));
}

TEST_F(BatchPlacesTest, TheLastPieceOfAResultHasAPlaceThatIsNoClients) {
  add("ann");
  add("bob");
  seal(pending.take_batch(tick, {}, 0, last_piece_of_a_result()).bytes);
  reply_to(1, 200);
  reply_to(2, 402);
  EXPECT_EQ(heard, (Heard{{"ann", 200}, {"bob", 402}}));
  EXPECT_FALSE(pending.has_sealed());
}

TEST_F(BatchPlacesTest, TheLastPieceOfARequestHasItsClientsPlace) {
  add("ann");
  add("bob", Bytes(2 * kMaxBody, 'x'));
  const Bytes piece = pending.cut_large(2 * kMaxBody, tick);
  seal(pending.take_batch(tick, {}, 0, piece).bytes);
  reply_to(0, 201);
  reply_to(1, 200);
  EXPECT_EQ(heard, (Heard{{"bob", 201}, {"ann", 200}}));
}

TEST_F(BatchPlacesTest, ClientsWhoseRequestsWereSealedInOtherPlacesGetNobodysReply) {
  add("ann");
  add("bob");
  seal(SharedBytes(last_piece_of_a_result().append(pending.take_batch(tick, {}, 0).bytes.view())));
  reply_to(1, 200);
  reply_to(2, 402);
  EXPECT_EQ(heard, (Heard{{"ann", 504}, {"bob", 504}}));
  EXPECT_FALSE(pending.has_sealed());
}

}  // namespace
}  // namespace tercet::gateway
