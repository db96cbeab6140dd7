// One controller's term as leader: the parts that decide, joined to the news that they act on.
// It lives from an election until the controller is deposed or resigns.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "controller/core/gateway_keeper.h"
#include "controller/core/kept_replicas.h"
#include "controller/core/seat_keeper.h"
#include "controller/core/starter.h"
#include "controller/core/tombstone_sweeper.h"

namespace tercet::controller {

class Leader {
 public:
  // The election wrote `pulse` at revision `term`.
  Leader(const cluster::Context& context, const cluster::Mirror& mirror, Roster& roster,
         cluster::PulseRecord pulse, Store::Revision term);
  ~Leader();

  Store::Revision term() const { return term_; }
  // It has heard enough of the cluster to answer for it.
  bool is_ready() const { return ready_; }
  bool is_deposed() const { return deposed_; }
  // It hears so little that another controller might do better.
  bool is_out_of_touch() const;
  // Answers everybody who still waits. Nothing may follow but the destructor.
  void end();
  void tick();

  // See Controller. The commands are in leader_commands.cpp, and status in leader_status.cpp.
  Status status(const cluster::ControllerRecord& self) const;
  Outcome<GuestStatus> guest_status(const std::string& name) const;
  Outcome<> check_writable() const;
  void deploy(Deployment deployment, Done<GuestStatus> done);
  void stop(const std::string& name, const std::optional<std::string>& tenant, Done<> done);
  void move(const std::string& name, const GatewayId& gateway, Done<GuestStatus> done);
  void force_recovery(const std::string& name, Done<> done);
  void drain(const HostId& host, bool draining, Done<> done);
  void forget(const std::string& node, Done<> done);
  void discard(GuestId guest, Done<> done);
  void set_token(const std::string& tenant, const std::string& token_hash, Done<> done);

 private:
  // For a guest to serve in `epoch` or later.
  struct Waiter {
    GuestId guest;
    Epoch epoch;
    RealTime deadline;
    Done<GuestStatus> done;
    Duration start_up_patience;
    std::optional<RealTime> serving_since;
  };

  void follow_node(Role role, const std::string& id);
  void take_reports(const cluster::Hello& from, const cluster::Reports& reports);
  void take_quiesced(const cluster::Hello& from, const cluster::Quiesce& quiesced);
  const Guest* find_owned(const cluster::Hello& by, GuestId id) const;
  void tell_followers(const std::vector<Store::Write>& writes, Store::Revision revision);
  bool has_heard_everybody() const;
  bool decides() const;
  void await_serving(GuestId guest, Epoch epoch, Done<GuestStatus> done,
                     Duration start_up_patience = 0s);
  void answer_waiters();
  Outcome<const Guest*> find_guest(const std::string& name) const;
  GuestStatus describe(const Guest& guest) const;

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  Roster& roster_;
  const uint64_t incarnation_;
  const Store::Revision term_;
  const RealTime elected_at_;
  RealTime in_touch_at_;
  bool ready_ = false;
  bool deposed_ = false;

  CommitChain chain_;
  Ledger ledger_;
  Health health_;
  RoomMaker room_;
  SeatKeeper seats_;
  GatewayKeeper gateways_;
  ModuleShelf shelf_;
  Starter starter_;
  KeptReplicas kept_;
  TombstoneSweeper sweeper_;
  std::list<Waiter> waiters_;
};

}  // namespace tercet::controller
