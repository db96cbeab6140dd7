// HTTP/2 frames made and read by hand, for clients that no library would agree to be.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "platform/http/http2_session.h"

namespace tercet::test {

struct Frame {
  enum Type : uint8_t {
    kData,
    kHeaders,
    kPriority,
    kReset,
    kSettings,
    kPushPromise,
    kPing,
    kGoAway,
    kWindowUpdate,
    kContinuation,
    kUnknown = 0x7f,
  };
  static constexpr uint8_t kEndStream = 1, kEndHeaders = 4, kWhole = kEndStream | kEndHeaders;
  static constexpr uint8_t kPadded = 8;

  static Bytes number(uint32_t value, int size = 4) {
    Bytes out;
    while (size-- > 0) out.push_back(static_cast<char>(value >> (8 * size)));
    return out;
  }
  static uint32_t number_in(ByteView bytes) {
    uint32_t value = 0;
    for (const unsigned char byte : bytes) value = value << 8 | byte;
    return value;
  }

  Bytes print() const {
    return number(payload.size(), 3) + number(type, 1) + number(flags, 1) + number(stream) +
           payload;
  }
  // Of a reset or a GOAWAY.
  http::Http2Error error() const {
    return http::Http2Error{number_in(ByteView(payload).substr(type == kGoAway ? 4 : 0, 4))};
  }

  Type type = kData;
  uint8_t flags = 0;
  uint32_t stream = 0;
  Bytes payload;
};

// Takes those that are whole off `bytes`.
inline std::vector<Frame> take_frames(ByteView& bytes) {
  std::vector<Frame> frames;
  constexpr size_t kHead = http::Http2Session::kFrameHeadSize;
  while (bytes.size() >= kHead) {
    const size_t size = Frame::number_in(bytes.substr(0, 3));
    if (bytes.size() < kHead + size) break;
    frames.push_back({Frame::Type(bytes[3]), uint8_t(bytes[4]),
                      Frame::number_in(bytes.substr(5, 4)), Bytes(bytes.substr(kHead, size))});
    bytes.remove_prefix(kHead + size);
  }
  return frames;
}

// In HPACK, with no compression. An indexed field can be repeated with kLastIndexed.
inline Bytes pack(ByteView name, ByteView value, bool indexed = false) {
  Bytes out(1, indexed ? '\x40' : '\0');
  for (const ByteView text : {name, value}) {
    size_t size = text.size();
    if (size >= 127) {
      out.push_back(127);
      for (size -= 127; size >= 128; size >>= 7) out.push_back(static_cast<char>(size | 128));
    }
    out.append(1, static_cast<char>(size)).append(text);
  }
  return out;
}
constexpr char kLastIndexed = '\xbe';

inline Bytes pack_request(ByteView method, ByteView path) {
  return pack(":method", method) + pack(":scheme", "http") + pack(":authority", "a") +
         pack(":path", path);
}

inline Bytes http2_greeting(ByteView settings = {}) {
  return Bytes(http::kHttp2Preface) + Frame{Frame::kSettings, 0, 0, Bytes(settings)}.print();
}

}  // namespace tercet::test
