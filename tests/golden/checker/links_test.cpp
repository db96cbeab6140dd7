// What goes over links: between gateways and hosts, among gateways, and to the controller.
#include <gtest/gtest.h>

#include "cluster/membership/proxy_messages.h"
#include "cluster/records/messages.h"
#include "common/exchange/file_order.h"
#include "common/exchange/large_body.h"
#include "gateway/relay/messages.h"
#include "golden/checker/listing.h"
#include "protocol/core/frame.h"
#include "support/expected_file.h"

namespace tercet::golden {
namespace {

using namespace protocol;

const std::string kWire = "kWireVersion in src/protocol/core/frame.h";
const std::string kControl = "kLinkFormat in src/cluster/records/messages.h";
const std::string kWireAndDisk = kWire + ", and those of the log and the snapshots";

template <class Message>
void check_frame(const std::string& name) {
  FrameWriter writer;
  for (const Message& message : sample_of_each<Message>()) {
    writer.add({7}, {{2}, 3}, message);
  }
  check_golden(name, kWire, writer.finish(sample<FrameHeader>()),
               [](const SharedBytes& frame, Listing& listing) {
                 const auto [header, messages] = open_frame(frame).value();
                 EXPECT_TRUE(read_messages<Message>(messages, [&](const auto& addressed) {
                   listing.heading("A message");
                   listing.add("", addressed);
                 }));
                 listing.heading("The frame's header comes last");
                 listing.add("", header);
                 listing.add_bytes(frame.view().substr(frame.size() - 1), "the header's size");
               });
}

// Each alternative is encoded by itself. The file holds them back to back.
template <class Variant>
void check_each(const std::string& name, const std::string& version) {
  Bytes written;
  for (const Variant& value : sample_of_each<Variant>()) encode_to(written, value);
  check_golden(name, version, written, [](const SharedBytes& bytes, Listing& listing) {
    for (Decoder decoder(bytes); !decoder.at_end();) {
      listing.heading("One kind");
      listing.add("it", decoder.take<Variant>());
    }
  });
}

template <class T>
void check_one(const std::string& name, const std::string& version, const T& value) {
  check_golden(name, version, encode(value), [](const SharedBytes& bytes, Listing& listing) {
    listing.add("", decode<T>(bytes).value());
  });
}

TEST(Golden, TheHelloToAHost) {
  check_golden("hello_to_host.hex", kWire, encode_hello(sample<HostHello>()),
               [](const SharedBytes& bytes, Listing& listing) {
                 listing.add("wire version", Decoder(bytes).take<uint32_t>());
                 listing.add("", decode_hello(bytes.view()).value());
               });
}

TEST(Golden, AFrameToAHost) { check_frame<ToFollower>("frame_to_host.hex"); }
TEST(Golden, AFrameToAGateway) { check_frame<ToSequencer>("frame_to_gateway.hex"); }

TEST(Golden, TheInputsOfABatch) { check_each<Input>("inputs.hex", kWireAndDisk); }
TEST(Golden, APieceOfAnInput) { check_one("input_piece.hex", kWireAndDisk, sample<InputPiece>()); }
TEST(Golden, AFileOrder) { check_one("file_order.hex", kWireAndDisk, sample<FileOrder>()); }
TEST(Golden, AFileAnswer) { check_one("file_answer.hex", kWireAndDisk, sample<FileAnswer>()); }
TEST(Golden, ThePayloadOfAReply) { check_one("reply.hex", kWireAndDisk, sample<Reply>()); }
TEST(Golden, ThePayloadOfACall) { check_one("call.hex", kWireAndDisk, sample<Call>()); }

TEST(Golden, TheMessagesToAController) {
  check_each<cluster::ToController>("to_controller.hex", kControl);
}
TEST(Golden, TheMessagesFromAController) {
  check_each<cluster::FromController>("from_controller.hex", kControl);
}

TEST(Golden, TheCallsOfAHostToEtcd) {
  check_each<cluster::ToProxy::Body>("to_proxy.hex", kControl);
  check_each<cluster::FromProxy::Body>("from_proxy.hex", kControl);
}

TEST(Golden, TheMessagesBetweenGateways) {
  const std::string version = "kRelayVersion in src/gateway/relay/messages.h";
  check_one("relay_header.hex", version, sample<gateway::RelayHeader>());
  check_each<gateway::RelayMessage>("relay_messages.hex", version);
}

// A sample shows only the number 1 of an enumeration, whatever that now means.
TEST(Golden, TheNumbersOfEnumerators) {
  Listing numbers;
#define ADD(value) numbers.add(#value, value)
  using cluster::kLinkFormat;
  ADD(kLinkFormat);
  ADD(Role::kHost);
  ADD(Role::kGateway);
  ADD(Role::kController);
  ADD(Lost::Cause::kUnknown);
  ADD(Lost::Cause::kDeposed);
  ADD(Lost::Cause::kDiverged);
  ADD(Lost::Cause::kRebuilt);
  ADD(Lost::Cause::kSnapshotLost);
  ADD(OutputKind::kReply);
  ADD(OutputKind::kCall);
  ADD(OutputKind::kLog);
  ADD(OutputKind::kHalt);
  ADD(OutputKind::kUpgrade);
  ADD(OutputKind::kFill);
  ADD(OutputKind::kLargeBodyNotice);
  ADD(OutputKind::kPiece);
  ADD(OutputKind::kLongWork);
  ADD(Lifecycle::kStartingUp);
  ADD(Lifecycle::kReady);
  ADD(Lifecycle::kHalted);
  ADD(Lifecycle::kFailedToStart);
  ADD(TimingRule::kAnchored);
  ADD(TimingRule::kPaper);
  ADD(TimingRule::kNone);
  ADD(ReleaseRule::kAtOnce);
  ADD(ReleaseRule::kScheduled);
  ADD(ReplicaState::kVoting);
  ADD(ReplicaState::kSlow);
  ADD(ReplicaState::kCatchingUp);
  ADD(ReplicaState::kStalled);
  ADD(ReplicaState::kDown);
  ADD(ReplicaState::kStandingBy);
  ADD(GuestState::kRecovering);
  ADD(GuestState::kStarted);
  ADD(GuestState::kServing);
  ADD(GuestState::kPaused);
  ADD(GuestState::kHalted);
  ADD(GuestState::kDeposed);
  using gateway::Await;
  using gateway::Verdict;
  ADD(Await::kReply);
  ADD(Await::kSaved);
  ADD(Verdict::kReplied);
  ADD(Verdict::kSaved);
  ADD(Verdict::kRateLimited);
  ADD(Verdict::kUnavailable);
  ADD(Verdict::kUnknown);
#undef ADD
  test::expect_file(GOLDEN_FILES "/enumerators.hex", numbers.text(),
                    advice("that of each format that carries it"));
}

}  // namespace
}  // namespace tercet::golden
