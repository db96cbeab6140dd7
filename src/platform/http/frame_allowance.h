// How many frames an HTTP/2 client may send that do no work.
//
// Every known flood of HTTP/2 is a run of frames that cost the server something and lead to no
// answered request: resets, pings, settings, priorities, continuations, and data or windows by the
// byte. So they have one bound between them. Each frame costs one credit, and work earns credit.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace tercet::http {

class FrameAllowance {
 public:
  static constexpr int64_t kBurstFrames = 1000;
  static constexpr int64_t kFramesPerSecond = 100;
  static constexpr int64_t kFramesPerAnswer = 8;
  // So many bytes of a body, either way, earn a frame. So many that are thrown away cost one.
  static constexpr int64_t kBytesPerFrame = 64;
  // A client may buffer megabytes of replies, and give their window back only as its program reads
  // them: Go's sends two updates for each 4 KiB. So this credit is kept apart, and has no cap.
  static constexpr int64_t kBytesPerWindowUpdate = 256;

  explicit FrameAllowance(RealTime now) : refilled_at_(now) {}

  void refill(RealTime now) {
    constexpr Duration kPeriod = Duration(1s) / kFramesPerSecond;
    const int64_t frames = (now - refilled_at_) / kPeriod;
    refilled_at_ += frames * kPeriod;
    earn(frames * kBytesPerFrame);
  }
  void note_answer() { earn(kFramesPerAnswer * kBytesPerFrame); }
  void note_download(size_t bytes) {
    earn(static_cast<int64_t>(bytes));
    window_credit_ += static_cast<int64_t>(bytes);
  }
  // A client that streams a body sends a frame for each write. So 8 bytes pay for a frame, and a
  // record for the separator that follows it.
  void note_upload(size_t bytes) { earn(8 * static_cast<int64_t>(bytes)); }

  // These return false once the client has overdrawn it.
  bool take_frame() { return take_waste(kBytesPerFrame); }
  bool take_window_update() {
    if (window_credit_ < kBytesPerWindowUpdate) return take_frame();
    window_credit_ -= kBytesPerWindowUpdate;
    return !is_overdrawn();
  }
  bool take_waste(size_t bytes) { return (credit_ -= static_cast<int64_t>(bytes)) >= 0; }
  bool forfeit() { return take_waste(kFull + 1); }
  bool is_overdrawn() const { return credit_ < 0; }

 private:
  static constexpr int64_t kFull = kBurstFrames * kBytesPerFrame;

  void earn(int64_t bytes) { credit_ = std::min(kFull, credit_ + bytes); }

  int64_t credit_ = kFull;  // Both are in bytes.
  int64_t window_credit_ = 0;
  RealTime refilled_at_;
};

}  // namespace tercet::http
