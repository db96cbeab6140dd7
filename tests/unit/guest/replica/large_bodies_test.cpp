#include "common/base/codec.h"
#include "common/exchange/large_body.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec mirror_spec(Format format) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  spec.memory_mib = 64;
  spec.key_limit = 10;  // The least room for replies.
  return spec;
}

class LargeBodies : public testing::Test {
 protected:
  static constexpr size_t kPiece = 512 << 10;

  SharedBytes next_piece(ByteView and_then = {}) {
    return SharedBytes(cutter.cut(kPiece).append(and_then));
  }
  InputId deliver(SharedBytes inputs) {
    guest.replica().deliver(++batch, guest.now(), std::move(inputs));
    guest.run_for(8ms);
    return input_id(batch, 0);
  }
  InputId deliver_the_rest() {
    while (!cutter.has_ended()) deliver(next_piece());
    guest.run_for(1s);
    return input_id(batch, 0);
  }

  Driver guest{"unit_mirror", mirror_spec(Format::kFourth)};
  const Sent large{"/echo", Bytes(kPiece, 'a') + Bytes(kPiece, 'b') + Bytes(kPiece, 'c')};
  const Bytes small = encode(Sent{"/echo", "small"}.input());
  InputCutter cutter{std::get<ClientInput>(large.input())};
  Index batch = 100;
};

TEST_F(LargeBodies, PiecesAreJoinedAcrossASnapshotWhileOtherRequestsPass) {
  const InputId first = deliver(next_piece(small));
  EXPECT_EQ(guest.reply_to(first).value().body, "small");
  deliver(next_piece());
  guest.restore();
  const InputId last = deliver(next_piece(small));
  guest.restore();
  guest.run_for(1s);
  EXPECT_TRUE(guest.reply_to(last).value().body == large.body);
  EXPECT_EQ(guest.reply_to(last + 1).value().body, "small");
}

TEST_F(LargeBodies, ParkedPiecesKeepTheirPlaces) {
  deliver(next_piece());
  while (!cutter.has_ended()) guest.replica().park(++batch, guest.now(), next_piece(small));
  guest.restore();
  guest.replica().recall(guest.now());
  guest.run_for(1s);
  EXPECT_EQ(guest.reply_to(input_id(batch - 1, 0)).value().body, "small");
  EXPECT_TRUE(guest.reply_to(input_id(batch, 0)).value().body == large.body);
  EXPECT_EQ(guest.reply_to(input_id(batch, 1)).value().body, "small");
}

TEST_F(LargeBodies, OneThatIsBrokenOffIsNeverSeenAndSpoilsNoOther) {
  deliver(next_piece());
  deliver(SharedBytes(small));
  EXPECT_FALSE(guest.reply_to(deliver_the_rest()));
  cutter.start_over();
  deliver(next_piece());
  cutter.start_over();
  EXPECT_TRUE(guest.reply_to(deliver_the_rest()).value().body == large.body);
  EXPECT_EQ(guest.outputs_of(OutputKind::kReply).size(), 2);
}

TEST_F(LargeBodies, OnlyALastPieceAnswersItsCall) {
  cutter = InputCutter(7, SharedBytes(encode(Input(CallResult{7, {200, "", large.body}}))));
  while (!cutter.has_ended()) {
    const std::vector<uint64_t> calls = calls_answered_in(next_piece(small).view());
    EXPECT_EQ(calls, std::vector<uint64_t>(cutter.has_ended() ? 1 : 0, 7));
  }
}

TEST_F(LargeBodies, ANoticeComesTwoTicksBeforeAReplyAndBeforeItsReplay) {
  for (const size_t round : {1, 2}) {
    const InputId input = guest.send({"/make/16777216", "", "key"});
    guest.run_for(2 * usual_spec().timing.tick);
    EXPECT_EQ(guest.outputs_of(OutputKind::kLargeBodyNotice).size(), round);
    EXPECT_FALSE(guest.reply_to(input));
    guest.restore();
    guest.run_for(2s);
    EXPECT_TRUE(guest.reply_to(input).value().body == Bytes(kMaxLargeBody, 'b'));
    EXPECT_EQ(guest.reply_to(input).value().replayed, round == 2);
  }
}

TEST_F(LargeBodies, ABackupMayHoldOneAsAReplyAnOpenCallAndAWaitingRequest) {
  const Sent report{"/make/16777216", "", "key"}, waiting{"/echo", large.body, "other"};
  guest.ask(report);
  guest.send({.target = "/forward", .body = large.body, .headers = "X-To: http://bank.test/\r\n"});
  guest.run_for(3s);
  ASSERT_EQ(guest.outputs_of(OutputKind::kCall).size(), 1);
  guest.send(waiting);
  Driver copy("unit_mirror", mirror_spec(Format::kFourth), guest.back_up());
  EXPECT_TRUE(copy.ask(waiting).replayed);
}

TEST_F(LargeBodies, EachFormatHasItsLimit) {
  EXPECT_EQ(guest.ask({"/make/16777217"}).body, "too large");
  Driver old("unit_mirror", mirror_spec(Format::kThird));
  EXPECT_EQ(old.ask({"/make/1048577"}).body, "too large");
  EXPECT_EQ(old.ask({"/make/1048576"}).body.size(), kMaxBody);
  EXPECT_TRUE(old.outputs_of(OutputKind::kLargeBodyNotice).empty());
}

TEST_F(LargeBodies, OneThatItsMemoryCannotHoldCostsOnlyItself) {
  GuestSpec spec = mirror_spec(Format::kFourth);
  spec.memory_mib = 8;
  Driver cramped("unit_mirror", spec);
  EXPECT_EQ(cramped.ask({"/echo", Bytes(kMaxLargeBody, 'x')}).status, 500);
  EXPECT_EQ(cramped.ask({"/echo", "small"}).body, "small");
}

}  // namespace
}  // namespace tercet::replica
