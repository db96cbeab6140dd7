// A sender that needs no privilege: a guest of its own, and a client that floods it on and off.
#pragma once

#include <thread>

#include "tools/client/cluster.h"
#include "tools/lab/load/caller.h"

namespace tercet::leak {

class Neighbour {
 public:
  // Fills in the rest of `deployment` to make the probe program a heavy guest.
  static Result<std::unique_ptr<Neighbour>> deploy(const client::Cluster& cluster,
                                                   api::Deployment deployment, ByteView probe_wasm);
  // Stops the guest.
  ~Neighbour();

  // Returns at once.
  void flood_until(RealTime end);

 private:
  Neighbour(const client::Cluster& cluster, const api::GuestStatus& guest);

  void flood(RealTime next, RealTime end);

  const client::Cluster& cluster_;
  const std::string name_;
  const std::shared_ptr<const load::Message> message_;
  net::EventLoop loop_;
  load::Gateways no_others_;
  load::Agenda agenda_{loop_};
  load::Caller caller_;
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace tercet::leak
