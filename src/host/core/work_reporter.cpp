#include "host/core/work_reporter.h"

namespace tercet::host {
namespace {

constexpr Duration kPeriod = 100ms;

}  // namespace

std::optional<RealTime> WorkReporter::poll(protocol::Follower& follower, RealTime now) {
  if (follower.has_caught_up()) {
    at_start_.reset();
    return std::nullopt;
  }
  if (!at_start_) {
    at_start_ = measure_();
    due_ = now + kPeriod;
  }
  if (!follower.has_session()) return std::nullopt;
  if (now >= due_) {
    const protocol::Work total = measure_();
    follower.report_work({.bytes_fetched = total.bytes_fetched - at_start_->bytes_fetched,
                          .cpu_time = total.cpu_time - at_start_->cpu_time});
    due_ = now + kPeriod;
  }
  return due_;
}

}  // namespace tercet::host
