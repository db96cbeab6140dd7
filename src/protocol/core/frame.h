// What travels on a link to a host. It opens with a HostHello. After a gateway's come frames, each
// with the messages of every guest that the two nodes share.
#pragma once

#include <optional>
#include <utility>

#include "common/base/codec.h"
#include "common/base/result.h"
#include "protocol/core/messages.h"

namespace tercet::protocol {

constexpr uint32_t kWireVersion = 7;

// See host/snapshots/page_exchange.h. A host of an earlier release has no such snapshot, and says
// no.
constexpr Index kSinglePages = std::numeric_limits<Index>::max();
// Likewise, for cluster/membership/module_server.h. No guest is named.
constexpr Index kModuleChunks = kSinglePages - 1;
// And for host/cold/tree_exchange.h.
constexpr Index kColdPages = kSinglePages - 2;

struct SnapshotRequest {
  GuestId guest;
  Index at_least = 0;  // Or one of those three.

  TERCET_FIELDS(guest, at_least)
};

struct HostHello {
  HostId to;  // Addresses are reused, and one disk must never be counted as two.
  std::optional<SnapshotRequest> snapshot;  // Empty from a gateway.

  TERCET_FIELDS(to, snapshot)
};

Bytes encode_hello(const HostHello& hello);
Result<HostHello> decode_hello(ByteView message);

// A frame with no messages is a ping, or the answer to one.
struct FrameHeader {
  Duration sent_at{};  // By the sender's clock.
  // When the peer's last frame arrived, less that frame's `sent_at`. The two ends' add up to a
  // round trip. A host gives it only now and then.
  std::optional<Duration> echo;
  // From a host: what its calendar showed when the gateway's clock was at zero. Unlike the time of
  // day, that stays true however long the frame takes.
  std::optional<WallTime> calendar;

  TERCET_FIELDS(sent_at, echo, calendar)
};

template <class Message>
struct Addressed {
  GuestId guest;
  Session session;
  Message message;

  TERCET_FIELDS(guest, session, message)
};

// Gathers messages until they are sent. The header goes last, since it is known last.
class FrameWriter {
 public:
  // A frame should be sent once it is this large.
  static constexpr size_t kFullSize = 4 << 20;

  template <class Message>
  void add(GuestId guest, Session session, const Message& message) {
    if (frame_.empty()) frame_.reserve(usual_size_);
    if constexpr (std::is_same_v<Message, ToFollower>) {
      // Or the bytes after a large batch would have it copied again.
      if (const auto* append = std::get_if<Append>(&message)) make_room(append->entry.weight());
    }
    encode_to(frame_, guest, session, message);
  }
  bool empty() const { return frame_.empty(); }
  bool full() const { return frame_.size() >= kFullSize; }

  Bytes finish(const FrameHeader& header);

 private:
  void make_room(size_t size) {
    constexpr size_t kSpare = 4 << 10;
    if (frame_.size() + size > frame_.capacity()) frame_.reserve(frame_.size() + size + kSpare);
  }

  Bytes frame_;
  size_t usual_size_ = 0;
};

// Splits a frame into its header and its messages. Empty if it is malformed.
std::optional<std::pair<FrameHeader, SharedBytes>> open_frame(const SharedBytes& frame);

// Passes each message to `visit`. False if one is malformed: the link is then to be closed.
template <class Message, class Visitor>
[[nodiscard]] bool read_messages(const SharedBytes& messages, Visitor visit) {
  for (Decoder decoder = Decoder::for_message(messages); !decoder.at_end();) {
    auto addressed = decoder.take<Addressed<Message>>();
    if (!decoder.ok()) return false;
    visit(std::move(addressed));
  }
  return true;
}

}  // namespace tercet::protocol
