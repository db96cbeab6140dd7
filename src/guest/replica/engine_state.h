// All of an Engine's state that is not paged, as a snapshot's core holds it.
#pragma once

#include <optional>
#include <vector>

#include "common/base/byte_allowance.h"
#include "guest/keys/key_table.h"
#include "guest/lifecycle/supervisor.h"
#include "guest/replica/log_tail.h"
#include "guest/work/awaiting_requests.h"
#include "guest/work/feed_state.h"
#include "guest/work/format3_seeds.h"
#include "guest/work/held_clock.h"
#include "guest/work/inbox.h"
#include "guest/work/kept_requests.h"
#include "guest/work/large_body_notices.h"
#include "guest/work/long_work_clock.h"
#include "guest/work/open_calls.h"
#include "guest/work/open_requests.h"
#include "guest/work/outbox_sender.h"
#include "guest/work/request_brake.h"
#include "guest/work/stored_call_sender.h"
#include "guest/work/unbooked_results.h"
#include "guest/work/waiting_results.h"
#include "guest/work/withheld_replies.h"

namespace tercet::replica {

struct EngineState {
  // A reply that repeats were waiting for. They get it one to a step, as it may be large.
  struct Owed {
    std::vector<InputId> repeats;
    Bytes response;

    TERCET_FIELDS(repeats, response)
  };
  // Of timers, webhooks, stored calls and the feed, all that is not in the store.
  struct AgendaWork {
    OutboxSender outbox;
    VirtualTime last_step;        // When it ended.
    bool is_in_timer = false;     // The guest has yet to deal with the last timer's event.
    VirtualTime calendar_set_at;  // What fell due by that correction is due then, and no earlier.
    Since<Format::kSixth, StoredCallSender> stored_calls;
    Since<Format::kSixth, bool> has_just_called;  // Whatever else is due goes before the next call.
    Since<Format::kSixth, uint8_t> earned_turns;  // See AgendaRunner::overtakes_inputs().
    Since<Format::kSixth, FeedState> feed;
    Since<Format::kSixth, uint64_t> feed_call;  // The open one, or zero.

    // These two are of the open calls that are not the program's.
    bool has_call(uint64_t call) const {
      return outbox.has_call(call) || stored_calls.value.has_call(call) ||
             (feed_call.value != 0 && call == feed_call.value);
    }
    size_t count_through(uint64_t call) const {
      return outbox.count_through(call) + stored_calls.value.count_through(call) +
             (feed_call.value != 0 && feed_call.value <= call ? 1 : 0);
    }

    TERCET_FIELDS(outbox, last_step, is_in_timer, calendar_set_at, stored_calls, has_just_called,
                  earned_turns, feed, feed_call)
  };
  // The state that needs no rebuilding after a restore.
  struct Plain {
    OpenCalls calls;
    Owed owed;
    uint64_t crashed = 0;         // A request that is owed its 500.
    bool has_orphans = false;     // The open requests were taken by a program that has gone,
    uint64_t orphaned_calls = 0;  // and so were the calls up to this one.
    // An upgrade waits for the calls up to this one. Once it has begun, it holds back later ones.
    uint64_t calls_before_upgrade = 0;
    std::string refusal;  // Of the upgrade that has been ordered, if it cannot be tried.
    // The end of the last skip. When an input came before that must not show, for a late median
    // there is no slip.
    VirtualTime resumed_at;
    LogTail log;
    ByteAllowance<VirtualTime> allowance;  // For outputs.
    std::optional<Output> halt;
    std::optional<Output> upgrade_ended;  // The last.
    // Two digests, as how deliveries and outputs interleave depends on real time.
    Digest deliveries;
    Digest outputs;
    uint64_t crashes = 0;
    Since<Format::kFourth, HeldClock> held_clock;
    Since<Format::kFourth, RequestBrake> brake;
    Since<Format::kFourth, LargeBodyNotices> notices;
    Since<Format::kFourth, AgendaWork> agenda;
    // If not zero, the open requests up to this one were left by an old program that drained.
    Since<Format::kFourth, uint64_t> last_left_request;
    Since<Format::kFourth, VirtualTime> calls_paid_until;  // See cost::kCall.
    // How often an upgrade has gone on to wait for calls that followed those that it had awaited.
    Since<Format::kFifth, uint8_t> links_awaited;
    Since<Format::kFifth, LongWorkClock> long_work;
    Since<Format::kSixth, UnbookedResults> unbooked;
    // The program's open calls up to this one have their results in the inbox.
    Since<Format::kSixth, uint64_t> answered_calls;

    Plain without_calls() const {
      Plain rest = *this;
      rest.calls.leave_only_totals();
      return rest;
    }

    TERCET_FIELDS(calls, owed, crashed, has_orphans, orphaned_calls, calls_before_upgrade, refusal,
                  resumed_at, log, allowance, halt, upgrade_ended, deliveries, outputs, crashes,
                  held_clock, brake, notices, agenda, last_left_request, calls_paid_until,
                  links_awaited, long_work, unbooked, answered_calls)
  };

  Format format = kOldestFormat;
  Supervisor::State supervisor;
  Inbox::State inbox;
  OpenRequests::State requests;
  KeyTable::State keys;
  format3::Streams unused_streams;
  Since<Format::kFourth, std::optional<uint64_t>> draws;  // Never empty in a state that runs.
  Plain plain;
  Since<Format::kFourth, std::optional<Output>> fill;  // The last such output.
  std::vector<Bytes> checked_tokens;                   // Only as a backup of format 3 is imported.
  WithheldReplies withheld;
  KeptRequests::State kept;
  std::vector<Inbox::Batch> parked;
  Since<Format::kFourth, InputJoiner> joiner;
  Since<Format::kFifth, WaitingResults> waiting_results;
  Since<Format::kFifth, Bytes> entropy;  // The RandomStream's.
  Since<Format::kSixth, AwaitingRequests::State> awaiting;

  TERCET_FIELDS(format, supervisor, inbox, requests, keys, unused_streams, draws, plain, fill,
                checked_tokens, withheld, kept, parked, joiner, waiting_results, entropy, awaiting)
};

}  // namespace tercet::replica
