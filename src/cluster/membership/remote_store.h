// A host's way to etcd, which itself refuses hosts: a link to a StoreProxy. That is the leading
// controller's if the host knows one, and else the first that answers.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/membership/context.h"
#include "cluster/membership/proxy_messages.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

class RemoteStore final : public Store {
 public:
  // `proxies` are tried in order. There must be at least one.
  RemoteStore(Loop& loop, Network& network, std::string host, std::vector<Address> proxies);

  // Makes a context with this store, which thereby learns of the controllers.
  Context context(Network& network, Task on_rollback);

  void list(const std::string& prefix, std::function<void(Result<Listing>)> done) override;
  void commit(Transaction transaction, std::function<void(Result<Outcome>)> done) override;
  std::unique_ptr<Watch> watch(const std::string& prefix, Revision after,
                               WatchHandler handler) override;

 private:
  class RemoteWatch;
  struct Call {
    Bytes message;
    std::function<void(FromProxy::Body answer, bool was_repeated)> done;
    unsigned links = 0;  // On which it has been sent.
  };
  struct Subscription {
    std::shared_ptr<WatchHandler> handler;
    bool is_orphan = false;  // Its link is gone.
  };

  void call(ToProxy::Body body, decltype(Call::done) done);
  void prefer(const Address& leader, Revision term);
  std::vector<Address> candidates() const;
  void connect(Address address);
  void disconnect();
  void try_next();
  void check_pulse();
  void receive(const SharedBytes& message);
  void finish(uint64_t number, FromProxy::Body answer);
  void end_watch(uint64_t number);
  void move_soon();
  void break_orphans();

  Loop& loop_;
  Network& network_;
  const std::string host_;
  const std::vector<Address> given_;
  std::vector<Address> controllers_;
  Address leader_;  // Empty if none is known to answer.
  Revision term_ = 0;
  size_t next_candidate_ = 0;

  Address address_;
  std::unique_ptr<Link> link_;
  bool is_answered_ = false;
  unsigned unanswered_pings_ = 0;
  unsigned patience_;  // In pings.

  uint64_t last_number_ = 0;
  std::map<uint64_t, Call> calls_;  // Few: each caller waits for its answer before it calls again.
  std::map<uint64_t, Subscription> watches_;
  Task on_rollback_;
  uint32_t crowd_ = 1;  // The most that any proxy has told of.
  bool is_moving_ = false;
  const std::unique_ptr<Timer> pulse_;
  const std::unique_ptr<Timer> move_;
};

}  // namespace tercet::cluster
