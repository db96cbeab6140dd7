// What hosts and the leader say about modules. The bytes go on links of their
// own: see module_server.h. A restored guest's origin counts as a module.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "common/base/identity.h"
#include "common/model/assignment.h"

namespace tercet::cluster {

// A node that may have a module: a host, an archiver or the leading controller.
struct ModuleSource {
  Role role = Role::kController;
  std::string id;   // Of a host or an archiver.
  Address address;  // The leader leaves its own empty.

  static ModuleSource of(const Member& host) {
    return {Role::kHost, host.host.value, host.address};
  }
  auto operator<=>(const ModuleSource&) const = default;
  TERCET_FIELDS(role, id, address)
};

// To a ModuleServer.
struct ModuleRequest {
  std::string module;
  uint32_t chunk = 0;
  // From a host: each proves that it has a replica of some guest, to that guest's other hosts.
  std::vector<Bytes> tickets;

  TERCET_FIELDS(module, chunk, tickets)
};

struct ModuleReport {
  enum class State : uint8_t {
    kWanted,   // The leader answers with FetchFrom.
    kStored,   // The answer to Store: the host has a durable copy with the right hash.
    kUnused,   // No replica on the host needs its copy. It keeps that until it is told to Drop it.
    kStarved,  // From format 5 on: its archiver has long given none of that origin's cold pages.
  };

  std::string module;
  State state = State::kWanted;

  TERCET_FIELDS(module, state)
};

struct ModuleOrder {
  // Repeated until it is answered.
  struct Store {
    TERCET_FIELDS()
  };
  struct FetchFrom {
    std::vector<ModuleSource> sources;  // The best first.

    TERCET_FIELDS(sources)
  };
  // That host is about to ask for the module, and may have it.
  struct GiveTo {
    HostId host;

    TERCET_FIELDS(host)
  };
  struct Drop {
    TERCET_FIELDS()
  };
  // In place of FetchFrom, for an upload that is not worth a link of its own, such as a key.
  struct Take {
    static constexpr size_t kMaxSize = 64;

    Bytes content;

    TERCET_FIELDS(content)
  };
  using Action = std::variant<Store, FetchFrom, GiveTo, Drop, Take>;

  std::string module;
  Action action;

  TERCET_FIELDS(module, action)
};

}  // namespace tercet::cluster
