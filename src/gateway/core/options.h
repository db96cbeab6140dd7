// What a gateway is given by the process that runs it.
#pragma once

#include <functional>

#include "common/exchange/exchange.h"
#include "common/model/assignment.h"
#include "common/runtime/loop.h"
#include "common/spec/spec.h"
#include "gateway/calls/call_record.h"
#include "gateway/requests/answer.h"
#include "protocol/replication/checkpointer.h"

namespace tercet::gateway {

struct CallHandler {
  // Called once, unless the epoch ends while no sending is under way. That may be while `read_on`
  // is still awaited, if the call times out.
  std::function<void(const Response&)> on_end;
  // Optional. The response is large, and no more of it is read until `read_on` is called. It may
  // then grow to `bytes`.
  std::function<void(size_t bytes, Task read_on)> on_large;
  // When the guest made it, if an earlier epoch may have sent it.
  std::optional<VirtualTime> inherited;
  // Optional. Asked before a call is sent late or again. While it is false, another gateway may
  // have the guest, and have given it the result: the call could then undo one of its later ones.
  std::function<bool()> is_current;
  // Optional, and stricter: two seats have only just said so. If they have not, they are asked. A
  // gateway that is cut off takes seconds to notice, and must not repeat a call all that while.
  std::function<bool()> is_confirmed;
  std::shared_ptr<CallRecord> record;  // Of its epoch. Optional, unless it is inherited.
  // Of its timeout. The call itself stays as the guest made it: gateways know it by its checksum.
  Duration time_used{};
  Duration age{};  // If it is inherited, its first sending was no longer ago than this.
};

struct GatewayOptions {
  Duration reply_timeout = CallSettings::kUsualReplyTimeout;  // Unless a guest has its own.
  Bytes log_key;      // The secret of protocol::LogAuthenticator.
  Bytes entropy_key;  // Drawn by this process, for the entropy that it gives its guests.
  protocol::Checkpointer::Ages checkpoint_ages;
  // If other threads read the clients: whether they have submitted all that arrived before a tick.
  // After a false, Gateway::on_clients_read() must follow.
  std::function<bool(RealTime tick)> have_clients_been_read;
  // Takes a request that no host has seen, for a guest that is not here or no longer is. `ended` is
  // then its last epoch here, and else zero. If this is null, such requests are refused.
  std::function<void(GuestId, Epoch ended, const ClientInput&, Await, Respond, Arrival)> pass_on;
  // A guest's report changed in more than its lags and counters.
  std::function<void(const GuestReport&)> on_report;
  // See protocol::Sequencer::take_mark().
  std::function<void(GuestId, const SavedMark&)> on_barely_saved;
  // Optional. Ten times a second, while any hosts have given no timely answer: see kPingPatience.
  std::function<void(std::vector<HostId>)> on_unreached;
  // Makes a voted outbound call. The call's views last only until this returns. Every gateway that
  // makes it is given the same `number`.
  std::function<void(const GuestSpec&, uint64_t number, const Call&, CallHandler)> place_call;
  // Optional. While it is true, the guest's further calls are kept from `place_call`.
  std::function<bool(GuestId)> has_many_calls_waiting;
};

}  // namespace tercet::gateway
