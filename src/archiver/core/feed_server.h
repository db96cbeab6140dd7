// An archiver's links from gateways, and the guests that it follows on them. Each succession is
// followed on one link at a time: that of its newest generation and epoch.

#pragma once

#include <list>

#include "archiver/core/log_follower.h"

namespace tercet::archive {

class FeedServer {
 public:
  FeedServer(const LogFollower::Dependencies& parts, Network& network,
             std::function<void(const std::string&)> warn)
      : parts_(parts), network_(network), warn_(std::move(warn)) {}

  // After its ArchiverHello.
  void adopt(std::unique_ptr<Link> link);
  // Refuses every earlier generation from now on, and tells its gateway so.
  void seal(GuestId succession, uint64_t generation);
  // Ahead of a seal. The gateway then sends the rest of its log, and closes the feed.
  void tell_of_seal(GuestId succession);
  bool follows(GuestId succession) const { return sessions_.contains(succession); }
  bool is_up_to_date(GuestId succession) const {
    return follows(succession) && sessions_.at(succession).follower->is_up_to_date();
  }

  // Sends the gateway that succession's status, which may have changed.
  void report_soon(GuestId succession);

  size_t count_followed() const { return sessions_.size(); }

 private:
  struct GatewayFeeds {
    std::unique_ptr<Link> link;
    Lifetime lifetime;
  };

  struct Session {
    GatewayFeeds* gateway = nullptr;
    std::unique_ptr<LogFollower> follower;
    size_t supplier_turn = 0;
  };

  // A snapshot may come before the entry that announces its hash.
  struct Unconfirmed {
    AddBase added;
    RealTime until;
    Member supplier;
  };

  bool on_frame(GatewayFeeds& gateway, const SharedBytes& frame);
  bool on_message(GatewayFeeds& gateway, ForGuest<FromGateway> addressed);
  void open(GatewayFeeds& gateway, Epoch epoch, OpenFeed opened);
  void close(const GatewayFeeds& gateway);

  void fetch_snapshot(GuestId succession, Session& session, const std::vector<Member>& suppliers);
  void confirm_snapshot(GuestId succession);

  void add_base(AddBase added, const Member& supplier);
  void discard_file_of(const ReplayBase& base) const;
  void report();

  const LogFollower::Dependencies parts_;
  Network& network_;
  const std::function<void(const std::string&)> warn_;
  std::list<GatewayFeeds> gateways_;
  std::map<GuestId, Session> sessions_;  // These are all by succession.
  std::map<GuestId, std::unique_ptr<SnapshotFetch>> fetches_;
  std::map<GuestId, Unconfirmed> unconfirmed_;
  std::set<GuestId> to_report_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
