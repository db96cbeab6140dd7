// The requests that the core thread has taken from a client thread, and has had no time for yet.
//
// A parcel of a flood can keep a core thread that is short of CPU busy for a second. So it breaks
// off, sees to its ticks and its hosts, and goes on with one request of each guest in turn. A
// guest's own requests and withdrawals keep their order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <variant>

#include "gateway/threads/core_channel.h"

namespace tercet::gateway {

class Leftovers {
 public:
  struct Request {
    uint32_t worker = 0;
    RequestParcel::Item item;
    Bytes input;  // An encoded ClientInput.
  };
  using Piece = std::variant<Request, Withdrawal>;

  bool empty() const { return turns_.empty(); }
  bool has_any_of(GuestId guest) const { return lines_.contains(guest.value); }
  // No more should be taken from the client threads, which then stop reading.
  bool is_full() const { return bytes_ > kMostBytes; }

  void add(GuestId guest, Piece piece) {
    std::deque<Piece>& line = lines_[guest.value];
    if (line.empty()) turns_.push_back(guest);
    bytes_ += weight_of(line.emplace_back(std::move(piece)));
  }

  // It must not be empty.
  Piece take() {
    const GuestId guest = turns_.front();
    turns_.pop_front();
    std::deque<Piece>& line = lines_.at(guest.value);
    Piece piece = std::move(line.front());
    line.pop_front();
    bytes_ -= weight_of(piece);
    if (line.empty()) {
      lines_.erase(guest.value);
    } else {
      turns_.push_back(guest);
    }
    return piece;
  }

 private:
  static constexpr size_t kMostBytes = 16 << 20;

  static size_t weight_of(const Piece& piece) {
    const auto* request = std::get_if<Request>(&piece);
    return sizeof(Piece) + (request ? request->input.size() : 0);
  }

  absl::flat_hash_map<uint64_t, std::deque<Piece>> lines_;
  std::deque<GuestId> turns_;
  size_t bytes_ = 0;
};

}  // namespace tercet::gateway
