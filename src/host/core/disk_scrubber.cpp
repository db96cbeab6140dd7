#include "host/core/disk_scrubber.h"

#include <algorithm>

namespace tercet::host {

DiskScrubber::DiskScrubber(Loop& loop, std::function<std::vector<Step>()> list_files)
    : loop_(loop), list_files_(std::move(list_files)), timer_(loop.make_timer([this] { step(); })) {
  timer_->set(loop.now() + kPeriod);
}

void DiskScrubber::stop() {
  timer_->cancel();
  lifetime_.renew();
}

void DiskScrubber::step() {
  const RealTime began = loop_.now();
  if (files_.empty()) {
    round_began_ = began;
    std::ranges::move(list_files_(), std::back_inserter(files_));
    if (files_.empty()) return timer_->set(began + kPeriod);
  }
  // A copy, since it may finish before it returns.
  const Step next = files_.front();
  next(lifetime_.guard([this, began](uint64_t bytes_read, bool is_finished) {
    if (is_finished) files_.pop_front();
    const Duration reading(
        static_cast<int64_t>(Duration(1s).count() * bytes_read / kBytesPerSecond));
    timer_->set(std::max(began + reading, files_.empty() ? round_began_ + kPeriod : began));
  }));
}

}  // namespace tercet::host
