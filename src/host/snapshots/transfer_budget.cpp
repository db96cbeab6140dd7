#include "host/snapshots/transfer_budget.h"

#include <algorithm>

#include "common/base/check.h"

namespace tercet::host {
namespace {

constexpr uint32_t kUrgentWeight = 8;
constexpr double kUnhurriedPart = 0.25;
constexpr uint64_t kUnhurriedBytes = 32 << 20;
// Twice the rate below which a gateway takes a new replica for stalled.
constexpr double kLeastBytesPerSecond = 8 << 20;
// A transfer that was held up may make good this much, and so sends no longer burst.
constexpr Duration kMostSaved = 4ms;
constexpr Duration kAnnouncementPeriod = 1s;

}  // namespace

TransferBudget::TransferBudget(Loop& loop, uint64_t bytes_per_second,
                               std::function<void(uint32_t)> announce)
    : loop_(loop),
      bytes_per_second_(bytes_per_second),
      announce_(std::move(announce)),
      timer_(loop.make_timer([this] { this->announce(); })) {}

void TransferBudget::reweigh(uint32_t from, uint32_t to) {
  TERCET_CHECK(own_weight_ >= from);
  own_weight_ = own_weight_ - from + to;
  if (from != to) timer_->set(loop_.now());
}

void TransferBudget::announce() {
  announce_(own_weight_);
  if (own_weight_ > 0) return timer_->set(loop_.now() + kAnnouncementPeriod);
  others_weight_ = 0;  // Only hosts with transfers are kept up to date.
}

TransferBudget::Share::Share(TransferBudget& budget) : budget_(budget) {
  budget_.reweigh(0, weight());
}

TransferBudget::Share::~Share() { budget_.reweigh(weight(), 0); }

uint32_t TransferBudget::Share::weight() const { return is_urgent_ ? kUrgentWeight : 1; }

void TransferBudget::Share::set_urgent(bool is_urgent) {
  const uint32_t before = weight();
  is_urgent_ = is_urgent;
  budget_.reweigh(before, weight());
}

Duration TransferBudget::Share::cost_of(size_t bytes) const {
  if (budget_.bytes_per_second_ == 0) return 0ns;
  const double part = weight() / (1.0 * budget_.own_weight_ + budget_.others_weight_);
  const bool is_whole = is_urgent_ || spent_ >= kUnhurriedBytes;
  const double rate = std::max(kLeastBytesPerSecond,
                               budget_.bytes_per_second_ * part * (is_whole ? 1 : kUnhurriedPart));
  return std::chrono::duration_cast<Duration>(1.0s * bytes / rate);
}

RealTime TransferBudget::Share::spend(size_t bytes) {
  const RealTime now = budget_.loop_.now();
  paid_until_ = std::max(paid_until_, now - kMostSaved) + cost_of(bytes);
  spent_ += bytes;
  return std::max(now, paid_until_);
}

}  // namespace tercet::host
