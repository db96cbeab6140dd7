// A host's part in keeping modules: it fetches them, stores them when the leader says so, gives
// them to the nodes that may have them, and asks the leader before it deletes one.
// controller/modules/module_courier.h is the other side.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/membership/module_fetcher.h"
#include "cluster/membership/module_server.h"
#include "cluster/membership/uplink.h"

namespace tercet::cluster {

class HostModules {
 public:
  struct Shelf {
    ModuleServer::Read read;
    // Calls `done` once the disk has a sound and durable copy, which it fetches if need be.
    std::function<void(const std::string& hash, ModuleFetcher::Done done,
                       std::weak_ptr<char> asker)>
        store;
    // The other seats of the guests here that may have that module.
    std::function<std::vector<Member>(const std::string& hash)> peers;
  };

  using Placements = std::map<std::string, PlacementRecord>;

  HostModules(const Context& context, Uplink& uplink, Shelf shelf, const Placements& placements);

  ModuleFetcher& fetcher() { return fetcher_; }
  ModuleServer& server() { return server_; }
  void on_order(const ModuleOrder& order);
  // For a module that no replica here needs. Ask again in a while if it is false.
  bool may_drop(const std::string& hash);
  void report_starved(const std::string& origin);

 private:
  struct Storing {
    std::unique_ptr<Timer> abandoned;
    Lifetime lifetime;
  };

  std::vector<ModuleSource> locate(const std::string& hash, bool is_retry);
  void store(const std::string& hash);
  void allow(const HostId& host, const std::string& hash);
  std::vector<Bytes> own_tickets() const;
  bool shares_a_guest(const HostId& host, const ModuleRequest& request) const;
  bool may_have(const HostId& host, const ModuleRequest& request);

  const Context& context_;
  Uplink& uplink_;
  const Shelf shelf_;
  const Placements& placements_;
  ModuleFetcher fetcher_;
  ModuleServer server_;
  std::map<std::string, Storing> storing_;
  std::set<std::string> to_drop_;
  std::map<std::pair<HostId, std::string>, RealTime> allowed_until_;
};

}  // namespace tercet::cluster
