#include "guest/files/store_reserve.h"

#include <algorithm>

#include "guest/files/store_pages.h"

namespace tercet::files {
namespace {

constexpr size_t kLargestMargin = (4 << 20) / kBlockSize;
constexpr uint64_t kMeanUnitsPerByte = 1024;
constexpr size_t kFewestResultsInMean = 16;
// Until a program's first result, nothing is known of its bookings. Requests then wait as if each
// of the first calls needed 128 KiB. At the default quota that holds none back.
constexpr size_t kBlocksOfUnknownBooking = (128 << 10) / kBlockSize;
constexpr size_t kMostUnknownBookings = 512;

// The first booking may be what makes the store.
bool lacks_room_for_bookings(FileSystem& files, size_t blocks, uint64_t results) {
  if (files.nodes().unused_blocks() >= blocks) return false;
  return lacks_room(files, blocks) || (results == 0 && !inspect_store(files, &StorePages::exists));
}

}  // namespace

size_t margin_of(const NodeTable& nodes) {
  return std::min(kLargestMargin, nodes.quota_blocks() / 4);
}

bool lacks_room(FileSystem& files, size_t blocks) {
  const size_t unused = files.nodes().unused_blocks();
  if (unused >= blocks) return false;
  const std::optional<size_t> free = inspect_store(files, &StorePages::free_pages);
  return free && unused + *free < blocks;
}

bool is_store_full(FileSystem& files) { return lacks_room(files, margin_of(files.nodes())); }

DataFill measure_fill(FileSystem& files) {
  const NodeTable& nodes = files.nodes();
  if (nodes.used_blocks() == 0) return {};
  const size_t free = inspect_store(files, &StorePages::free_pages).value_or(0);
  TERCET_CHECK(free <= nodes.used_blocks());
  const size_t used = std::min(nodes.used_blocks() - free, nodes.quota_blocks());
  return {static_cast<uint8_t>(100 * used / nodes.quota_blocks()), is_store_full(files)};
}

size_t StoreReserve::blocks_for(size_t bookings) const {
  return bookings + bookings * 2 * (mean_booking_ / kMeanUnitsPerByte) / kBlockSize;
}

bool StoreReserve::allows_call(FileSystem& files) const {
  if (is_store_full(files)) return false;
  const size_t wanted = blocks_for(open_calls_.size() + 1) + margin_of(files.nodes()) / 2;
  return open_calls_.empty() || !lacks_room_for_bookings(files, wanted, results_);
}

bool StoreReserve::holds_requests(FileSystem& files) const {
  if (open_calls_.empty()) return false;
  const size_t calls = open_calls_.size() + 1;
  const size_t unknown = results_ == 0 ? std::min(calls, kMostUnknownBookings) : 0;
  const size_t wanted =
      std::max(blocks_for(calls), unknown * kBlocksOfUnknownBooking) + margin_of(files.nodes());
  return lacks_room_for_bookings(files, wanted, results_);
}

size_t StoreReserve::blocks(const NodeTable& nodes) const {
  return blocks_for(open_calls_.size()) + margin_of(nodes) / 2;
}

size_t StoreReserve::blocks_to_keep_free(const NodeTable& nodes) const {
  return open_calls_.empty() || is_booking_ ? 0 : blocks(nodes);
}

void StoreReserve::on_call(FileSystem& files, uint64_t call) {
  // Every JavaScript guest can commit, but many never do.
  if (results_ > 0 && mean_booking_ == 0 && !inspect_store(files, &StorePages::exists)) return;
  open_calls_.push_back(call);
}

bool StoreReserve::awaits(uint64_t call) const {
  return std::ranges::binary_search(open_calls_, call);
}

// At least as many as are open, so that one large booking is not expected of them all.
uint64_t StoreReserve::results_in_mean() const {
  return std::clamp<uint64_t>(results_, 1, std::max(kFewestResultsInMean, open_calls_.size()));
}

// The result enters the mean with a size of zero, and on_commit() adds its true size. So results
// that are booked together, or not at all, count rightly too.
void StoreReserve::add_empty_sample() {
  ++results_;
  mean_booking_ -= mean_booking_ / results_in_mean();
  awaits_sample_ = true;
}

void StoreReserve::on_result_delivered(uint64_t call) {
  release(call);
  add_empty_sample();
}

// Another booking may have taken this result's sample while it was being carried.
void StoreReserve::on_carried_booking() {
  if (!awaits_sample_) add_empty_sample();
}

void StoreReserve::release(uint64_t call) {
  const auto found = std::ranges::lower_bound(open_calls_, call);
  TERCET_CHECK(found != open_calls_.end());
  open_calls_.erase(found);
}

void StoreReserve::on_commit(size_t bytes) {
  is_booking_ = false;
  if (bytes > 0 && std::exchange(awaits_sample_, false)) {
    mean_booking_ += bytes * kMeanUnitsPerByte / results_in_mean();
  }
}

}  // namespace tercet::files
