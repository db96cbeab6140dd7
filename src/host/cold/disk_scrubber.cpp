#include "host/cold/disk_scrubber.h"

#include <algorithm>

namespace tercet::host {

DiskScrubber::DiskScrubber(Loop& loop, std::function<std::vector<Step>()> list_files,
                           std::function<uint64_t()> count_log_syncs, Duration first_wait)
    : loop_(loop),
      list_files_(std::move(list_files)),
      count_log_syncs_(std::move(count_log_syncs)),
      timer_(loop.make_timer([this] { step(); })) {
  timer_->set(loop.now() + first_wait);
}

void DiskScrubber::stop() {
  timer_->cancel();
  lifetime_.renew();
}

bool DiskScrubber::yields() const {
  constexpr Duration kSteadySyncPeriod = 20ms;
  const auto syncs = static_cast<int64_t>(count_log_syncs_() - syncs_before_round_);
  const bool is_log_busy = syncs > (loop_.now() - round_began_) / kSteadySyncPeriod;
  return is_log_busy && read_in_round_ > kShortRound;
}

void DiskScrubber::step() {
  const RealTime began = loop_.now();
  if (files_.empty()) {
    round_began_ = began;
    syncs_before_round_ = count_log_syncs_();
    read_in_round_ = 0;
    std::ranges::move(list_files_(), std::back_inserter(files_));
    if (files_.empty()) return timer_->set(began + kPeriod);
  }
  // A copy, since it may finish before it returns.
  const Step next = files_.front();
  next(lifetime_.guard([this, began](uint64_t bytes_read, bool is_finished) {
    if (is_finished) files_.pop_front();
    read_in_round_ += bytes_read;
    const uint64_t rate = yields() ? kBytesPerSecondBesideALog : kBytesPerSecond;
    const RealTime paid_for =
        began + Duration(static_cast<int64_t>(Duration(1s).count() * bytes_read / rate));
    if (!files_.empty()) return timer_->set(paid_for);
    timer_->set(std::max(paid_for + (yields() ? kRestBesideALog : 0s), round_began_ + kPeriod));
  }));
}

}  // namespace tercet::host
