// Where the guests are, as the core thread tells the client threads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "common/spec/spec.h"

namespace tercet::gateway {

// Any thread may use it. Client threads do so through a RouteCache.
class RouteTable {
 public:
  struct Route {
    GuestSpec spec;
    bool local = false;      // This process owns it.
    bool is_barred = false;  // This gateway is dedicated to another tenant.
    Bytes ticket_key;
  };
  // The tick of each guest that this process owns.
  using LocalGuests = absl::flat_hash_map<GuestId, Duration, std::hash<GuestId>>;

  // Null if there is no longer a guest of that name.
  void set(const std::string& name, std::shared_ptr<const Route> route);
  std::shared_ptr<const Route> find(ByteView name) const;
  std::shared_ptr<const Route> find_shard(ByteView service) const;  // Any of them.
  std::shared_ptr<const Route> find_by_host(ByteView host_name) const;
  bool has_host_names() const;
  LocalGuests local_guests() const;
  // It changes with every set().
  uint64_t version() const { return version_; }

  std::atomic<bool> is_complete = false;     // Until then an unknown guest may yet exist.
  std::atomic<bool> are_all_listed = false;  // See front::Directory.
  std::atomic<RealTime> fresh_until = RealTime::max();  // Later, it may lack a guest.
  std::atomic<bool> is_leaving = false;

 private:
  std::shared_ptr<const Route> find_shard_while_locked(ByteView service) const;

  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const Route>, std::less<>> routes_;
  std::map<std::string, std::shared_ptr<const Route>, std::less<>> by_host_;
  LocalGuests local_;
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace tercet::gateway
