// A guest with a tenant's settings, and a client that keeps it busy for each 1 of a schedule.
//
// The client shares a machine with the receiver's, so it does the same for a 0 as for a 1. Only the
// destination differs: a request for no work, or else a decoy guest that is nobody's neighbour.
#pragma once

#include <thread>

#include "lab/leak/attacks.h"
#include "lab/leak/schedule.h"
#include "lab/leak/settings.h"
#include "lab/leak/spy.h"

namespace tercet::leak {

class Neighbour {
 public:
  struct Position {
    std::vector<std::string> hosts;  // The decoy goes on the last.
    std::string gateway;
    std::string decoy_gateway;
  };

  static Result<std::unique_ptr<Neighbour>> deploy(const client::Cluster& cluster,
                                                   const LeakSettings& settings,
                                                   const Attack& attack, const Position& position);
  ~Neighbour();

  const std::string& name() const { return guest_->status().name; }

  // Returns at once. It joins the schedule at the next symbol.
  void play(SymbolSchedule schedule);
  // The 1s of which the guest has answered at least one request.
  uint64_t ones_sent() const { return ones_sent_; }

 private:
  struct Traffic {
    std::shared_ptr<const load::Message> one;
    std::shared_ptr<const load::Message> zero;
    Duration spacing{};
    size_t together = 1;  // Requests at each turn.
    size_t window = 0;    // The most that may be unanswered, so that a 1 ends when it should.
  };

  Neighbour(std::unique_ptr<DeployedGuest> guest, std::unique_ptr<DeployedGuest> decoy,
            Traffic traffic, std::shared_ptr<net::Tls> tls);

  static Traffic traffic_for(const Attack& attack, double work_per_second);
  void take_turn(size_t symbol, Duration offset);
  void request(size_t symbol);

  const std::unique_ptr<DeployedGuest> guest_;
  const std::unique_ptr<DeployedGuest> decoy_;  // May be null.
  const Traffic traffic_;
  SymbolSchedule schedule_;
  std::array<size_t, 2> unanswered_{};  // For each bit.
  std::optional<size_t> last_sent_;
  std::atomic<uint64_t> ones_sent_ = 0;
  net::EventLoop loop_;
  load::Gateways no_others_;
  load::Agenda agenda_{loop_};
  load::GuestClient to_guest_;
  load::GuestClient to_decoy_;
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace tercet::leak
