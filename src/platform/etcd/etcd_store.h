// The real Store: etcd 3.4 or later, through its JSON gateway. See also grpc_messages.h.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/runtime/store.h"
#include "platform/faults/faults.h"
#include "platform/loop/event_loop.h"
#include "platform/tls/tls.h"

namespace tercet::etcd {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "http://host:port" or "https://host:port".
  std::shared_ptr<net::Tls> tls;       // From Tls::for_client().
  net::Faults* faults = nullptr;

  // For one call. After a failure the next member is used: a read is tried on each in turn, and a
  // commit, which may have taken effect, is left to its caller.
  Duration timeout = 2s;
  // How often members are asked whether they are alive, have a leader and keep up: see watches.h.
  Duration probe_interval = 2s;
  size_t page_size = 1000;  // The most items of a listing fetched at a time.
  // A call that is unanswered for this long is also made of the next member: see hedged_call.h.
  Duration hedge_after = 150ms;
};

// Makes no connection until it is used. Destroying the store drops its callbacks; destroy its
// watches first.
Result<std::unique_ptr<Store>> open_store(net::EventLoop& loop, EtcdOptions options);

}  // namespace tercet::etcd
