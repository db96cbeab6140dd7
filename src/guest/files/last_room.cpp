#include "guest/files/last_room.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/base/time.h"
#include "guest/files/store_reserve.h"

namespace tercet::files {
namespace {

constexpr size_t kPagesForSplits = 8;
constexpr size_t kMostSpentOrigins = 64;
constexpr size_t kMostUnbooked = 1024;
constexpr Duration kLongestSleepBeforeBooking = 10s;

size_t last_pages_of(const NodeTable& nodes) {
  return std::max(kPagesForSplits * 3 / 2, margin_of(nodes) / 8);
}

}  // namespace

// Never more than the margin. So a result waits for long only in a store that is reported as full.
size_t LastRoom::pages_to_book(const NodeTable& nodes, size_t result_size) const {
  const size_t expected = std::max<size_t>(2 * result_size / kBlockSize, largest_booking_ * 3 / 2);
  return std::min(margin_of(nodes), expected + kPagesForSplits);
}

bool LastRoom::allows_call(FileSystem& files, ByteView origin) const {
  return std::ranges::count(spent_origins_, checksum(origin)) == 0 &&
         !lacks_room(files, pages_to_book(files.nodes(), kBlockSize));
}

// An earlier result may need no booking. It holds this one up only for a program that soon wakes.
bool LastRoom::has_room_for_result(FileSystem& files, size_t size, uint64_t wakes_at) const {
  size_t owed = 0;
  for (const Unbooked& result : unbooked_) owed += wakes_at <= result.until ? result.pages : 0;
  if (owed > 0) owed += last_pages_of(files.nodes());
  return !lacks_room(files, owed + pages_to_book(files.nodes(), size));
}

// After a success, the next commit is taken for its booking however late it comes.
bool LastRoom::may_be_booking(bool is_booking) const {
  return last_result_ == LastResult::kSuccess ||
         (last_result_ == LastResult::kFailure && is_booking);
}

size_t LastRoom::pages_to_leave(const NodeTable& nodes, bool is_booking) const {
  return may_be_booking(is_booking) ? 0 : last_pages_of(nodes);
}

void LastRoom::on_call(uint64_t call, ByteView origin) {
  last_call_ = call;
  last_origin_ = checksum(origin);
}

void LastRoom::spend_last_origin() {
  std::erase(spent_origins_, last_origin_);
  if (spent_origins_.size() >= kMostSpentOrigins) spent_origins_.erase(spent_origins_.begin());
  spent_origins_.push_back(last_origin_);
}

void LastRoom::on_result(uint64_t call, uint16_t status, size_t size, uint64_t now) {
  last_result_ = status / 100 == 2 ? LastResult::kSuccess : LastResult::kFailure;
  if (call == last_call_) {
    last_call_ = 0;
    if (last_result_ == LastResult::kSuccess) spend_last_origin();
  }
  uncommitted_ = expects_booking(now) ? uncommitted_ + 1 : 1;
  expected_until_ = now + kLongestSleepBeforeBooking.count();
  std::erase_if(unbooked_, [&](const Unbooked& result) { return result.until < now; });
  if (size >= kBlockSize && unbooked_.size() < kMostUnbooked)
    unbooked_.push_back({size / kBlockSize + 2, expected_until_});
}

void LastRoom::on_commit(Transaction::Growth growth, bool is_booking) {
  if (uncommitted_ > 0) --uncommitted_;
  if (!unbooked_.empty()) {
    if (is_booking) {
      unbooked_.pop_back();
    } else if (std::cmp_greater_equal(2 * growth.pages, unbooked_.front().pages)) {
      unbooked_.erase(unbooked_.begin());
    }
  }
  if (std::exchange(last_result_, LastResult::kBooked) == LastResult::kBooked || !is_booking)
    return;
  if (growth.pages > 0) {
    largest_booking_ = std::max<uint64_t>(largest_booking_, growth.pages);
    if (last_call_ == 0) spend_last_origin();
  } else if (growth.pages < 0 || growth.bytes <= 0) {
    spent_origins_.clear();
  }
}

}  // namespace tercet::files
