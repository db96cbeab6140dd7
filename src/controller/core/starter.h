// A deployment's way to the ledger: check it, shelve its module, and find it hosts and a gateway.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/runtime/lifetime.h"
#include "controller/core/gateway_keeper.h"
#include "controller/core/health.h"
#include "controller/core/module_shelf.h"
#include "controller/core/room_maker.h"

namespace tercet::controller {

class Starter {
 public:
  Starter(const cluster::Context& context, const Roster& roster, Ledger& ledger, ModuleShelf& shelf,
          GatewayKeeper& gateways, Health& health, RoomMaker& room);

  // Done once the guest is in the ledger.
  void start(Deployment deployment, Done<GuestId> done);
  // False if no such guest, of that tenant if one is given, is on its way.
  bool cancel(const std::string& name, const std::optional<std::string>& tenant);
  void cancel_all(const Refusal& why);
  void tick();

 private:
  struct Pending {
    Deployment deployment;  // Without its module.
    Done<GuestId> done;
    size_t module_size = 0;
    std::optional<RealTime> deadline;  // Set once the module is on the shelf.
    Lifetime lifetime;
  };

  Outcome<> check(const Deployment& deployment) const;
  void place(const std::string& name);
  Outcome<std::vector<placement::Place>> find_seats(const Deployment& deployment);
  void finish(const std::string& name, Outcome<GuestId> outcome);

  const cluster::Context& context_;
  const Roster& roster_;
  Ledger& ledger_;
  ModuleShelf& shelf_;
  GatewayKeeper& gateways_;
  Health& health_;
  RoomMaker& room_;
  std::map<std::string, Pending> pending_;
};

}  // namespace tercet::controller
