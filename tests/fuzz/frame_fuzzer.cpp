// Reads any bytes as all that can arrive on a link between nodes. What decodes must encode to
// something that decodes to the same.
#include "cluster/records/messages.h"
#include "common/base/check.h"
#include "protocol/core/frame.h"
#include "protocol/follower/log_record.h"

namespace tercet::protocol {
namespace {

template <class Message>
void check_round_trip(const Message& message) {
  const Bytes encoded = encode(message);
  const std::optional<Message> decoded = decode<Message>(encoded);
  TERCET_CHECK(decoded && encode(*decoded) == encoded);
}

template <class... Messages>
void read_as_any_of(const SharedBytes& bytes) {
  const auto check = [](const auto& message) {
    if (message) check_round_trip(*message);
  };
  (check(decode<Messages>(bytes)), ...);
}

void fuzz(const SharedBytes& bytes) {
  if (const Result<HostHello> hello = decode_hello(bytes.view())) check_round_trip(*hello);
  read_as_any_of<Delta, LogRecord, cluster::ToController, cluster::FromController>(bytes);
  if (const auto frame = open_frame(bytes)) {
    std::ignore = read_messages<ToFollower>(frame->second, check_round_trip<Addressed<ToFollower>>);
    std::ignore =
        read_messages<ToSequencer>(frame->second, check_round_trip<Addressed<ToSequencer>>);
  }
}

}  // namespace
}  // namespace tercet::protocol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::protocol::fuzz(tercet::SharedBytes({reinterpret_cast<const char*>(data), size}));
  return 0;
}
