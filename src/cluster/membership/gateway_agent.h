// A gateway's membership of the cluster: it registers the gateway, hands it its guests, knows
// where all the others are, and keeps the leading controller informed.
//
// For a planned move, the old gateway drains the guest and the controller then writes the move. If
// etcd takes over 1.5 s, the guest serves on meanwhile, so it has requests under way when the move
// does come. So both gateways put off following such a record. The old one drains again and says
// LetGo, and the new one waits for that, or 0.8 s. To the rest of the system, that is no different
// from two watches that are slow.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/membership/context.h"
#include "cluster/membership/directory_follower.h"
#include "cluster/membership/report_filter.h"
#include "cluster/membership/uplink.h"
#include "cluster/records/env_key_ring.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

class GatewayAgent {
 public:
  // The members of gateway::Gateway that have these names.
  struct Handler {
    std::function<void(const GuestSpec&, const Assignment&)> assign;
    std::function<void(GuestId)> release;
    std::function<void(GuestId, Task drained)> quiesce;
    std::function<void(GuestId)> resume;
    std::function<std::vector<GuestReport>()> reports;
    std::function<void(Duration, const std::vector<BystanderAddress>&)> set_cluster_timing;
    std::function<bool(const std::vector<Member>&)> reaches;  // Optional.
    // Optional. The routes are known, and these guests' records have changed, or some gateway's.
    std::function<void(const std::vector<std::string>& names)> on_routes;
  };

  // Valid until control returns to the loop.
  struct Route {
    const GuestSpec* spec = nullptr;  // Null if there is no such guest.
    bool local = false;               // This process owns it.
    std::string_view owner_relay;     // Else its gateway's. Empty while it is between gateways.
    Epoch epoch;
    uint64_t version = 0;       // The assignment's, or an earlier one with the same spec.
    std::string_view key_seed;  // See GuestRecord::key_seed.
  };

  GatewayAgent(Context context, GatewayRecord self, Handler handler);

  // For GatewayOptions::on_report.
  void report(const GuestReport& report);
  // For GatewayOptions::on_barely_saved.
  void tell_saved(GuestId guest, const SavedMark& saved);
  // For GatewayOptions::on_unreached.
  void tell_unreached(std::vector<HostId> hosts);

  // Until knows_routes(), an unknown guest may yet exist.
  Route find(std::string_view name) const;
  Route find(GuestId guest) const;
  // The guest of that name, or else some shard of the service.
  const GuestSpec* find_callee(std::string_view name) const;
  // Of the other gateways that have had the guest last.
  std::vector<Address> former_relays(GuestId guest) const;
  bool knows_routes() const { return directory_.revision() != 0; }
  // If not, an unknown guest may be one that a rebuild has yet to bring back.
  bool are_all_listed() const;
  DirectoryFollower& directory() { return directory_; }
  bool knows_other_gateways() const { return relays_.size() > relays_.count(id_); }
  // It knows the routes, and the leading controller can give it guests.
  bool ready() const { return knows_routes() && uplink_.accepted(); }

  // From then on it asks each leader that accepts it to vouch for etcd. `hear` gets Vouch::from.
  void on_vouch(std::function<void(Store::Revision)> hear) { hear_vouch_ = std::move(hear); }
  void ask_for_vouch();

  // For a clean shutdown: finishes what is in flight and hands the guests to other gateways.
  // Calls `done` when no client waits any more, or after a few seconds at most.
  void leave(Task done);

 private:
  enum class Phase { kServing, kDraining, kDrained };
  struct Owned {
    Assignment assignment;
    Phase phase = Phase::kServing;
    std::unique_ptr<Timer> move_timer;  // Gives up on a move that does not come.
  };
  // A planned move that this gateway has yet to follow.
  struct Postponed {
    Epoch epoch;  // That it begins.
    bool is_over = false;
    std::unique_ptr<Timer> timer;
  };

  Route route_of(const GuestRecord& guest) const;
  void follow(const std::vector<Store::Item>& changes);
  void follow_guest(const std::string& name);
  bool postpones(const GuestRecord& record);
  void end_postponement(const std::string& name);
  void hear(const LetGo& let_go);
  void hear(const PingHosts& question);
  void note_former_gateway(const GuestRecord& before, const GuestRecord* now);
  void quiesce(const Quiesce& order);
  void resume(GuestId guest);
  void report_all();
  void send(std::vector<GuestReport> reports);
  void send_marks();
  void finish_leaving();

  const Context context_;
  const GatewayId id_;
  const Handler handler_;
  std::map<std::string, GuestRecord, std::less<>> guests_;  // See DirectoryFollower::read_guest().
  std::set<std::string> unreadable_;  // Guests that etcd has, and `guests_` lacks.
  std::map<GuestId, const GuestRecord*> by_id_;
  std::map<GatewayId, Address> relays_;
  std::map<GuestId, std::vector<GatewayId>> former_gateways_;  // Oldest first.
  std::map<GuestId, Owned> owned_;
  std::map<std::string, Postponed> postponed_;
  std::map<GuestId, Epoch> let_go_;  // It may come before its record.
  ReportFilter report_filter_;
  std::vector<GuestReport> unsent_;
  EnvKeyRing env_keys_;
  DirectoryFollower directory_;
  Uplink uplink_;
  std::unique_ptr<Timer> report_timer_;
  SavedMarks marks_;  // Yet to be sent.
  RealTime marks_sent_at_;
  std::unique_ptr<Timer> marks_timer_;
  std::function<void(Store::Revision)> hear_vouch_;
  Task on_left_;
  bool is_leaving_ = false;
  std::unique_ptr<Timer> leave_timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
