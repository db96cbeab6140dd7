// Lets any gateway serve any guest: it passes a request on to the gateway that owns the guest, and
// holds it for a while if there is none that can be reached. See docs/architecture.md.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/base/format.h"
#include "common/spec/spec.h"
#include "gateway/load/intake.h"
#include "gateway/relay/relay_listener.h"
#include "gateway/relay/relay_peer.h"
#include "gateway/relay/upload_lines.h"

namespace tercet::gateway {

class Relay {
 public:
  static constexpr Duration kUsualAllowance = 2ms;
  // How long a request waits for its guest to have a gateway that can be reached.
  static constexpr Duration kPatience = 2s;

  // What this gateway knows of a guest.
  struct Owner {
    Epoch epoch;
    bool is_local = false;
    ByteView address;      // Else of its gateway's relay. Empty while it is between gateways.
    uint64_t version = 0;  // Its assignment's.
    uint32_t bandwidth_mib = GuestSpec::kUsualBandwidthMib;
  };
  struct Handler {
    std::function<std::optional<Owner>(GuestId)> find;
    // Gateway::submit.
    std::function<void(GuestId, const ClientInput&, Await, Respond, Arrival)> submit;
    // Whether a local guest's allowance of bytes has room for a request from another gateway.
    // `waited` is how long ago the request counts as having arrived.
    std::function<bool(GuestId, size_t bytes, Duration waited)> admits;
    // Optional. While true, the loop must read its links as soon as they have news.
    std::function<void(bool)> set_watchful;
    // Gateway::withdraw.
    std::function<void(const Withdrawal&)> withdraw;
    // Whether a guest that find() knows may be called with this Arrival::token.
    std::function<bool(GuestId, uint64_t token)> accepts;
    // Optional. OutboundCaller::news_of.
    RelayListener::NewsOf news_of;
  };

  // `id` is this gateway's. `allowance` is for each way of a hop.
  Relay(Loop& loop, Network& network, const std::string& id, Duration allowance, Intake& intake,
        Handler handler);

  // See RelayListener::listen().
  Result<Address> listen(const Address& address, std::string url);
  // For GatewayOptions::pass_on.
  void pass_on(GuestId guest, Epoch ended, const ClientInput& input, Await await, Respond respond,
               Arrival arrival);
  // Wherever the requests are: with their guest here, held, or passed on.
  void withdraw(const Withdrawal& withdrawal);
  // Asks the gateway at that address. See RelayPeer::inquire().
  bool inquire(ByteView address, const CallId& call, HearCallNews hear);
  // What find() says may have changed.
  void on_routes_changed() { review_soon(); }
  // Asks to be passed nothing more, and calls `drained` once all that it has taken is answered.
  void drain(Task drained);
  // No request is held, and no answer is owed or awaited.
  bool is_idle() const;

  const RelayCounters& counters() const { return counters_; }

 private:
  // A request that no gateway has sealed.
  struct Errand {
    GuestId guest;
    Await await = Await::kReply;
    Arrival arrival;
    // The guest's epoch must be beyond these for it to be submitted, and to be passed on. So each
    // hop is to a later owner than the last, and none can lead back.
    Epoch submit_after;
    Epoch pass_after;
    Respond respond;
  };
  struct HeldErrand {
    Errand errand;
    Bytes input;  // Encoded.
    RealTime until;
  };
  struct HeldOfGuest {
    std::deque<HeldErrand> errands;
    size_t bytes = 0;
  };

  void take(const PassedRequest& request, AcceptedToken token, Respond respond);
  void take_in_turn(const PassedRequest& request, AcceptedToken token, Respond respond);
  void take_admitted(const PassedRequest& request, AcceptedToken token, Respond respond);
  // False if it must wait. Otherwise it has been moved from.
  bool dispatch(Errand& errand, const ClientInput& input);
  void hold(Errand errand, const ClientInput& input);
  uint64_t tagged(uint64_t connection) const;
  RelayPeer& peer_at(ByteView address);
  void note_activity();
  void review_soon();
  void review();
  bool give_up_superseded();
  void review_held(HeldOfGuest& held, RealTime now);

  Loop& loop_;
  Network& network_;
  const uint64_t connection_tag_;
  const Duration allowance_;
  Intake& intake_;
  const Handler handler_;
  RelayCounters counters_;
  RelayListener listener_;
  UploadLines uploads_;
  std::map<Address, RelayPeer, std::less<>> peers_;

  std::map<GuestId, HeldOfGuest> held_;
  size_t held_bytes_ = 0;

  const std::unique_ptr<Timer> timer_;
  std::optional<RealTime> active_at_;  // Empty once that is long ago.
  Task drained_;
  RealTime drain_from_;
};

}  // namespace tercet::gateway
