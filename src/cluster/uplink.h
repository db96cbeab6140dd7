// How any node makes itself known: its record in etcd, and a link to the leading controller with
// heartbeats on it. etcd's leases are too slow to say who is alive; a closed link says it at once.
#pragma once

#include <functional>
#include <string>

#include "cluster/context.h"
#include "cluster/messages.h"
#include "cluster/mirror.h"
#include "runtime/lifetime.h"

namespace tercet::cluster {

// Names one process. It is never zero, and JavaScript can hold it.
uint64_t draw_incarnation(Loop& loop);

class Uplink {
 public:
  struct Identity {
    Hello hello;
    std::string key;
    Bytes record;
  };
  struct Handler {
    // A leader listens that may have missed whatever was sent before.
    std::function<void()> on_accept = [] {};
    // The leader has written something that this node has not seen.
    std::function<void()> on_behind = [] {};
    std::function<void(const Quiesce&)> on_quiesce = [](const Quiesce&) {};
  };

  // Gives `record` its incarnation.
  template <class Record>
  static Identity identify(Loop& loop, Role role, const std::string& prefix, Record& record) {
    record.incarnation = draw_incarnation(loop);
    return {{.role = role, .id = record.id, .incarnation = record.incarnation},
            prefix + record.id,
            print_record(record)};
  }

  // `followed` is the node's view of its own work, which is refreshed if it falls behind.
  Uplink(const Context& context, Identity self, Mirror& followed, Handler handler);

  // Dropped if no leader is taking messages.
  void send(const ToLeader& message);
  void announce_leaving();

  // The leader knows of this process, and answers it.
  bool accepted() const { return accepted_in_ != 0; }
  uint64_t incarnation() const { return self_.hello.incarnation; }
  // As last heard from etcd. Empty before the first election.
  const std::optional<ControllerRecord>& leader() const { return leader_; }

 private:
  void register_self();
  void follow_leader();
  void connect();
  void disconnect();
  void beat();
  void receive(const SharedBytes& message);
  void hear(const Echo& echo);

  const Context& context_;
  const Identity self_;
  Mirror& followed_;
  const Handler handler_;
  bool registering_ = false;
  bool registered_ = false;
  Store::Revision accepted_in_ = 0;  // The leader's term.
  bool leaving_ = false;
  std::optional<ControllerRecord> leader_;
  Mirror leader_mirror_;
  std::unique_ptr<Link> link_;
  int unanswered_ = 0;     // Heartbeats. Counting them, not time, discounts this node's own pauses.
  int beats_unheard_ = 0;  // On this link.
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
