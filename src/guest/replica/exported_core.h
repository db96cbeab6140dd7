// The part of a replica's state that a backup holds beside pages and remembered keys.
//
// It tells nothing of the guest's seed, its log or its hosts: no digests, no ids of inputs, no
// virtual times. A restored guest has all of those anew.
#pragma once

#include <optional>
#include <vector>

#include "guest/keys/forgotten_keys.h"
#include "guest/lifecycle/supervisor.h"
#include "guest/work/format3_streams.h"
#include "guest/work/open_requests.h"
#include "guest/work/outbox_sender.h"
#include "guest/work/withheld_replies.h"

namespace tercet::replica {

// The batch of an input that came with a backup. No log has it, and no client waits for its reply.
constexpr Index kImportedBatch = 0;
// Twice the calls that may be open, since a restored guest may be backed up before it repeats its
// own.
constexpr size_t kMaxInterrupted = 512;
// The hashes of callers' tokens that a replica remembers: see CheckedKey.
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
  Format3Streams::Exported streams;  // From format 4 on, only the open calls' numbers are set.
  // Each is a part of its own in a backup, and may be absent.
  std::vector<Format3Streams::Interrupted> interrupted;
  std::vector<Bytes> checked_tokens;
  std::optional<TimerWork> timers;
  std::vector<ExportedCall> whole_calls;         // The open calls that a gateway may take over.
  std::vector<OutboxSender::InFlight> webhooks;  // The open calls that are the outbox's.
  std::optional<ExportedLifecycle> lifecycle;

  TERCET_FIELDS(process, was_ready, halt_reason, key_seed, forgotten, requests, crashed,
                has_orphans, batches, last_call, orphaned_calls, streams)
};

}  // namespace tercet::replica
