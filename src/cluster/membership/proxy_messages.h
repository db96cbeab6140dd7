// What a host's RemoteStore and a StoreProxy say to each other, after the host's ProxyHello.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "common/runtime/store.h"

namespace tercet::cluster {

struct ListCall {
  std::string prefix;

  TERCET_FIELDS(prefix)
};

struct WatchCall {
  std::string prefix;
  Store::Revision after = 0;

  TERCET_FIELDS(prefix, after)
};

// To the proxy: that watch is no longer wanted. From it: it has broken.
struct WatchEnd {
  TERCET_FIELDS()
};

// It is sent back at once, which tells a slow etcd from a dead proxy.
struct ProxyPing {
  TERCET_FIELDS()
};

struct WatchChanges {
  std::vector<Store::Item> items;

  TERCET_FIELDS(items)
};

struct CallFailure {
  std::string reason;
  bool is_refusal = false;  // The host may not do that, and another proxy would say the same.

  TERCET_FIELDS(reason, is_refusal)
};

// Unasked, whenever the number has doubled: how many hosts the proxy has served.
struct Crowd {
  uint32_t hosts = 0;

  TERCET_FIELDS(hosts)
};

// Unasked: the proxy's node has found that etcd went back in time. Hosts that start again with the
// controller are back before it leads. Later, each would be taken for a failure.
struct RolledBack {
  TERCET_FIELDS()
};

// The host numbers its calls and watches, and each answer has the same number.
struct ToProxy {
  using Body = std::variant<ListCall, Store::Transaction, WatchCall, WatchEnd, ProxyPing>;

  uint64_t number = 0;
  Body body;

  TERCET_FIELDS(number, body)
};

struct FromProxy {
  using Body = std::variant<Store::Listing, Store::Outcome, CallFailure, WatchChanges, WatchEnd,
                            ProxyPing, Crowd, RolledBack>;

  uint64_t number = 0;
  Body body;

  TERCET_FIELDS(number, body)
};

}  // namespace tercet::cluster
