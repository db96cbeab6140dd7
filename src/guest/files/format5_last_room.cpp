#include "guest/files/format5_last_room.h"

#include <algorithm>

#include "common/base/time.h"
#include "guest/files/store_reserve.h"

namespace tercet::files {
namespace {

constexpr size_t kPagesForSplits = 8;
constexpr size_t kMostUnbooked = 1024;
constexpr uint8_t kMostCarriersInTurn = 4;
constexpr uint8_t kMostCarriersAtOnce = 4;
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
bool LastRoom::has_room_for_result(FileSystem& files, uint64_t call, size_t size, size_t reserved,
                                   uint64_t wakes_at, size_t queued) const {
  size_t owed = queued * margin_of(files.nodes());
  for (const Unbooked& result : unbooked_) owed += wakes_at <= result.until ? result.pages : 0;
  if (is_carrier(call)) {
    size += std::ranges::lower_bound(carriers_, call, {}, &Carrier::call)->pages * kBlockSize;
  } else {
    for (const Carrier& carrier : carriers_) owed += carrier.pages;
  }
  return !lacks_room(files, owed + pages_to_book(files.nodes(), size, reserved));
}

bool LastRoom::expects_booking(uint64_t now) const {
  return !is_in_timer_ && !uncommitted_.empty() && now <= uncommitted_.back().until;
}

bool LastRoom::may_be_carried() const {
  if (in_hand_) return in_hand_->links < kMostCarriersInTurn;
  return new_carriers_ > 0 && new_carriers_ < kMostCarriersAtOnce;
}

bool LastRoom::is_carrier(uint64_t call) const {
  return std::ranges::binary_search(carriers_, call, {}, &Carrier::call);
}

void LastRoom::on_result(uint64_t call, size_t size, uint64_t now) {
  const uint64_t until = now + kLongestSleepBeforeBooking.count();
  const auto has_lapsed = [&](const auto& entry) { return entry.until < now; };
  awaits_commit_ = true;
  is_in_timer_ = false;
  std::erase_if(uncommitted_, has_lapsed);
  if (uncommitted_.empty() || uncommitted_.back().until < until)
    uncommitted_.push_back({0, until + Duration(1s).count()});
  ++uncommitted_.back().results;

  in_hand_ = {call, size >= kBlockSize ? size / kBlockSize + 2 : 0};
  if (is_carrier(call)) {
    const auto carrier = std::ranges::lower_bound(carriers_, call, {}, &Carrier::call);
    in_hand_ = *carrier;
    carriers_.erase(carrier);
  }
  std::erase_if(unbooked_, has_lapsed);
  if (unbooked_.size() >= kMostUnbooked) in_hand_->pages = 0;
  if (in_hand_->pages > 0) unbooked_.push_back({in_hand_->pages, until});
}

void LastRoom::on_further_call(uint64_t call, bool only_reads) {
  const std::optional<Carrier> result = std::exchange(in_hand_, {});
  if (!result) {
    if (!only_reads || new_carriers_ == 0) return;
    ++new_carriers_;
    return carriers_.push_back({call, 0, carriers_.back().links});
  }
  take_one_uncommitted(/*is_last=*/true);
  if (!only_reads) return;
  if (result->pages > 0 && !unbooked_.empty()) unbooked_.pop_back();
  carriers_.push_back({call, result->pages, static_cast<uint8_t>(result->links + 1)});
  new_carriers_ = 1;
}

// That of the last result, or else the oldest: handlers that sleep wake in their order.
void LastRoom::take_one_uncommitted(bool is_last) {
  if (uncommitted_.empty()) return;
  const auto second = is_last ? uncommitted_.end() - 1 : uncommitted_.begin();
  if (--second->results == 0) uncommitted_.erase(second);
}

void LastRoom::on_commit(int64_t pages_taken, bool is_booking) {
  if (is_in_timer_) return;
  const bool has_called_first = is_booking && awaits_commit_ && !in_hand_;
  if (!has_called_first) take_one_uncommitted(is_booking);
  in_hand_.reset();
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
