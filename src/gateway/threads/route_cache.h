// One client thread's view of the RouteTable. While that does not change, a request takes no lock.
#pragma once

#include <vector>

#include "common/base/clock.h"
#include "gateway/front/front.h"
#include "gateway/threads/route_table.h"

namespace tercet::gateway {

class RouteCache final : public front::Directory {
 public:
  // The longest that a client thread leaves its sockets unread, whatever its guests' ticks.
  static constexpr Duration kLongestTick = 8ms;

  explicit RouteCache(const RouteTable& table) : table_(table) {}

  // Takes up the table's changes. What locate() gave before is void.
  void refresh();

  Location locate(ByteView name) const override;
  Location locate_by_host(ByteView headers) const override;
  bool are_all_listed() const override { return are_all_listed_ && is_fresh(); }
  bool is_fresh() const override { return real_now() < fresh_until_; }
  bool is_healthy() const override;
  bool is_local(GuestId guest) const { return local_.contains(guest); }

  // Of any guest of this gateway.
  RealTime tick_after(RealTime time) const;
  RealTime tick_until(RealTime time) const;
  Duration shortest_tick() const { return ticks_.front(); }

 private:
  const RouteTable& table_;
  uint64_t version_ = 0;
  // By views of their own names. It holds only guests that exist, so clients cannot fill it.
  mutable absl::flat_hash_map<ByteView, std::shared_ptr<const RouteTable::Route>> routes_;
  mutable absl::flat_hash_map<ByteView, std::shared_ptr<const RouteTable::Route>> by_host_;
  mutable std::string host_;             // Scratch space.
  mutable std::string last_other_host_;  // No guest has it. It is mostly the gateway's own.
  bool has_host_names_ = false;
  bool is_complete_ = false;
  bool are_all_listed_ = false;
  RealTime fresh_until_;
  RouteTable::LocalGuests local_;
  std::vector<Duration> ticks_{kLongestTick};  // Each length once, shortest first.
};

}  // namespace tercet::gateway
