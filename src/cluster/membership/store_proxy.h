// Makes hosts' calls to etcd for them, as far as their HostRights go. Every controller has one, and
// so may a gateway, so that a host can start while no controller runs.
//
// Only a few calls are made at a time, and hosts take turns. So neither a fleet that starts nor one
// hostile host can keep etcd from answering the leader.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cluster/membership/context.h"
#include "cluster/membership/proxy_messages.h"
#include "cluster/membership/shared_watch.h"
#include "cluster/records/host_rights.h"
#include "cluster/records/messages.h"
#include "common/base/token_bucket.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

class StoreProxy {
 public:
  explicit StoreProxy(Context context);

  // For a link that has said nothing yet, and for one whose first message was read elsewhere.
  void accept(std::unique_ptr<Link> link);
  void serve(std::unique_ptr<Link> link, const ProxyHello& hello);

  void announce_rollback() { broadcast(RolledBack{}); }

 private:
  struct Waiting {
    ToProxy call;
    RealTime since;
  };
  // One link.
  struct Session {
    std::unique_ptr<Link> link;
    HostRights rights;
    std::deque<Waiting> waiting;  // While there are any, the session has a turn or awaits one.
    std::map<uint64_t, std::unique_ptr<Store::Watch>> watches;
  };
  // What a host does not get anew by dialling again.
  struct Account {
    std::deque<std::shared_ptr<Session>> sessions;  // Oldest first.
    TokenBucket reads;
    TokenBucket writes;
    RealTime next_complaint;
  };
  using Answer = std::function<void(FromProxy::Body)>;
  // Of a prefix that all hosts follow. One read answers all who had asked before it began.
  struct SharedListing {
    bool is_under_way = false;
    std::vector<Answer> next;
  };

  Account& account_of(const HostId& host);
  void broadcast(const FromProxy::Body& body);
  void close(Session& session);
  void receive(const std::shared_ptr<Session>& session, const SharedBytes& message);
  void follow(Session& session, uint64_t number, const WatchCall& call);
  SharedWatch& watch_for(const std::string& prefix);

  void join_shared_listing(const std::shared_ptr<Session>& session, uint64_t number,
                           const std::string& prefix);
  void start_shared_listing(const std::string& prefix);

  void take_turns();
  void carry_out(const HostRights& rights, const ListCall& call, const Answer& answer);
  void carry_out(const HostRights& rights, const Store::Transaction& transaction,
                 const Answer& answer);
  void list(const std::string& prefix, const Answer& answer,
            std::function<void(Store::Listing)> done);
  CallFailure refuse(const HostId& host, const std::string& reason);

  const Context context_;
  std::map<std::string, SharedWatch> shared_watches_;  // By prefix.
  std::map<std::string, SharedListing> shared_listings_;
  std::map<uint64_t, std::unique_ptr<Link>> strangers_;
  uint64_t accepted_ = 0;
  std::map<HostId, Account> accounts_;
  std::deque<std::weak_ptr<Session>> turns_;
  uint32_t crowd_ = 0;  // As last announced.
  unsigned under_way_ = 0;
  bool is_taking_turns_ = false;
  std::vector<Task> resting_;  // Calls that have failed, and keep their turn for a moment.
  const std::unique_ptr<Timer> rest_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
