#include "platform/tls/hello_screen.h"

#include <cstdint>

namespace tercet::net {
namespace {

constexpr size_t kRecordHeadSize = 5;
constexpr size_t kMessageHeadSize = 4;
constexpr char kHandshakeRecord = 22;
constexpr char kClientHello = 1;

size_t big_endian(ByteView bytes) {
  size_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

}  // namespace

// A client that is told to try again sends a second hello, perhaps after records of other kinds.
bool HelloScreen::pass(ByteView bytes) {
  while (!bytes.empty() && !is_done_) {
    if (record_head_.size() < kRecordHeadSize) {
      record_head_ += take_prefix(bytes, kRecordHeadSize - record_head_.size());
      // The ancient form of hello has this bit. It fits in a record, and is never sent twice.
      is_done_ = (record_head_[0] & 0x80) != 0;
      if (record_head_[0] != kHandshakeRecord) awaits_hello_ = false;
      if (record_head_.size() < kRecordHeadSize) break;
      left_of_record_ = big_endian(ByteView(record_head_).substr(3));
      if (left_of_record_ == 0 && record_head_[0] == kHandshakeRecord) return false;
    }
    const ByteView part = take_prefix(bytes, left_of_record_);
    if (record_head_[0] == kHandshakeRecord && !pass_handshake(part)) return false;
    left_of_record_ -= part.size();
    if (left_of_record_ == 0) record_head_.clear();
  }
  return true;
}

bool HelloScreen::pass_handshake(ByteView bytes) {
  while (!bytes.empty()) {
    if (message_head_.size() < kMessageHeadSize) {
      message_head_ += take_prefix(bytes, kMessageHeadSize - message_head_.size());
      if (message_head_[0] != kClientHello) {
        awaits_hello_ = false;
        is_done_ = true;
        break;
      }
      if (message_head_.size() < kMessageHeadSize) break;
      left_of_message_ = big_endian(ByteView(message_head_).substr(1));
      if (left_of_message_ > kLongestHello) return false;
    }
    left_of_message_ -= take_prefix(bytes, left_of_message_).size();
    if (left_of_message_ > 0) break;
    awaits_hello_ = false;
    message_head_.clear();
  }
  return true;
}

}  // namespace tercet::net
