// Gives modules to other nodes, on a host and on the leader. After its hello, a link carries
// ModuleRequests one way, and the bare chunks in the same order the other. A refusal closes it.
#pragma once

#include <functional>
#include <list>

#include "cluster/membership/context.h"
#include "common/runtime/lifetime.h"

namespace tercet::cluster {

class ModuleServer {
 public:
  // Gives fewer than `size` bytes at the module's end, and none if it does not have it.
  using Read = std::function<void(const std::string& hash, uint64_t offset, size_t size,
                                  std::function<void(Bytes)> done)>;
  // Controllers and archivers may have any module.
  using MayHave = std::function<bool(const HostId&, const ModuleRequest&)>;

  ModuleServer(Loop& loop, Read read, MayHave may_have)
      : loop_(loop), read_(std::move(read)), may_have_(std::move(may_have)) {}

  void serve(std::unique_ptr<Link> link);

 private:
  struct Client {
    std::unique_ptr<Link> link;
    std::unique_ptr<Timer> idle;
    size_t unanswered = 0;
    Lifetime lifetime;
  };
  using Clients = std::list<Client>;

  // False if the link is to be closed.
  bool on_request(Client& client, const SharedBytes& message);

  Loop& loop_;
  const Read read_;
  const MayHave may_have_;
  Clients clients_;
};

}  // namespace tercet::cluster
