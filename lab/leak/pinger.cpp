#include "lab/leak/pinger.h"

#include "platform/streams/tcp_stream.h"
#include "platform/streams/tls_stream.h"

namespace tercet::leak {
namespace {

using namespace std::string_view_literals;

// A frame's head is its length in three bytes, its type, its flags, and its stream in four.
constexpr size_t kHeadSize = 9;
constexpr ByteView kPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
constexpr ByteView kSettings = "\0\0\0\4\0\0\0\0\0"sv;
constexpr ByteView kSettingsSeen = "\0\0\0\4\1\0\0\0\0"sv;
constexpr ByteView kPingFrame = "\0\0\10\6\0\0\0\0\0anybody?"sv;
constexpr ByteView kPongHead = "\0\0\10\6\1\0\0\0\0"sv;

size_t frame_size(ByteView head) {
  size_t length = 0;
  for (const unsigned char byte : head.substr(0, 3)) length = length << 8 | byte;
  return kHeadSize + length;
}

}  // namespace

void Pinger::ping() {
  if (!stream_) return connect();
  if (!is_greeted_) return;
  unanswered_.push_back(loop_.now());
  stream_->write(kPingFrame);
}

void Pinger::connect() {
  stream_ = net::dial(loop_, origin_.server);
  if (origin_.secure) {
    stream_ = net::secure_as_client(loop_, std::move(stream_), *tls_, origin_.server.host, "h2");
  }
  stream_->start(*this);
  stream_->write(kPreface, kSettings);
}

// A server's first frame is its settings.
void Pinger::on_bytes(ByteView bytes) {
  if (!std::exchange(is_greeted_, true)) stream_->write(kSettingsSeen);
  received_.append(bytes);
  while (received_.size() >= kHeadSize && received_.size() >= frame_size(received_)) {
    if (received_.starts_with(kPongHead) && !unanswered_.empty()) {
      readings_.push_back({unanswered_.front(), loop_.now() - unanswered_.front()});
      unanswered_.pop_front();
    }
    received_.erase(0, frame_size(received_));
  }
}

void Pinger::on_error(ByteView) {
  stream_.reset();
  is_greeted_ = false;
  received_.clear();
  unanswered_.clear();
}

}  // namespace tercet::leak
