// A gateway without its HTTP: the guests that it owns, its links to their hosts, and the tick.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "model/assignment.h"
#include "model/exchange.h"
#include "model/record.h"
#include "model/spec.h"
#include "runtime/loop.h"
#include "runtime/network.h"

namespace tercet::gateway {

enum class Verdict {
  kReplied,      // The voted reply is attached.
  kSaved,        // Logged on two hosts, which is all that was asked.
  kRateLimited,  // Not saved (429).
  kUnavailable,  // Not saved (503).
  kUnknown,      // It may yet be delivered (504).
};

// Its views last only for the call that passes it.
struct Answer {
  Verdict verdict = Verdict::kUnknown;
  Reply reply;
  ByteView reason;  // For a person, when there is no reply.
};

enum class Await { kReply, kSaved };

struct GatewayCounters {
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t proposal_frames = 0;  // Received frames that carried a proposal.
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
};

class Gateway {
 public:
  using Respond = std::function<void(const Answer&)>;

  struct Options {
    Duration reply_timeout = 10s;
    // A guest's report changed in more than its lags and counters.
    std::function<void(const GuestReport&)> on_report;
    // Makes a voted outbound call, and reports once how it ended. The call's views last only
    // until this returns. Every gateway that makes it is given the same `number`.
    std::function<void(const GuestSpec&, uint64_t number, const Call&,
                       std::function<void(const Response&)> done)>
        place_call;
  };

  Gateway(Loop& loop, Network& network, Options options);

  // Takes a guest that etcd gives to this very process, or a change to its assignment.
  void assign(const GuestSpec& spec, const Assignment& assignment);
  // The guest was stopped or given to another. Whoever still waits for it is told so.
  void release(GuestId guest);

  // Copies `input`. Calls `respond` exactly once, perhaps before returning.
  void submit(GuestId guest, const ClientInput& input, Await await, Respond respond);

  // Holds a guest's new inputs back, to be refused as not saved, and calls `drained` when no
  // client waits on a sealed one: then it can move, or the gateway stop, with no outcome unknown.
  void quiesce(GuestId guest, Task drained);

  std::vector<GuestReport> reports() const;
  // The guest's newest voted log output, oldest first.
  std::vector<Output> log_of(GuestId guest) const;
  // The guest's newest decisions, oldest first, each with every proposal heard so far.
  std::vector<record::Decided> decisions_of(GuestId guest) const;

  // Null to stop recording.
  void set_recorder(record::Recorder* recorder);
  GatewayCounters counters() const;
};

}  // namespace tercet::gateway
