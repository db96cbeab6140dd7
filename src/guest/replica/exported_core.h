// The part of a replica's state that a backup holds beside pages and remembered keys.
//
// It tells nothing of the guest's seed, its log or its hosts: no digests, no ids of inputs, no
// virtual times. A restored guest has all of those anew.
#pragma once

#include <optional>
#include <vector>

#include "guest/keys/forgotten_keys.h"
#include "guest/lifecycle/supervisor.h"
#include "guest/work/awaiting_requests.h"
#include "guest/work/format3_seeds.h"
#include "guest/work/open_requests.h"
#include "guest/work/outbox_sender.h"
#include "guest/work/stored_call_sender.h"
#include "guest/work/withheld_replies.h"

namespace tercet::replica {

// The batch of an input that came with a backup. No log has it, and no client waits for its reply.
constexpr Index kImportedBatch = 0;
// The hashes of callers' tokens that a backup of format 3 may have: see CheckedKey.
constexpr size_t kMaxCheckedTokens = 64;

struct ExportedCall {
  uint64_t number = 0;
  SharedBytes encoded;  // A Call, with its key.

  TERCET_FIELDS(number, encoded)
};

// Only an archiver's export has this, and it alone may: nothing in it is checked against forgery.
struct ExportedLifecycle {
  Format format = Format::kFifth;
  Supervisor::Handover handover;
  WithheldReplies withheld;

  TERCET_FIELDS(format, handover, withheld)
};

// See KeyJudge::keys_since().
struct ExportedKeysSince {
  Stamp stamp = 0;

  TERCET_FIELDS(stamp)
};

// Of stored calls and the requests that await them, all that is not in the store.
struct ExportedStoredWork {
  static ExportedStoredWork of(const StoredCallSender& calls, AwaitingRequests::State awaiting,
                               VirtualTime now) {
    for (AwaitingRequests::Waiter& waiter : awaiting) {
      waiter.until = VirtualTime(
          std::clamp<Duration>(waiter.until - now, 0ns, CallSettings::kLongestReplyTimeout));
    }
    return {calls.sent(), calls.ended(), std::move(awaiting)};
  }
  bool empty() const { return sent.empty() && ended.empty() && awaiting.empty(); }

  std::deque<StoredCallSender::Sent> sent;
  std::deque<StoredCallSender::Ended> ended;
  AwaitingRequests::State awaiting;  // Their times are counted from the backup.

  TERCET_FIELDS(sent, ended, awaiting)
};

struct ExportedCore {
  Bytes process;  // From Process::export_state().
  bool was_ready = false;
  std::optional<Bytes> halt_reason;

  Bytes key_seed;
  ForgottenKeys::State forgotten;

  OpenRequests::State requests;  // Only their numbers and keys count.
  uint64_t crashed = 0;
  bool has_orphans = false;
  std::vector<SharedBytes> batches;  // Of the inputs that it had not taken.

  uint64_t last_call = 0;
  uint64_t orphaned_calls = 0;
  format3::ExportedStreams streams;  // For the numbers of the open calls.
  // Each is a part of its own in a backup, and may be absent.
  std::vector<Bytes> checked_tokens;
  std::vector<ExportedCall> whole_calls;         // The open calls that a gateway may take over.
  std::vector<OutboxSender::InFlight> webhooks;  // The open calls that are the outbox's.
  std::optional<ExportedLifecycle> lifecycle;
  ExportedStoredWork stored;
  std::optional<Stamp> keys_since;

  TERCET_FIELDS(process, was_ready, halt_reason, key_seed, forgotten, requests, crashed,
                has_orphans, batches, last_call, orphaned_calls, streams)
};

}  // namespace tercet::replica
