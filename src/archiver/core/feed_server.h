// An archiver's links from gateways, and the guests that it follows on them. Each succession is
// followed on one link at a time: that of its newest generation and epoch.

#pragma once

#include <list>

#include "archiver/core/log_follower.h"
#include "archiver/core/tenant_room.h"

namespace tercet::archive {

class FeedServer {
 public:
  struct Counters {
    uint64_t log_bytes = 0;
    uint64_t snapshots_stored = 0;
    uint64_t snapshots_failed = 0;  // That a host had begun to send.
  };

  FeedServer(const LogFollower::Dependencies& parts, Network& network, TenantRoom& room,
             std::function<void(const std::string&)> warn)
      : parts_(parts), network_(network), room_(room), warn_(std::move(warn)) {}

  // After its ArchiverHello.
  void adopt(std::unique_ptr<Link> link);
  // Tells every gateway. If it no longer counts, it ends their links.
  void set_view(SetView view);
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
  const Counters& counters() const { return counters_; }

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

  // A slow one may outlast the run's list of agreed hashes.
  struct Fetch {
    std::unique_ptr<SnapshotFetch> transfer;
    std::optional<Checkpoint> agreed;
  };

  // A snapshot may come before the entry that announces its hash, and long before if the feed has a
  // backlog. To fetch it again would add to that. So the wait is counted in the feed's own
  // SnapshotSuppliers, from when its entries are no longer older than the snapshot.
  struct Unconfirmed {
    AddBase added;
    bool is_agreed = false;
    RealTime until;
    Member supplier;
    unsigned reminders = 0;
  };

  bool on_frame(GatewayFeeds& gateway, const SharedBytes& frame);
  bool on_message(GatewayFeeds& gateway, ForGuest<FromGateway> addressed);
  // False if it has told the gateway that its guest has a continuation.
  bool takes_generation(GatewayFeeds& gateway, const ForGuest<Promise>& asked);
  void promise(GuestId succession, const Promise& promised);
  void answer_claim(GatewayFeeds& gateway, const ForGuest<Promise>& asked);
  void open(GatewayFeeds& gateway, Epoch epoch, OpenFeed opened);
  void refuse_feed(GuestId succession);
  void close(const GatewayFeeds& gateway);

  void fetch_snapshot(GuestId succession, Session& session, const std::vector<Member>& suppliers);
  void note_agreement(GuestId succession, const LogRun& run);
  void confirm_snapshot(GuestId succession);
  void discard_abandoned_snapshots();

  void add_base(AddBase added, const Member& supplier);
  void discard_file_of(const ReplayBase& base);
  void report();

  const LogFollower::Dependencies parts_;
  Network& network_;
  TenantRoom& room_;
  const std::function<void(const std::string&)> warn_;
  SetView view_;
  std::list<GatewayFeeds> gateways_;
  std::map<GuestId, Session> sessions_;  // These are all by succession.
  std::map<GuestId, Fetch> fetches_;
  std::map<GuestId, Unconfirmed> unconfirmed_;
  std::set<GuestId> to_report_;
  RealTime behind_until_;  // Its disk has lately been slow to confirm entries.
  Counters counters_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
