#include "guest/files/last_room.h"

#include <algorithm>

#include "common/base/time.h"
#include "guest/files/store_reserve.h"

namespace tercet::files {
namespace {

constexpr size_t kPagesForSplits = 8;
constexpr size_t kMostUnbooked = 1024;
constexpr Duration kLongestSleepBeforeBooking = 10s;

}  // namespace

// Never more than is reserved, since other work may have taken all the rest. Nor more than the
// margin, so a result waits for long only in a store that is reported as full. A result's size may
// say nothing of its booking, so it claims only the part of the reserve that is always kept.
size_t LastRoom::pages_to_book(const NodeTable& nodes, size_t result_size, size_t reserved) const {
  const size_t margin = margin_of(nodes);
  const size_t by_size = std::min(2 * result_size / kBlockSize + kPagesForSplits, margin / 2);
  const size_t by_earlier_ones = largest_booking_ * 3 / 2 + kPagesForSplits;
  return std::min({std::max(by_size, by_earlier_ones), reserved, margin});
}

// An earlier result may need no booking. It holds this one up only for a program that soon wakes.
bool LastRoom::has_room_for_result(FileSystem& files, size_t size, size_t reserved,
                                   uint64_t wakes_at, size_t queued) const {
  size_t owed = queued * margin_of(files.nodes());
  for (const Unbooked& result : unbooked_) owed += wakes_at <= result.until ? result.pages : 0;
  return !lacks_room(files, owed + pages_to_book(files.nodes(), size, reserved));
}

void LastRoom::on_result(size_t size, uint64_t now) {
  awaits_commit_ = true;
  uncommitted_ = expects_booking(now) ? uncommitted_ + 1 : 1;
  expected_until_ = now + kLongestSleepBeforeBooking.count();
  std::erase_if(unbooked_, [&](const Unbooked& result) { return result.until < now; });
  if (size >= kBlockSize && unbooked_.size() < kMostUnbooked)
    unbooked_.push_back({size / kBlockSize + 2, expected_until_});
}

void LastRoom::on_commit(int64_t pages_taken, bool is_booking) {
  if (uncommitted_ > 0) --uncommitted_;
  if (!unbooked_.empty()) {
    if (is_booking) {
      unbooked_.pop_back();
    } else if (std::cmp_greater_equal(2 * pages_taken, unbooked_.front().pages)) {
      unbooked_.erase(unbooked_.begin());
    }
  }
  if (std::exchange(awaits_commit_, false) && is_booking && pages_taken > 0)
    largest_booking_ = std::max<uint64_t>(largest_booking_, pages_taken);
}

}  // namespace tercet::files
