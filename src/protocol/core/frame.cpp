#include "protocol/core/frame.h"

namespace tercet::protocol {

Bytes encode_hello(const HostHello& hello) { return encode(kWireVersion, hello); }

Result<HostHello> decode_hello(ByteView message) {
  Decoder decoder(message);
  const auto version = decoder.take<uint32_t>();
  if (decoder.ok() && version != kWireVersion) {
    return fail("the peer speaks wire version {} and this node {}: run one release on both",
                version, kWireVersion);
  }
  auto hello = decode<HostHello>(decoder.rest());
  if (!hello) return fail("the peer is not a Tercet gateway or host");
  return *hello;
}

Bytes FrameWriter::finish(const FrameHeader& header) {
  constexpr size_t kMaxReserve = 64 << 10;
  const size_t messages_size = frame_.size();
  encode_to(frame_, header);
  frame_.push_back(static_cast<char>(frame_.size() - messages_size));
  usual_size_ = std::min(kMaxReserve, std::max(frame_.size() * 3 / 2, usual_size_ * 7 / 8));
  return std::exchange(frame_, {});
}

std::optional<std::pair<FrameHeader, SharedBytes>> open_frame(const SharedBytes& frame) {
  ByteView bytes = frame.view();
  if (bytes.empty()) return std::nullopt;
  const size_t header_size = static_cast<uint8_t>(bytes.back());
  bytes.remove_suffix(1);
  if (header_size > bytes.size()) return std::nullopt;

  const size_t messages_size = bytes.size() - header_size;
  const auto header = decode<FrameHeader>(bytes.substr(messages_size));
  if (!header) return std::nullopt;
  return std::pair(*header, frame.slice(bytes.substr(0, messages_size)));
}

}  // namespace tercet::protocol
